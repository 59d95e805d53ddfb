package io.causeline.monitor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A sync leaves no trace in the files, so the JDK's flight recorder watches for it. */
class DiskSegmentsTest {
  @TempDir Path folder;
  @TempDir Path scratch;

  @Test
  void aSegmentIsSyncedWithItsNameOnceTheNextBegins() throws IOException {
    DiskSegments disk = new DiskSegments(folder);

    assertThat(syncedByWrite(disk, 1, 0)).isEmpty();
    assertThat(syncedByWrite(disk, 1, 8)).isEmpty();
    assertThat(syncedByWrite(disk, 2, 0)).containsExactly(folder.resolve("1.batches"), folder);
    assertThat(syncedByWrite(disk, 2, 8)).isEmpty();
  }

  @Test
  @Timeout(60)
  void segmentsThatEndInQuickSuccessionAreAllSyncedInTheEnd() throws IOException {
    DiskSegments disk = new DiskSegments(folder);

    List<Path> synced =
        new ArrayList<>(
            syncedBy(
                () -> {
                  for (long segment = 1; segment <= 4; segment++) {
                    disk.write(segment, 0, ByteBuffer.allocate(8));
                  }
                }));
    while (!synced.contains(folder.resolve("3.batches"))) {
      synced.addAll(syncedByWrite(disk, 4, 0));
    }

    assertThat(synced).contains(folder.resolve("1.batches"), folder.resolve("2.batches"));
  }

  @Test
  void whatTheCacheHasYetToWriteStaysSmall() throws IOException {
    DiskSegments disk = new DiskSegments(folder);
    disk.cache(SegmentFiles.Caching.WHILE_THE_DISK_KEEPS_UP);
    for (int megabytes = 0; megabytes < 40; megabytes++) {
      disk.write(1, megabytes << 20, ByteBuffer.allocate(1 << 20));
    }

    assertThat(disk.cachedBytes()).isBetween(8L << 20, 25L << 20);
    assertThat(folder.resolve("1.batches")).hasSize(40 << 20);
  }

  private interface Writes {
    void run() throws IOException;
  }

  private List<Path> syncedByWrite(DiskSegments disk, long segment, int offset) throws IOException {
    return syncedBy(() -> disk.write(segment, offset, ByteBuffer.allocate(8)));
  }

  private List<Path> syncedBy(Writes writes) throws IOException {
    Path events = scratch.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      writes.run();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(folder))
        .toList();
  }
}
