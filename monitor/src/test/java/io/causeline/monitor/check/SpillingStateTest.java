package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Counters;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillingStateTest {
  private static final int MEGABYTE = 1 << 20;
  private static final int CHUNK_LONGS = 4 * MEGABYTE / Long.BYTES;

  @TempDir Path dir;

  @Test
  void memoryAndThenTheFileAreGivenOutOnceEachUpToTheirLimits() throws IOException {
    try (var state =
        new SpillingState(dir.resolve("state"), 8 * MEGABYTE, 16 * MEGABYTE, new Counters())) {
      List<LongBuffer> chunks = new ArrayList<>();
      for (LongBuffer chunk; (chunk = state.allocate(CHUNK_LONGS)) != null; ) {
        chunks.add(chunk.put(0, chunks.size()));
      }

      assertThat(chunks).extracting(chunk -> chunk.get(0)).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    }
  }

  @Test
  void aReleaseFreesTheDiskThoughTheFileIsStillMapped() throws IOException {
    Path path = Files.createFile(dir.resolve("state"));
    try (var sameFile = FileChannel.open(path);
        var state = new SpillingState(path, 0, 16 * MEGABYTE, new Counters())) {
      state.allocate(CHUNK_LONGS);
      assertThat(sameFile.size()).isPositive();

      state.release();

      assertThat(sameFile.size()).isZero();
    }
  }

  @Test
  void stateThatFitsInMemoryNeedsNoDisk() throws IOException {
    try (var state = new SpillingState(dir.resolve("state"), 8 * MEGABYTE, 0, new Counters())) {
      assertThat(state.allocate(CHUNK_LONGS)).isNotNull();
    }
  }
}
