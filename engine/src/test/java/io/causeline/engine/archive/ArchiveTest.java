package io.causeline.engine.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.engine.protocol.Holdings;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchiveTest {
  private static final long ROOMY = 1L << 30;
  private static final int KEYS_EACH = 100;
  private static final long IN_EVERY_SLICE = -1;

  private final MemoryFiles files = new MemoryFiles();

  private static void add(Archive archive, long first, long last, IntList lacking)
      throws IOException {
    for (long slice = first; slice <= last; slice++) {
      long[] keys = LongStream.range(slice * KEYS_EACH, (slice + 1) * KEYS_EACH).toArray();
      keys[0] = IN_EVERY_SLICE;
      var head =
          new Stored.Head(slice, slice, Slices.firstMicro(slice) - 1, lacking, slice % 3 == 0);
      ByteBuffer name = UTF_8.encode("%6d".formatted(slice));
      archive.add(
          head,
          SliceKeys.of(keys, keys.length),
          (volume, address) -> List.of(ByteBuffer.allocate(600), name, ByteBuffer.allocate(800)));
    }
  }

  private Archive filled(long bytesMax, long last) throws IOException {
    Archive archive = new Archive(files, bytesMax, ROOMY);
    add(archive, 1, last, IntList.of());
    return archive;
  }

  private static List<Long> find(Archive archive, long key) throws IOException {
    List<Stored> found = new ArrayList<>();
    archive.find(key, 0, Long.MAX_VALUE, found);
    List<Long> slices = new ArrayList<>();
    for (Stored stored : found) {
      slices.add(Long.parseLong(new String(archive.read(stored, 600, 6), UTF_8).trim()));
    }
    return slices;
  }

  private static Holdings holdings(Archive archive) {
    return archive.holdings(0, Long.MAX_VALUE);
  }

  private static void assertHolds(Archive archive, long first, long last) throws IOException {
    assertThat(holdings(archive).cover(first, last, node -> true)).isTrue();
    assertThat(holdings(archive).cover(first - 1, last, node -> true)).isFalse();
    assertThat(holdings(archive).cover(first, last + 1, node -> true)).isFalse();
    for (long slice = first; slice <= last; slice++) {
      assertThat(find(archive, slice * KEYS_EACH + 1 + slice % 99)).containsExactly(slice);
    }
    assertThat(find(archive, IN_EVERY_SLICE))
        .isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
  }

  private byte[] take(String name) throws IOException {
    byte[] content = new byte[Math.toIntExact(files.list().getOrDefault(name, 0L))];
    files.read(name, 0, content, content.length);
    files.delete(name);
    return content;
  }

  @Test
  void everyKeyIsFoundThroughMergesAndRestarts() throws IOException {
    // The catalog of the first 1,024 slices is half made at this restart.
    assertHolds(filled(ROOMY, 1_026), 1, 1_026);
    Archive archive = new Archive(files, ROOMY, ROOMY);
    add(archive, 1_020, 2_200, IntList.of());

    assertHolds(archive, 1, 2_200);
    assertHolds(new Archive(files, ROOMY, ROOMY), 1, 2_200);
    assertThat(files.list().keySet()).filteredOn(Volumes::isKeysName).hasSizeLessThan(32);
    assertThat(files.list().keySet()).filteredOn(it -> !Volumes.isKeysName(it)).hasSizeLessThan(12);
    assertThat(archive.firstReaching(Slices.firstMicro(77) + 5)).isEqualTo(77);
  }

  @Test
  void theOldestSlicesGoFirstAndAreNoLongerHeld() throws IOException {
    Archive archive = filled(1 << 20, 2_000);

    long taken = files.list().values().stream().mapToLong(size -> size).sum();
    assertThat(taken).isEqualTo(archive.bytes()).isBetween(800_000L, 1L << 20);
    assertHolds(archive, archive.firstSlice(), 2_000);

    archive.dropBefore(1_900);
    assertThat(archive.firstSlice()).isBetween(1_850L, 1_900L);
    assertHolds(new Archive(files, 1 << 20, ROOMY), archive.firstSlice(), 2_000);
  }

  @Test
  void aSmallHeapLimitsTheSlicesToo() throws IOException {
    Archive archive = new Archive(files, ROOMY, 200_000);
    add(archive, 1, 4_000, IntList.of());

    assertThat(archive.firstSlice()).isBetween(1_700L, 2_900L);
  }

  @Test
  void aSliceThatACrashCutShortIsNotHeld() throws IOException {
    filled(ROOMY, 40);
    byte[] volume = take("0.slices");
    files.append("0.slices", volume, volume.length - 700);
    Archive archive = new Archive(files, ROOMY, ROOMY);
    assertHolds(archive, 1, 39);

    add(archive, 40, 70, IntList.of());
    assertHolds(new Archive(files, ROOMY, ROOMY), 1, 70);
  }

  @Test
  void norIsOneWhoseKeysACrashCutShort() throws IOException {
    filled(ROOMY, 40);
    files.append("39.keys", take("39.keys"), 100);

    assertHolds(new Archive(files, ROOMY, ROOMY), 1, 39);
    assertThat(files.list()).doesNotContainKey("39.keys");
  }

  @Test
  void keysAreFoundHoweverManyOrFewASliceHas() throws IOException {
    Archive archive = new Archive(files, ROOMY, ROOMY);
    int[] counts = {0, 1, 30_000, 3, 700};
    for (int slice = 1; slice <= 70; slice++) {
      // Each key comes twice.
      int count = slice > 10 && slice % 5 == 2 ? 0 : 2 * counts[slice % 5];
      long[] keys = LongStream.range(0, count).map(key -> key / 2).toArray();
      ByteBuffer name = UTF_8.encode("%606d".formatted(slice));
      var head = new Stored.Head(slice, slice, 0, IntList.of(), false);
      archive.add(head, SliceKeys.of(keys, count), (volume, address) -> List.of(name));
    }

    for (long key = 0; key < 31_000; key += 1 + key / 50) {
      assertThat(find(archive, key))
          .hasSize(
              (key < 1 ? 14 : 0)
                  + (key < 3 ? 14 : 0)
                  + (key < 700 ? 14 : 0)
                  + (key < 30_000 ? 2 : 0));
    }
  }

  @Test
  void damageNeverPassesForAnAbsence() throws IOException {
    Archive archive = filled(ROOMY, 40);
    for (Map.Entry<String, Long> file : files.list().entrySet()) {
      if (file.getKey().endsWith(Catalog.SUFFIX) && !Volumes.isKeysName(file.getKey())) {
        byte[] catalog = take(file.getKey());
        catalog[10_000] ^= 1;
        files.append(file.getKey(), catalog, catalog.length);
      }
    }

    assertThatThrownBy(() -> assertHolds(archive, 1, 40)).hasMessageContaining("is damaged");
  }

  @Test
  void aSliceThatLacksANodeIsHeldOnlyForThoseToWhomThatNodeIsNothing() throws IOException {
    Archive archive = filled(ROOMY, 10);
    add(archive, 11, 50, IntList.of(7));

    assertThat(holdings(archive).cover(1, 50, node -> node != 7)).isTrue();
    assertThat(holdings(archive).cover(1, 50, node -> node == 7)).isFalse();

    add(archive, 11, 50, IntList.of());
    assertThat(holdings(archive).cover(1, 50, node -> node == 7)).isTrue();
  }
}
