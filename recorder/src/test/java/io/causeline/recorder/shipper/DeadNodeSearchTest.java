package io.causeline.recorder.shipper;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.MockMonitor;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Boot;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.link.Uplink;
import io.causeline.recorder.shipper.recovery.KilledJvm;
import io.causeline.recorder.shipper.recovery.LeftRing;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.Checksum;
import io.causeline.recorder.shipper.spool.Label;
import io.causeline.recorder.shipper.spool.Moment;
import io.causeline.recorder.shipper.spool.Place;
import io.causeline.recorder.shipper.spool.PlanDate;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.recorder.shipper.spool.SpoolFile;
import io.causeline.recorder.shipper.spool.SpoolFolder;
import io.causeline.recorder.shipper.spool.UnheardNote;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Deploy;
import io.causeline.wire.Notice;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On real files: each whole batch of a dead node arrives or stays, and no damaged one arrives. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class DeadNodeSearchTest {
  private static final int PAGE = 4096;
  private static final int FEW_BATCHES = 12;

  /** The ring has room for only the later ones of so many. */
  private static final int MANY_BATCHES = 100;

  enum Kind {
    AGENT,
    HOSTS_COMMAND,
    AGENT_WITH_NO_PROCESS
  }

  enum Lack {
    NOTHING,
    RING,
    SPOOL,
    RELEASE,
    HASH_KEY
  }

  private final MockMonitor.Cluster cluster = new MockMonitor.Cluster();
  private final MockMonitor monitor = new MockMonitor(cluster);
  private final Selector selector = Selector.open();

  /** It holds a port on which nothing listens. */
  private final Socket deadMonitor = new Socket();

  private final Path root;
  private final Path key;

  DeadNodeSearchTest(@TempDir Path root) throws IOException {
    this.root = root;
    key = Files.writeString(root.resolve("key"), "sixteen bytes and more");
    deadMonitor.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  @AfterEach
  void stop() throws IOException {
    monitor.close();
    selector.close();
    deadMonitor.close();
  }

  static List<Arguments> combinations() {
    List<Arguments> all = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (Lack lack : Lack.values()) {
        for (int bits = 0; bits < 4; bits++) {
          all.add(Arguments.of(kind, lack, bits % 2 == 0, bits / 2 == 0));
        }
      }
    }
    return all;
  }

  @ParameterizedTest(name = "{0} lacks {1}; monitors up: {2}; ring moved for room: {3}")
  @MethodSource("combinations")
  void whoeverComesFirstLeavesASuccessorAllThatItDoesNotShip(
      Kind kind, Lack lack, boolean up, boolean moved) throws Exception {
    KilledJvm jvm = killed(MANY_BATCHES);
    Path memory = jvm.memory;
    Path disk = jvm.disk;
    if (moved) {
      try (LeftRing ring = requireNonNull(LeftRing.open(jvm.ring))) {
        ring.moveTo(disk);
      }
    }
    // In another container, the same path is another folder.
    Path successorsMemory = lack == Lack.RING ? replaced(memory) : memory;
    Path successorsDisk = lack == Lack.SPOOL ? replaced(disk) : disk;
    Path ring = (moved ? successorsDisk : successorsMemory).resolve(jvm.ring.getFileName());
    if (lack == Lack.RELEASE) {
      changeRelease(ring);
    }

    new Finder(kind, memory, disk, lack == Lack.HASH_KEY ? null : key, up).look();
    boolean hasAll = lack == Lack.NOTHING || (lack == Lack.RING && moved);
    assertThat(hasEnded(jvm)).isEqualTo(up && hasAll && kind != Kind.AGENT_WITH_NO_PROCESS);

    if (lack == Lack.RELEASE) {
      changeRelease(ring);
    }
    new Finder(Kind.AGENT, successorsMemory, successorsDisk, key, true).look();
    assertThat(arrived(jvm)).isEqualTo(jvm.stepped);
    assertThat(hasEnded(jvm)).isTrue();
    assertThat(successorsMemory).isEmptyDirectory();
    assertThat(successorsDisk).isEmptyDirectory();
  }

  @Test
  void aRingThatOnlyItsSpoolNamesIsShippedWhoeverOwnsIt() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    var others = new RingFolders(List.of(jvm.memory), () -> "another user", null);
    new Finder(others, cluster.id, jvm.disk, key, true).look();
    assertThat(arrived(jvm)).isEqualTo(jvm.stepped);
  }

  @Test
  void withNoSuccessorTheNodeEndsAfterAWaitAsOfWhenItWasFound() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    replaced(jvm.memory);
    Finder finder = successorOf(jvm);
    finder.look();
    long foundBy = cluster.now();
    assertThat(arrived(jvm)).isEqualTo(jvm.batched());
    finder.lookAfter(DeadNodeSearch.SUCCESSOR_WAIT.dividedBy(2));
    assertThat(hasEnded(jvm)).isFalse();
    finder.lookAfter(DeadNodeSearch.SUCCESSOR_WAIT.dividedBy(2));
    assertThat(requireNonNull(cluster.goodbyes.get(jvm.node.node())).time())
        .isLessThan(foundBy + 20_000_000);
    assertThat(jvm.spool).doesNotExist();
  }

  @Test
  void aSpoolWithoutItsRingStatesHowLongItsClockStoodStill() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    replaced(jvm.memory);
    cluster.aheadMicros = 30_000_000;
    successorOf(jvm).look();
    assertThat(cluster.transcriptOf(jvm.node.node()).headers())
        .hasSize(FEW_BATCHES)
        .allMatch(header -> header.clockErrorMicros() > 29_000_000);
  }

  @Test
  void theWaitForASuccessorOutlastsItsFirstFinder() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    replaced(jvm.memory);
    successorOf(jvm).look();
    long aWaitAgo = System.currentTimeMillis() - DeadNodeSearch.SUCCESSOR_WAIT.toMillis();
    for (Path file : RingFolders.list(jvm.disk, "*")) {
      assertThat(file.toFile().setLastModified(aWaitAgo)).isTrue();
    }
    successorOf(jvm).look();
    assertThat(hasEnded(jvm)).isTrue();
    assertThat(jvm.disk).isEmptyDirectory();
  }

  @Test
  void aRunOfAnEarlierHistoryIsAGapSinceTheRecoveryAndIsToldOnce() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    cluster.id = jvm.node.cluster() + 1;
    successorOf(jvm).look();
    assertThat(cluster.goodbyes).as("with no recovery").isEmpty();
    for (int finders = 0; finders < 2; finders++) {
      cluster.goodbyes.clear();
      Finder finder = successorOf(jvm);
      finder.search.monitorsWereRecoveredAt(beforeASuspendOfAnHour());
      finder.look();
      assertThat(cluster.goodbyes).hasSize(1 - finders);
    }
    assertHasLostAnHour(jvm.node.node() + 1);
    assertThat(jvm.spool).exists();
  }

  @ParameterizedTest(name = "its own node is served: {0}")
  @ValueSource(booleans = {false, true})
  void aFinderAsksEverLessOftenOnlyWhileItsOwnNodeIsServed(boolean isServed) throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    // The peer takes the dead node for a new one.
    cluster.nodesByToken.clear();
    Finder finder = successorOf(jvm);
    int attempts = 0;
    for (int looks = 0; looks < 16; looks++) {
      if (isServed) {
        finder.search.ownNodeWasKnownAt(System.nanoTime());
      }
      int before = monitor.hellos.get();
      finder.lookAfter(Duration.ofNanos(DeadNodeSearch.RETRY_AFTER));
      attempts += monitor.hellos.get() > before ? 1 : 0;
    }
    assertThat(attempts).isEqualTo(isServed ? 5 : 16);
    assertThat(jvm.spool).exists();
  }

  @ParameterizedTest(name = "after a restore: {0}")
  @ValueSource(booleans = {false, true})
  void anAgentKeepsADisownedNodesFilesUntilItKnowsOfItsOwnNode(boolean restored) throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    Finder neighbour = successorOf(jvm);
    neighbour.search.ownNodeWasKnownAt(System.nanoTime());
    cluster.id = jvm.node.cluster() + 1;
    for (int looks = 0; looks < 3; looks++) {
      neighbour.lookAfter(Duration.ofNanos(DeadNodeSearch.RETRY_AFTER));
    }
    assertThat(jvm.spool).exists();

    if (restored) {
      neighbour.wantedCluster = cluster.id;
      neighbour.search.monitorsWereRecoveredAt(beforeASuspendOfAnHour());
    }
    neighbour.search.ownNodeWasKnownAt(System.nanoTime());
    neighbour.lookAfter(Duration.ofNanos(DeadNodeSearch.RETRY_AFTER));
    assertThat(Files.exists(jvm.spool)).isEqualTo(restored);
    assertThat(cluster.goodbyes).as("of the node that tells").hasSize(restored ? 1 : 0);
  }

  @ParameterizedTest(name = "it knew the earlier history: {0}")
  @ValueSource(booleans = {false, true})
  void theHostsCommandTellsOfSuchARunToo(boolean ranBefore) throws Exception {
    KilledJvm earlier = killed(FEW_BATCHES);
    KilledJvm jvm = killed(FEW_BATCHES);
    var finder = new Finder(Kind.HOSTS_COMMAND, root, earlier.disk, key, true);
    (ranBefore ? finder : successorOf(earlier)).look();
    Path spool = Files.move(jvm.spool, earlier.disk.resolve(jvm.spool.getFileName()));
    cluster.id = jvm.node.cluster() + 1;
    cluster.lostThrough = cluster.now() - 3_600_000_000L;

    for (int looks = 0; looks < 3; looks++) {
      finder.lookAfter(Duration.ofNanos(DeadNodeSearch.RETRY_AFTER));
    }

    assertThat(spool).exists();
    assertThat(cluster.transcriptOf(jvm.node.node() + 1).notices())
        .as("of the node that only asked")
        .noneMatch(Notice.Loss.class::isInstance);
    assertHasLostAnHour(jvm.node.node() + 2);
  }

  @ParameterizedTest(name = "emptied: {0}")
  @ValueSource(booleans = {false, true})
  void aNoteIsToldByOneNodeThoughItsFirstFinderExits(boolean emptied) throws Exception {
    var note = new UnheardNote("jobs/1.a", 5, beforeASuspendOfAnHour());
    SpoolFile.create(root, note).close();
    if (emptied) {
      Files.write(root.resolve(note.fileName()), new byte[0]);
    }
    var first = new Finder(Kind.AGENT, root, root, key, true);
    while (cluster.nodesByToken.isEmpty()) {
      first.search.work(first.now, cluster.id);
      Thread.sleep(1);
    }
    first.search.end();

    new Finder(Kind.AGENT, root, root, key, true).look();

    assertThat(cluster.nodesByToken).hasSize(1);
    assertThat(cluster.goodbyes).containsKey(1);
    assertHasLostAnHour(1);
    assertThat(root.resolve(note.fileName())).doesNotExist();
    assertThat(UnheardNote.ofFileName(note.fileName(), 0).name()).isEqualTo(note.name());
  }

  @ParameterizedTest(name = "by the host's command: {0}")
  @ValueSource(booleans = {false, true})
  void aNoteThatItsFolderRefusesIsToldOnlyByAFinderWithThatFolder(boolean command)
      throws Exception {
    Path spool = Files.createFile(root.resolve("spool"));
    SpoolFolder folder = new SpoolFolder(spool);
    folder.noteUnheard(new UnheardNote("jobs", 5, beforeASuspendOfAnHour()));
    folder.end(false);
    Files.delete(spool);
    Files.createDirectory(spool);

    var rings = new RingFolders(List.of(root), command ? null : Files.getOwner(root), null);
    new Finder(rings, cluster.id, root, key, true).look();
    assertThat(cluster.nodesByToken).isEmpty();
    new Finder(rings, cluster.id, spool, key, true).look();

    assertThat(cluster.goodbyes).containsKey(1);
    assertHasLostAnHour(1);
    assertThat(RingFolders.list(SegmentFile.defaultFolder(), "*" + UnheardNote.tagOf(spool)))
        .isEmpty();
  }

  private static Moment beforeASuspendOfAnHour() {
    return new Moment(Boot.ID, System.currentTimeMillis() - 3_600_000, System.nanoTime());
  }

  private void assertHasLostAnHour(int node) {
    assertThat(cluster.transcriptOf(node).notices())
        .anyMatch(it -> it instanceof Notice.Loss loss && loss.to() - loss.from() > 3_590_000_000L);
  }

  private KilledJvm killedByAReboot() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    var label = new Label(jvm.node, "an earlier boot", RingFolders.beside(jvm.ring).ownPlace());
    replaced(jvm.memory);
    Files.delete(jvm.spool);
    SpoolFile file = SpoolFile.create(jvm.disk, label);
    file.keep(jvm.batches, 0, jvm.clock, PlanDate.NONE);
    file.close();
    return jvm;
  }

  @Test
  void afterARebootTheNodeEndsAtOnce() throws Exception {
    KilledJvm jvm = killedByAReboot();
    successorOf(jvm).look();
    assertThat(arrived(jvm)).isEqualTo(jvm.batched());
    assertThat(hasEnded(jvm)).isTrue();
  }

  @Test
  void aRingWithAllThatTheMonitorsLackNeedsNoSpool() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    replaced(jvm.disk);
    successorOf(jvm).look();
    assertThat(arrived(jvm)).isEqualTo(jvm.stepped);
    assertThat(hasEnded(jvm)).isTrue();
  }

  @Test
  void anotherReleasesRingGivesItsBatches() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    Files.delete(jvm.spool);
    changeRelease(jvm.ring);
    Finder finder = successorOf(jvm);
    finder.look();
    finder.lookAfter(DeadNodeSearch.SUCCESSOR_WAIT);
    assertThat(arrived(jvm)).isEqualTo(jvm.batched());
    assertThat(hasEnded(jvm)).isTrue();
    assertThat(jvm.ring).doesNotExist();
  }

  @Test
  void theHostsCommandLeavesAnotherClustersFilesForAWhile() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    cluster.id = jvm.node.cluster() + 1;
    var finder = new Finder(Kind.HOSTS_COMMAND, root, jvm.disk, key, true);
    finder.look();
    assertThat(List.of(jvm.ring, jvm.spool)).allMatch(Files::exists);
    finder.lookAfter(LeftRing.KEPT);
    assertThat(List.of(jvm.ring, jvm.spool)).noneMatch(Files::exists);
  }

  @ParameterizedTest(name = "with bytes of {0}")
  @ValueSource(bytes = {0, 0x11})
  void aDamagedPageOfASpoolCostsOnlyItsOwnBatches(byte filling) throws Exception {
    long size = Files.size(killed(FEW_BATCHES).spool);
    for (int page = 1; (long) page * PAGE < size; page++) {
      KilledJvm jvm = killed(FEW_BATCHES);
      Files.delete(jvm.ring);
      byte[] sound = Files.readAllBytes(jvm.spool);
      damage(jvm.spool, page, filling);
      byte[] damaged = Files.readAllBytes(jvm.spool);
      int end = sound.length;
      successorOf(jvm).look();

      List<String> whole = new ArrayList<>();
      for (int batch = FEW_BATCHES - 1; batch >= 0; batch--) {
        int start =
            end - SpoolFile.FRAME_HEAD - SpoolFile.BEFORE_BATCH - jvm.batches.get(batch).length;
        // A batch ends in zeros, and a page that holds only those may take no harm.
        if (Arrays.equals(sound, start, end, damaged, start, end)) {
          int first = batch * KilledJvm.STEPS_IN_A_BATCH;
          whole.addAll(0, jvm.stepped.subList(first, first + KilledJvm.STEPS_IN_A_BATCH));
        }
        end = start;
      }
      assertThat(arrived(jvm)).as("page " + page).isEqualTo(whole);
      assertThat(hasEnded(jvm)).isTrue();
    }
  }

  @Test
  void aSpoolWithADamagedLabelStaysUntilItsRingSaysWhoseItIs() throws Exception {
    KilledJvm jvm = killed(MANY_BATCHES);
    damage(jvm.spool, 0, (byte) 0);
    Path memory = replaced(jvm.memory);
    successorOf(jvm).look();
    assertThat(jvm.spool).exists();
    new Finder(Kind.AGENT, memory, jvm.disk, key, true).look();
    List<String> arrived = arrived(jvm);
    int lost = jvm.stepped.size() - arrived.size();
    assertThat(lost).isLessThanOrEqualTo(3 * KilledJvm.STEPS_IN_A_BATCH);
    assertThat(arrived).isEqualTo(jvm.stepped.subList(lost, jvm.stepped.size()));
  }

  @Test
  void theRingMakesUpForADamagedPageOfItsSpool() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    damage(jvm.spool, 2, (byte) 0);
    successorOf(jvm).look();
    assertThat(arrived(jvm)).isEqualTo(jvm.stepped);
  }

  @Test
  void aDamagedPageOfARingCostsAtMostItsSlotsAndThenNothingVouchesForThem() throws Exception {
    long size = Files.size(killed(FEW_BATCHES).ring);
    for (int page = 0; (long) page * PAGE < size; page++) {
      KilledJvm jvm = killed(FEW_BATCHES);
      if (!damage(jvm.ring, page, (byte) 0)) {
        continue;
      }
      successorOf(jvm).look();
      boolean vouches = cluster.batchesOf(jvm.node.node()).size() > FEW_BATCHES;
      assertThat(arrived(jvm)).as("page " + page).isEqualTo(vouches ? jvm.stepped : jvm.batched());
      assertThat(hasEnded(jvm)).isTrue();
    }
  }

  @Test
  void aSpoolWithNoChecksumsEndsItsNodeAndNoneOfItsRecordsIsSent() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    Files.delete(jvm.ring);
    Files.delete(jvm.spool);
    var frames = new ByteArrayOutputStream();
    frames.write(AgentMessages.encode(jvm.node.hello(0, 0, 0, 0, "", 0, false, Deploy.UNKNOWN)));
    frames.write(AgentMessages.encode(new AgentMessage.Batch(jvm.batches.get(0))));
    Path file = jvm.spool.resolveSibling(Place.ofUncheckedSpool(jvm.node).name());
    Files.write(file, frames.toByteArray());

    Finder finder = successorOf(jvm);
    finder.look();
    finder.lookAfter(Duration.ofMinutes(2));

    assertThat(arrived(jvm)).isEmpty();
    assertThat(hasEnded(jvm)).isTrue();
  }

  @Test
  void theFilesOfAnOlderProtocolEndTheirNodeAndNoneOfTheirRecordsIsSent() throws Exception {
    KilledJvm jvm = killed(FEW_BATCHES);
    // As 0.7.0 wrote them: a ring of layout 2, and batches under a mark that ends in 3.
    ByteBuffer ring = ByteBuffer.wrap(Files.readAllBytes(jvm.ring));
    ring.putInt(4, ring.getInt(4) & ~(-1 << 26) | 2 << 26);
    int whoseAt = 3 * Long.BYTES;
    byte[] whose = new ByteReader(ring.array()).reset(ring.array(), whoseAt).blob();
    ring.put(whoseAt, new ByteWriter().blob(whose).int64(Checksum.of(2, whose)).toArray());
    Files.write(jvm.ring, ring.array());
    ByteBuffer spool = ByteBuffer.wrap(Files.readAllBytes(jvm.spool));
    for (int at = 0; at < spool.limit(); at += SpoolFile.FRAME_HEAD + spool.getInt(at + 4)) {
      spool.put(at + 3, (byte) (at == 0 ? 2 : 3));
    }
    Files.write(jvm.spool, spool.array());

    successorOf(jvm).look();

    assertThat(arrived(jvm)).isEmpty();
    assertThat(hasEnded(jvm)).isTrue();
    assertThat(jvm.ring).doesNotExist();
    assertThat(jvm.spool).doesNotExist();
  }

  /** A search whose time passes only when it is told to. */
  private final class Finder {
    private final DeadNodeSearch search;
    private long wantedCluster;
    private long now;
    private Duration skipped = Duration.ZERO;

    Finder(Kind kind, Path memory, Path disk, @Nullable Path hashKey, boolean up) {
      this(
          switch (kind) {
            case AGENT -> new RingFolders(List.of(memory), null, null);
            case HOSTS_COMMAND -> new RingFolders(List.of(disk), null, null);
            case AGENT_WITH_NO_PROCESS -> RingFolders.NONE;
          },
          kind == Kind.HOSTS_COMMAND ? DeadNodeSearch.ANY_CLUSTER : cluster.id,
          disk,
          hashKey,
          up);
    }

    Finder(RingFolders rings, long wantedCluster, Path disk, @Nullable Path hashKey, boolean up) {
      this.wantedCluster = wantedCluster;
      var monitors = up ? cluster.members : List.of("127.0.0.1:" + deadMonitor.getLocalPort());
      var config = RecorderConfig.of("finder", monitors).withFiles(hashKey, disk);
      var dialer =
          new Dialer(selector, Runnable::run, null, new Yielding(), UnaryOperator.identity());
      search = new DeadNodeSearch(config, rings, dialer);
      now = System.nanoTime();
    }

    void lookAfter(Duration time) throws Exception {
      now += time.toNanos();
      skipped = skipped.plus(time);
      cluster.aheadMicros = skipped.toNanos() / 1000;
      look();
    }

    void look() throws Exception {
      do {
        search.work(now, wantedCluster);
        selector.select(ready -> ((Uplink) ready.attachment()).socketReady(), 5);
        if (Thread.interrupted()) {
          throw new InterruptedException("it never stops shipping");
        }
      } while (search.isShipping() || search.goOnTelling());
    }
  }

  private KilledJvm killed(int batches) throws IOException {
    Path home = Files.createTempDirectory(root, "jvm");
    return new KilledJvm(cluster, home, KeyedHash.load(key), batches);
  }

  private Finder successorOf(KilledJvm jvm) {
    return new Finder(Kind.AGENT, jvm.memory, jvm.disk, key, true);
  }

  private List<String> arrived(KilledJvm jvm) {
    return cluster.transcriptOf(jvm.node.node()).entries().stream()
        .map(Transcript.Entry::actorId)
        .toList();
  }

  private boolean hasEnded(KilledJvm jvm) {
    return cluster.goodbyes.containsKey(jvm.node.node());
  }

  /** Puts an empty folder in its place, and returns where it has gone. */
  private static Path replaced(Path folder) throws IOException {
    Path elsewhere = Files.move(folder, folder.resolveSibling("elsewhere"));
    Files.createDirectory(folder);
    return elsewhere;
  }

  /** A second call changes it back. */
  private static void changeRelease(Path ring) throws IOException {
    byte[] bytes = Files.readAllBytes(ring);
    bytes[0] ^= 1;
    Files.write(ring, bytes);
  }

  /** Returns whether that has changed the file. */
  private static boolean damage(Path file, int page, byte filling) throws IOException {
    byte[] before = Files.readAllBytes(file);
    byte[] after = before.clone();
    int from = Math.min(after.length, page * PAGE);
    Arrays.fill(after, from, Math.min(after.length, from + PAGE), filling);
    Files.write(file, after);
    return !Arrays.equals(before, after);
  }

  @Test
  void afterARebootASpoolStatesHowLongItsClockMayHaveStoodStill() throws Exception {
    KilledJvm jvm = killedByAReboot();
    cluster.aheadMicros = 30_000_000;
    successorOf(jvm).look();
    assertThat(cluster.transcriptOf(jvm.node.node()).headers())
        .hasSize(FEW_BATCHES)
        .allMatch(header -> header.clockErrorMicros() > 29_000_000);
  }
}
