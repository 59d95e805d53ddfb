package io.causeline.recorder.shipper.spool;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.encode.Encoder;
import io.causeline.recorder.shipper.recovery.LeftSpool;
import io.causeline.wire.batch.BatchWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolFolderTest {
  private static final Identity NODE = new Identity("dock", 5, 77, 1, 0);

  private final MeasuredClock clock = new MeasuredClock(() -> 0, 0);
  private final Spool batches = new Spool(RecorderConfig.SPOOL_BYTES_MIN);
  private final BatchWriter writer = new BatchWriter(NODE.node());

  @Test
  void aFailedWriteLeavesWhatWasWrittenBefore(@TempDir Path path) throws IOException {
    SpoolFolder folder = new SpoolFolder(path);
    folder.begin(NODE, Place.NONE, clock);
    keepOneMore(folder);
    // A channel refuses to write for a thread that is interrupted.
    Thread.currentThread().interrupt();
    keepOneMore(folder);
    assertThat(Thread.interrupted()).isTrue();
    folder.end(false);
    assertHasFirstBatch(path);
  }

  @Test
  void aFolderThatFailedAtFirstIsTriedAgain(@TempDir Path parent) throws IOException {
    Path path = Files.createFile(parent.resolve("spool"));
    SpoolFolder folder = new SpoolFolder(path);
    folder.begin(NODE, Place.NONE, clock);
    keepOneMore(folder);
    Files.delete(path);
    keepOneMore(folder);
    folder.end(false);
    assertHasFirstBatch(path);
  }

  @Test
  void aNoteThatFailedAtFirstIsTriedAgain(@TempDir Path parent) throws IOException {
    Path path = Files.createFile(parent.resolve("spool"));
    SpoolFolder folder = new SpoolFolder(path);
    var note = new UnheardNote("dock", 5, Moment.at(0, 0));
    folder.noteUnheard(note);
    Files.delete(path);
    folder.keepNote(System.nanoTime() + 1_000_000_000);
    assertThat(path.resolve(note.fileName())).exists();
    folder.end(true);
  }

  @Test
  void aNodeWithADeadOnesIdHasAFileOfItsOwn(@TempDir Path path) throws IOException {
    SpoolFolder folder = new SpoolFolder(path);
    folder.begin(new Identity("dock", 4, NODE.cluster(), NODE.node(), 0), Place.NONE, clock);
    folder.end(false);

    folder.begin(NODE, Place.NONE, clock);
    keepOneMore(folder);
    folder.end(false);

    assertHasFirstBatch(path);
    assertThat(path.toFile().list()).hasSize(2);
  }

  private void keepOneMore(SpoolFolder folder) {
    batches.add(writer.finish((batches.next() + 1) * Encoder.SLICE_MICROS - 1, 1, 1, false));
    folder.keep(batches, -1, false);
  }

  private void assertHasFirstBatch(Path folder) throws IOException {
    try (LeftSpool left = LeftSpool.open(folder.resolve(SpoolFile.nameOf(NODE)))) {
      assertThat(requireNonNull(left).batchesOf(NODE, clock).next()).isEqualTo(batches.get(0));
    }
  }
}
