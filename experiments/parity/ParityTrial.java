package io.causeline.engine.slice;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.MemoryFiles;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.RecordKind;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Archives a tape's slices with three owners, and searches them after each loss of two disks. */
public final class ParityTrial {
  private static final int SLICES_SKIPPED = 190;
  private static final int SLICES = 96;
  private static final int SUBJECTS_EACH = 4;
  private static final String VOLUME = "0.slices";

  private record Taped(BatchHeader header, byte[] bytes) implements Piece {}

  private final List<MemoryFiles> disks =
      Stream.generate(MemoryFiles::new).limit(Stripe.OWNERS).toList();
  private final List<Long> subjects = new ArrayList<>();
  private double messages;
  private long mendedReads;

  private ParityTrial() {}

  public static void main(String[] arguments) throws IOException {
    var trial = new ParityTrial();
    trial.store(slicesOf(arguments[0]));
    trial.loseDisks(trial.sum());
  }

  private static List<List<Piece>> slicesOf(String tape) throws IOException {
    TreeMap<Long, List<Piece>> slices = new TreeMap<>();
    try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(tape)))) {
      while (slices.size() <= SLICES_SKIPPED + SLICES + 1) {
        byte[] batch = in.readNBytes(in.readInt());
        var piece = new Taped(BatchHeader.read(batch), batch);
        slices.computeIfAbsent(piece.header.slice(), unused -> new ArrayList<>()).add(piece);
      }
    }
    slices.values().forEach(it -> it.sort(Comparator.comparing(piece -> piece.header().node())));
    return slices.values().stream().skip(SLICES_SKIPPED).limit(SLICES).toList();
  }

  private void store(List<List<Piece>> slices) throws IOException {
    var types = new RecordTypes();
    var linker = new Linker(types, 0);
    var records = new Records(types);
    var dice = new Random(1);
    for (int owner = 0; owner < Stripe.OWNERS; owner++) {
      Archive archive = open(disks.get(owner));
      var layout = new SliceLayout();
      for (int at = owner; at < SLICES; at += Stripe.OWNERS) {
        var table = new PieceTable(slices.get(at));
        var head = new Stored.Head(at + 1, at + 1, 0, IntList.of(), false);
        Unstored slice = Unstored.of(head, new long[0], table, linker.keysOf(table, records));
        List<byte[]> batches = Unstored.bytesOf(slices.get(at));
        archive.add(head, slice.keys(), layout.content(batches, slice.directory()));
        messages +=
            IntStream.range(0, table.size())
                .filter(position -> records.kind(position) == RecordKind.STEP)
                .count();
        dice.ints(SUBJECTS_EACH, 0, table.size()).forEach(it -> subjects.add(records.id(it)));
      }
    }
  }

  private Stripe sum() throws IOException {
    List<byte[]> volumes = new ArrayList<>();
    long bytes = 0;
    for (MemoryFiles disk : disks) {
      byte[] volume = new byte[Math.toIntExact(disk.list().get(VOLUME))];
      disk.read(VOLUME, 0, volume, volume.length);
      volumes.add(volume);
      // Catalogs stay on three monitors.
      long all = disk.list().values().stream().mapToLong(size -> size).sum();
      bytes += volume.length + 3 * (all - volume.length);
    }
    var stripe = new Stripe(volumes);
    stripe.sum();
    long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    stripe.sum();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
    System.out.printf(
        "%.1f bytes a message; the sums take %.1f ns%n",
        (bytes + stripe.bytesOfSums()) / messages, nanos / messages);
    return stripe;
  }

  private void loseDisks(Stripe stripe) throws IOException {
    int answered = 0;
    for (int owner = 0; owner < Stripe.OWNERS; owner++) {
      List<List<Long>> expected = followers(disks.get(owner));
      for (int other = 0; other < Stripe.DISKS; other++) {
        if (other != owner && !followers(mended(stripe, owner, other)).equals(expected)) {
          throw new AssertionError("other answers without disks " + owner + " and " + other);
        }
      }
      answered += (Stripe.DISKS - 1) * expected.stream().filter(it -> !it.isEmpty()).count();
    }
    System.out.printf(
        "%d answers are the same after any two losses; each read %.1f times from three disks%n",
        answered, (double) mendedReads / answered);
  }

  private List<List<Long>> followers(ArchiveFiles disk) throws IOException {
    Archive archive = open(disk);
    List<List<Long>> all = new ArrayList<>();
    for (long subject : subjects) {
      long[] slices = {1, SLICES};
      long[] asked = {subject, 0};
      var question =
          new Question(Question.Kind.FUTURE, Walk.ORDER, slices, asked, 0, Long.MAX_VALUE, 16);
      var reply = new Reply();
      new ArchiveAnswerer(archive, Long.MAX_VALUE).answer(question, null, reply);
      all.add(reply.records.stream().map(record -> record.id).toList());
    }
    return all;
  }

  private static Archive open(ArchiveFiles disk) throws IOException {
    return new Archive(disk, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** A backup's view of a lost owner: its own copy of the catalogs, and a mended volume. */
  private ArchiveFiles mended(Stripe stripe, int owner, int alsoLost) {
    return new ArchiveFiles() {
      @Override
      public Map<String, Long> list() throws IOException {
        return disks.get(owner).list();
      }

      @Override
      public void read(String name, long offset, byte[] into, int length) throws IOException {
        if (name.equals(VOLUME)) {
          mendedReads++;
          stripe.mend(owner, alsoLost, Math.toIntExact(offset), into, length);
        } else {
          disks.get(owner).read(name, offset, into, length);
        }
      }

      @Override
      public void append(String name, byte[] bytes, int length) {
        throw new UnsupportedOperationException("it is only searched");
      }

      @Override
      public void delete(String name) {
        throw new UnsupportedOperationException("it is only searched");
      }
    };
  }
}
