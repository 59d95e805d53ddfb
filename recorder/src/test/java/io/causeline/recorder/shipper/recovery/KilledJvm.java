package io.causeline.recorder.shipper.recovery;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Application;
import io.causeline.recorder.Context;
import io.causeline.recorder.MockMonitor;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.encode.Encoder;
import io.causeline.recorder.shipper.spool.SavedSegment;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.recorder.shipper.spool.SpoolFile;
import io.causeline.recorder.shipper.spool.SpoolFolder;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.RecordKind;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;

/** The two files of a JVM that was cut off from the monitors, and then killed with its sender. */
public final class KilledJvm {
  static final int RING_RECORDS = 1 << 9;
  public static final int STEPS_IN_A_BATCH = 100;

  private static final CapturePlan PLAN =
      new CapturePlan(1, List.of("id"), List.of("card"), List.of(), List.of(), List.of());

  public final Identity node;
  public final Path memory;
  public final Path disk;
  public final Path ring;
  public final Path spool;
  public final Spool batches = new Spool(1 << 20);

  /** The actors of all its steps. Those of one batch more than it has made are only in slots. */
  public final List<String> stepped = new ArrayList<>();

  private long nanos = System.nanoTime() - 60_000_000_000L;
  public final MeasuredClock clock = new MeasuredClock(() -> nanos, 0);

  public KilledJvm(MockMonitor.Cluster cluster, Path home, KeyedHash key, int batchCount)
      throws IOException {
    int id = cluster.lastNode.incrementAndGet();
    node = new Identity("dock-" + id, id, cluster.id, id, key.keyPrint());
    cluster.nodesByToken.put(node.token(), id);
    memory = Files.createDirectories(home.resolve("shm"));
    disk = Files.createDirectories(home.resolve("spool"));
    ring = memory.resolve("causeline-" + id + ".ring");
    spool = disk.resolve(SpoolFile.nameOf(node));
    Files.write(ring, new byte[(int) SegmentFile.bytes(RING_RECORDS)]);
    SpoolFolder folder = new SpoolFolder(disk);
    folder.begin(node, RingFolders.beside(ring).ownPlace(), clock);
    try (FileChannel channel = FileChannel.open(ring, READ, WRITE)) {
      Segment segment = SegmentFile.mapAll(channel, RING_RECORDS);
      Objects.requireNonNull(SavedSegment.nodeOf(segment)).spoolIsAt(folder.placeOf(node));
      run(segment, cluster.now() - (System.nanoTime() - nanos) / 1000, key, batchCount);
    }
    folder.keep(batches, -1, false);
    folder.end(false);
  }

  /** The steps that are in its batches. */
  public List<String> batched() {
    return stepped.subList(0, stepped.size() - STEPS_IN_A_BATCH);
  }

  private void run(Segment segment, long startMicros, KeyedHash key, int batchCount) {
    RecordWriter writer = new RecordWriter();
    clock.sample(nanos, nanos, startMicros, 0);
    var application = new Application(writer, segment, () -> nanos);
    var encoder = new Encoder(segment, application, node, 0, clock, 0, 1 << 30, batches::add);
    encoder.use(PLAN, key, false);
    Context context = new Context();
    Random random = new Random(1);
    for (int batch = 0; batch <= batchCount; batch++) {
      for (int step = 0; step < STEPS_IN_A_BATCH; step++) {
        String actor = new UUID(random.nextLong(), random.nextLong()).toString();
        stepped.add(actor);
        context.current().actor = new ActorState("Dock", actor, null, () -> "");
        writer.record(context, context.current(), RecordKind.STEP, "tick", 0, 0);
      }
      if (batch < batchCount) {
        nanos += Encoder.SLICE_MICROS * 1000;
        encoder.drain(new Yielding());
      }
    }
  }
}
