package io.causeline.monitor.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskArchiveTest {
  @TempDir Path folder;
  private long wanted;
  private long micros;
  private final LedgerClaim claim = new LedgerClaim(() -> wanted, () -> micros);

  @Test
  void smallAndLargeAppendsReadBackAsOneFile() throws IOException {
    byte[] content = new byte[700_000];
    new Random(1).nextBytes(content);
    byte[] read = new byte[content.length];
    try (var archive = new DiskArchive(folder, 7)) {
      assertThat(archive.list()).isEmpty();
      int[] ends = {0, 512, 300_032, 300_544, content.length};
      for (int at = 1; at < ends.length; at++) {
        byte[] part = Arrays.copyOfRange(content, ends[at - 1], ends[at]);
        archive.append("0.slices", part, part.length);
        archive.read("0.slices", 0, read, ends[at]);
      }

      assertThat(read).isEqualTo(content);
      assertThatThrownBy(() -> archive.read("0.slices", 1, read, read.length))
          .isInstanceOf(EOFException.class);
      assertThatThrownBy(() -> archive.read("1.slices", 0, read, 1))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void theLedgerIsOwedRoomOnlyIfItsWantLasts() throws IOException {
    // It is so large that others' use of this disk does not matter.
    long tooMuch = folder.toFile().getUsableSpace() + (1L << 40);
    assertThat(want(0, 60)).isZero();
    assertThat(want(tooMuch, 25)).isZero();
    assertThat(want(1, 1)).isZero();
    assertThat(want(tooMuch, 20)).as("in a second brief shortage").isZero();
    assertThat(want(0, 2)).isZero();
    assertThat(want(tooMuch, 10)).as("after a pause between two tries").isPositive();
  }

  @Test
  void aFolderTellsItsLineage() throws IOException {
    assertThat(DiskArchive.lineageIn(folder.resolve("absent"))).isZero();
    try (var archive = new DiskArchive(folder, -7)) {
      archive.append("0.slices", new byte[3], 3);
    }

    assertThat(DiskArchive.lineageIn(folder)).isEqualTo(-7);
  }

  @Test
  void aWantLastsThoughTheArchiveSeldomGetsToLook() {
    wanted = 100;
    assertThat(claim.owedBytes(40)).isZero();
    micros += 16_000_000;
    assertThat(claim.owedBytes(40)).isZero();
    micros += 16_000_000;
    assertThat(claim.owedBytes(40)).isEqualTo(60);
  }

  /** Returns the most that an archive owed meanwhile. */
  private long want(long bytes, int seconds) throws IOException {
    wanted = bytes;
    long owed = 0;
    try (var archive = new DiskArchive(folder, 7, claim)) {
      for (int second = 0; second < seconds; second++) {
        micros += 1_000_000;
        owed = Math.max(owed, archive.owedBytes());
      }
    }
    return owed;
  }

  @Test
  void anotherClustersSlicesAreDeletedAndNothingElse() throws IOException {
    try (var first = new DiskArchive(folder, 7);
        var second = new DiskArchive(folder, 8)) {
      first.append("0.slices", new byte[3], 3);
      second.append("0.slices", new byte[5], 5);
      Path notes = Files.writeString(folder.resolve("notes.txt"), "mine");

      assertThat(second.list()).isEqualTo(Map.of("0.slices", 5L));
      assertThat(folder.toFile().list()).hasSize(2).contains(notes.toFile().getName());
    }
  }
}
