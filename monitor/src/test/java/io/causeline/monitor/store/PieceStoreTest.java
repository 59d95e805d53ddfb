package io.causeline.monitor.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.pieces.Piece;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.monitor.store.SegmentFiles.Caching;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.BatchWriter;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PieceStoreTest {
  private static final long CLUSTER = 7;
  private static final long NOW = 40_000_000;
  private static final PieceStore.Limits SMALL = new PieceStore.Limits(256, 512, 4096, 1_000, NOW);

  private static final PieceStore.Limits SMALL_INDEX =
      new PieceStore.Limits(1 << 16, 1 << 18, 1 << 20, 80, NOW);

  @TempDir Path folder;

  private final BatchWriter writer = new BatchWriter(1);
  private final List<byte[]> batches =
      IntStream.rangeClosed(1, 400)
          .mapToObj(at -> writer.finish(at * Slices.MICROS - 1, 0, 0, false))
          .toList();

  @Test
  void aRestartKeepsWhatIsIntactAndReadsTheNewestFirst() throws IOException {
    fill(open(new DiskSegments(folder), SMALL), 100, 0);
    Path second = folder.resolve("2.batches");
    byte[] content = Files.readAllBytes(second);
    content[content.length - 1] ^= 1;
    Files.write(second, content);

    PieceStore reopened = open(new DiskSegments(folder), SMALL);
    assertThat(reopened.isLoading(0)).isTrue();
    assertThat(reopened.isLoading(99)).isFalse();
    assertThat(read(reopened, 99)).isEqualTo(batches.get(99));
    while (reopened.isLoading(0)) {
      reopened.upkeep(CLUSTER, NOW, 0, NOW);
    }

    assertThat(IntStream.range(0, 100).filter(at -> read(reopened, at) == null)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 0x11})
  void aDamagedPageGivesNoWrongBatchAndCostsOnlyItsSegment(byte filling) throws IOException {
    PieceStore running = fill(open(new DiskSegments(folder), SMALL), 60, 0);
    Path file = folder.resolve("2.batches");
    byte[] sound = Files.readAllBytes(file);
    int page = 8;
    for (int at = 0; at + page <= sound.length; at += page) {
      byte[] damaged = sound.clone();
      Arrays.fill(damaged, at, at + page, filling);
      Files.write(file, damaged);
      PieceStore restarted = open(new DiskSegments(folder), SMALL);
      while (restarted.isLoading(0)) {
        restarted.upkeep(CLUSTER, NOW, 0, NOW);
      }

      for (PieceStore store : List.of(running, restarted)) {
        int[] kept = IntStream.range(0, 60).filter(it -> read(store, it) != null).toArray();
        assertThat(kept).as("byte %d", at).hasSizeBetween(45, 59);
        assertThat(IntStream.of(kept))
            .allMatch(it -> Arrays.equals(read(store, it), batches.get(it)));
      }
    }
  }

  @Test
  void aSegmentThatAnEarlierReleaseBeganIsKept() throws IOException {
    fill(open(new DiskSegments(folder), SMALL), 10, 0);
    Path first = folder.resolve("1.batches");
    Files.write(first, ByteBuffer.wrap(Files.readAllBytes(first)).putInt(0x434c4202).array());

    PieceStore reopened = open(new DiskSegments(folder), SMALL);
    while (reopened.isLoading(0)) {
      reopened.upkeep(CLUSTER, NOW, 0, NOW);
    }

    assertThat(read(reopened, 0)).isEqualTo(batches.get(0));
  }

  @Test
  void piecesThatAreReadTogetherAreAsIfEachWereReadAlone() throws IOException {
    PieceStore store = fill(open(new DiskSegments(folder), SMALL), 100, 0);
    byte[] damaged = Files.readAllBytes(folder.resolve("2.batches"));
    damaged[damaged.length - 1] ^= 1;
    Files.write(folder.resolve("2.batches"), damaged);
    Path cut = folder.resolve("3.batches");
    Files.write(cut, Arrays.copyOf(Files.readAllBytes(cut), 100));
    List<Piece> pieces = new ArrayList<>();
    IntStream.range(0, 100)
        .filter(at -> at % 7 != 0)
        .forEach(at -> pieces.addAll(store.index().of(at)));
    Collections.shuffle(pieces, new Random(1));

    List<byte @Nullable []> alone = pieces.stream().<byte @Nullable []>map(Piece::bytes).toList();
    assertThat(store.bytesOf(pieces))
        .containsNull()
        .contains(batches.get(1), batches.get(99))
        .containsExactlyElementsOf(alone);
  }

  @Test
  void anotherClustersPiecesAreDeleted() throws IOException {
    fill(open(new DiskSegments(folder), SMALL), 10, 0);

    PieceStore other = new PieceStore(new DiskSegments(folder), SMALL, new Counters());
    other.upkeep(CLUSTER + 1, NOW, 0, NOW);

    assertThat(other.index().newest(1)).isNull();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void theOldestSlicesGoAtTheLimitOfSizeEvenIfTheyAreNeeded() throws IOException {
    PieceStore store = fill(open(new DiskSegments(folder), SMALL), 400, 0);

    assertThat(store.bytes()).isLessThanOrEqualTo(SMALL.diskBytes());
    assertThat(folder.toFile().list()).hasSizeLessThan(20);
    assertThat(store.hasExpired(200)).isTrue();
    assertThat(store.retentionMicros()).isBetween(NOW / 8, NOW / 2);
    assertThat(read(store, 350)).isEqualTo(batches.get(350));
    assertThat(add(store, 200)).isTrue();
    assertThat(read(store, 200)).isNull();
  }

  @Test
  void aFullIndexDropsOnlyItsOldestPieces() {
    PieceStore store = open(new SimDisk(), SMALL_INDEX);
    for (int number = 0; number < batches.size(); number++) {
      add(store, number);
      store.upkeep(CLUSTER, Slices.firstMicro(number), 0, NOW);
      assertThat(store.hasExpired(Math.max(0, number - 60))).as("at %d", number).isFalse();
    }

    assertThat(store.hasExpired(300)).isTrue();
    assertThat(store.retentionMicros()).isBetween(6_000_000L, 9_000_000L);
  }

  @Test
  void aFullIndexSparesWhatATakeoverWouldReplayUpToTwiceItsLimit() {
    PieceStore store =
        open(new SimDisk(), new PieceStore.Limits(1 << 16, 1 << 18, 1 << 20, 24, NOW));
    for (int number = 0; number < batches.size(); number++) {
      assertThat(add(store, number)).isTrue();
      store.upkeep(CLUSTER, Slices.firstMicro(number), 0, Slices.firstMicro(number));
      assertThat(store.hasExpired(Math.max(0, number - 42))).as("at %d", number).isFalse();
    }

    assertThat(store.hasExpired(350)).isTrue();
  }

  @ParameterizedTest(name = "the limit is the index's: {0}")
  @ValueSource(booleans = {true, false})
  void aFullStoreDropsItsOldestTimeThoughThatIsUnchecked(boolean index) {
    PieceStore store = new PieceStore(new SimDisk(), index ? SMALL_INDEX : SMALL, new Counters());
    for (int number = 0; number < batches.size(); number++) {
      spreadPartitions(store, index);
      store.upkeep(CLUSTER, Slices.firstMicro(number + 1), 0, 0);
      assertThat(add(store, number)).as("batch %d", number).isTrue();
    }

    assertThat(store.hasExpired(200)).isTrue();
    assertThat(IntStream.range(300, 400)).allMatch(number -> read(store, number) != null);
  }

  @ParameterizedTest(name = "the limit is the index's: {0}")
  @ValueSource(booleans = {true, false})
  void aBacklogThatWasConfirmedStaysUntilItIsChecked(boolean index) {
    PieceStore store = open(new SimDisk(), index ? SMALL_INDEX : SMALL);
    int confirmed = 0;
    for (; confirmed < batches.size() && add(store, confirmed); confirmed++) {
      spreadPartitions(store, index);
      store.upkeep(CLUSTER, NOW + Slices.firstMicro(confirmed), 0, 0);
    }

    assertThat(IntStream.range(0, confirmed)).allMatch(number -> read(store, number) != null);
    assertThat(confirmed).as("the store stays bounded").isBetween(100, 300);

    store.upkeep(CLUSTER, 2 * NOW, 0, Slices.firstMicro(confirmed));
    assertThat(add(store, confirmed)).isTrue();
    assertThat(read(store, confirmed)).isEqualTo(batches.get(confirmed));
  }

  @ParameterizedTest(name = "checking goes on: {0}")
  @ValueSource(booleans = {true, false})
  void aBacklogGivesWayOnlyIfCheckingGoesOnAndLosesGround(boolean goesOn) {
    PieceStore store = new PieceStore(new SimDisk(), SMALL_INDEX, new Counters());
    store.noteReached(NOW);
    store.upkeep(CLUSTER, NOW, 0, 0);
    int confirmed = 0;
    for (int second = 0; second < 200; second++) {
      while (confirmed < batches.size() && add(store, confirmed)) {
        confirmed++;
        spreadPartitions(store, true);
        store.upkeep(CLUSTER, NOW + second * 1_000_000L, 0, goesOn ? second : 0);
      }
      spreadPartitions(store, true);
      store.upkeep(CLUSTER, NOW + second * 1_000_000L, 0, goesOn ? second : 0);
      assertThat(store.hasExpired(0)).as("at %d s", second).isEqualTo(goesOn && second >= 180);
    }

    assertThat(confirmed == batches.size()).isEqualTo(goesOn);
  }

  @Test
  void aFullStoreStillTakesWhatCheckingNeedsNext() {
    PieceStore store = open(new SimDisk(), SMALL_INDEX);
    for (int number = 2; number < batches.size(); number++) {
      add(store, number);
      spreadPartitions(store, true);
      store.upkeep(CLUSTER, NOW + Slices.firstMicro(number), 0, 0);
    }

    assertThat(add(store, 1)).isTrue();
    assertThat(read(store, 1)).isEqualTo(batches.get(1));
    assertThat(add(store, 100)).as("it has this one").isTrue();
  }

  @ParameterizedTest(name = "it restarts: {0}")
  @ValueSource(booleans = {true, false})
  void aBacklogThatOutgrowsTheIndexWaitsOnDisk(boolean restarts) {
    SimDisk disk = new SimDisk();
    var limits = new PieceStore.Limits(1 << 16, 1 << 18, 1 << 20, 120, NOW);
    PieceStore store = overload(disk, limits);
    store = restarts ? new PieceStore(disk, limits, new Counters()) : store;
    while (store.upkeep(CLUSTER, NOW, 0, 0)) {
      assertThat(store.hasExpired(0)).isFalse();
    }
    assertThat(store.heapBytes()).isLessThan(2 * limits.pieces() * PieceStore.PIECE_BYTES);

    for (int number = 0; number < batches.size(); number++) {
      assertThat(store.firstSlice()).isLessThanOrEqualTo(sliceOf(number));
      assertThat(read(store, number)).as("batch %d", number).isEqualTo(batches.get(number));
      for (int later = number; later < batches.size(); later++) {
        assertThat(store.isLoading(sliceOf(later))).isEqualTo(read(store, later) == null);
      }
      store.upkeep(CLUSTER, NOW, 0, Slices.firstMicro(number));
    }
  }

  @Test
  void aQuickPartitionGoesOnAsFarAsTheIndexHasRoom() {
    PieceStore store =
        overload(new SimDisk(), new PieceStore.Limits(1 << 16, 1 << 18, 1 << 20, 200, NOW));
    assertThat(store.isLoading(240)).isTrue();

    store.noteReached(NOW);
    store.upkeep(CLUSTER, NOW, 0, 0);
    assertThat(IntStream.rangeClosed(0, 240)).allMatch(number -> read(store, number) != null);
    assertThat(store.isLoading(350)).isTrue();
  }

  @Test
  void theBacklogOfOnePartitionIsKeptWhileAnotherKeepsUp() {
    var limits = new PieceStore.Limits(1 << 16, 1 << 18, 1 << 20, 120, NOW);
    PieceStore store = new PieceStore(new SimDisk(), limits, new Counters());
    for (int number = 0; number < batches.size(); number++) {
      store.noteReached(Slices.firstMicro(number));
      store.upkeep(CLUSTER, Slices.firstMicro(number + 1), 0, 0);
      add(store, number);
    }

    assertThat(store.hasExpired(sliceOf(0))).isFalse();

    long end = Slices.firstMicro(batches.size());
    int wanted = batches.size() / 2;
    assertThat(store.isLoading(sliceOf(wanted))).isTrue();
    store.noteWanted(sliceOf(wanted));
    store.upkeep(CLUSTER, end + 1, 0, 0);
    assertThat(read(store, wanted)).isNotNull();

    for (int number = 0; number < batches.size(); number++) {
      store.noteReached(end);
      store.upkeep(CLUSTER, end + Slices.firstMicro(number), 0, Slices.firstMicro(number));
      assertThat(read(store, number)).as("batch %d", number).isNotNull();
    }
  }

  @ParameterizedTest(name = "the disk is nearly full: {0}")
  @ValueSource(booleans = {false, true})
  void onlyUncheckedPiecesTakeTheArchivesRoom(boolean isShort) {
    var limits = new PieceStore.Limits(256, 512, 4096, 1_000, NOW, 1 << 16);
    SimDisk disk = new SimDisk();
    disk.isShort = isShort;
    PieceStore store = overload(disk, limits);
    assertThat(IntStream.range(0, 400)).allMatch(number -> read(store, number) != null);
    assertThat(store.borrowedBytes()).isEqualTo(store.bytes() - limits.diskBytes()).isPositive();

    store.upkeep(CLUSTER, NOW, 0, NOW);
    assertThat(store.borrowedBytes()).isZero();
  }

  /** The batches come as they are made, and none is checked. */
  private PieceStore overload(SegmentFiles files, PieceStore.Limits limits) {
    PieceStore store = new PieceStore(files, limits, new Counters());
    for (int number = 0; number < batches.size(); number++) {
      store.upkeep(CLUSTER, Slices.firstMicro(number + 1), 0, 0);
      assertThat(add(store, number)).isTrue();
    }
    store.upkeep(CLUSTER, NOW, 0, 0);
    return store;
  }

  @Test
  void theLimitOfAgeSparesWhatIsStillNeeded() {
    var young = new PieceStore.Limits(256, 512, 1 << 20, 1_000, 1_000_000);
    PieceStore store = fill(open(new SimDisk(), young), 400, Slices.firstMicro(100));

    assertThat(read(store, 80)).isNull();
    assertThat(read(store, 100)).isEqualTo(batches.get(100));
  }

  @Test
  void aFullDiskCostsOldPiecesAndTheIndexKnowsIt() {
    SimDisk disk = new SimDisk();
    disk.setFull(true);
    PieceStore store = fill(open(disk, SMALL), 100, 0);

    assertThat(store.index().of(1)).isEmpty();
    assertThat(read(store, 99)).isEqualTo(batches.get(99));
  }

  @Test
  void whatIsWrittenPastTheFileCacheReadsBackTheSame() throws IOException {
    byte[] content = new byte[3_000_000];
    new Random(1).nextBytes(content);
    DiskSegments disk = new DiskSegments(folder);
    int from = 0;
    for (int to : new int[] {10, 5_000, 5_001, 8_192, 20_480, 30_000, 2_900_001, content.length}) {
      disk.cache(to == 30_000 ? Caching.ALWAYS : Caching.NEVER);
      ByteBuffer part = ByteBuffer.wrap(content).slice(from, to - from);
      disk.write(1, from, part);
      assertThat(part.hasRemaining()).isFalse();
      from = to;
    }

    assertThat(Files.readAllBytes(folder.resolve("1.batches"))).isEqualTo(content);
  }

  @ParameterizedTest(name = "memory was taken ahead: {0}")
  @ValueSource(booleans = {false, true})
  void recentPiecesAreReadWithNoDisk(boolean reserves) throws IOException {
    var limits = new PieceStore.Limits(256, 1 << 20, 1 << 20, 10_000, NOW);
    PieceStore store = open(new DiskSegments(folder), limits);
    store.reserve(reserves ? 1 << 20 : 0);
    fill(store, 400, 0);
    for (long segment : new DiskSegments(folder).list()) {
      Files.delete(folder.resolve(segment + ".batches"));
    }

    // The last 30 s are there in any case, and the rest only costs memory that was taken anyway.
    assertThat(IntStream.range(100, 400).filter(at -> read(store, at) == null)).isEmpty();
    assertThat(read(store, 0) != null).isEqualTo(reserves);
  }

  @Test
  void onlyLongRunsOfSpareCopiesGoPastTheFileCache() throws IOException {
    var disk = new DiskSegments(folder);
    List<Boolean> cached = new ArrayList<>();
    InvocationHandler watcher =
        (proxy, method, arguments) -> {
          if (method.getName().equals("cache")) {
            cached.add(arguments[0] != Caching.NEVER);
          }
          return method.invoke(disk, arguments);
        };
    Class<?>[] type = {SegmentFiles.class};
    var watched = (SegmentFiles) Proxy.newProxyInstance(type[0].getClassLoader(), type, watcher);
    var limits = new PieceStore.Limits(4 << 20, 8 << 20, 8 << 20, 1_000, NOW);
    PieceStore store = open(watched, limits);
    List<byte[]> large =
        batches.stream().limit(31).map(batch -> Arrays.copyOf(batch, 50_000)).toList();
    for (int at = 0; at < large.size(); at++) {
      store.add(BatchHeader.read(large.get(at)), large.get(at), at / 10 == 1);
      if (at >= 29) {
        store.upkeep(CLUSTER, NOW, 0, NOW);
      }
    }

    assertThat(cached).containsExactly(false, true, false, true);
    PieceStore reopened = open(disk, limits);
    assertThat(IntStream.range(0, large.size()).mapToObj(at -> read(reopened, at)))
        .containsExactlyElementsOf(large);
  }

  /** If some partition is near each time, nothing can leave the index. */
  private void spreadPartitions(PieceStore store, boolean spread) {
    for (int number = 0; spread && number <= batches.size(); number += 10) {
      store.noteReached(Slices.firstMicro(number));
    }
  }

  private static PieceStore open(SegmentFiles files, PieceStore.Limits limits) {
    PieceStore store = new PieceStore(files, limits, new Counters());
    store.upkeep(CLUSTER, NOW, 0, NOW);
    return store;
  }

  private PieceStore fill(PieceStore store, int count, long neededFrom) {
    for (int number = 0; number < count; number++) {
      add(store, number);
      store.upkeep(CLUSTER, NOW, neededFrom, NOW);
    }
    return store;
  }

  private long sliceOf(int number) {
    return BatchHeader.read(batches.get(number)).slice();
  }

  private boolean add(PieceStore store, int number) {
    return store.add(BatchHeader.read(batches.get(number)), batches.get(number), true);
  }

  private byte @Nullable [] read(PieceStore store, int number) {
    return store.index().of(BatchHeader.read(batches.get(number)).slice()).stream()
        .filter(piece -> piece.header().number() == number)
        .findAny()
        .map(Piece::bytes)
        .orElse(null);
  }
}
