package io.causeline.engine.slice.stored;

import static io.causeline.engine.slice.stored.ArchiveCluster.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.SliceKeys;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.slice.link.Unstored;
import io.causeline.engine.slice.stored.ArchiveCluster.Disk;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removes, replaces, fills and damages archives, and then counts the copies by reading them. */
class ArchiveCopiesTest {
  private static final long ROOMY = 1L << 30;

  /** It holds about 550 slices. */
  private static final long SMALL = 300_000;

  private static final int PAGE = 512;

  @Test
  void anArchiveThatWasRefilledDropsItsOldestSlicesFirstAndSaysHowFarItReaches() {
    var cluster = new ArchiveCluster(3, 3, SMALL);
    cluster.pass(40);
    cluster.start(1, new Disk());
    cluster.pass(40);

    long reached = cluster.present - Slices.of(cluster.get(1).old.reachMicros());
    cluster.running.keySet().removeIf(name -> !name.equals("m1"));
    assertThat(reached).isBetween(FIRST + 200, FIRST + 350);
    assertThat(cluster.copies(reached, cluster.present - 1)).containsOnly(1);
  }

  @Test
  void anArchiveLeavesTheRoomThatItLendsAndThenGrowsBack() {
    var cluster = new ArchiveCluster(3, 3, SMALL);
    cluster.pass(80);
    cluster.get(0).old.lend(SMALL / 2, 0);
    cluster.pass(10);
    assertThat(cluster.get(0).disk.bytes()).isBetween(SMALL / 4, SMALL * 55 / 100);
    assertThat(cluster.copies(cluster.present - 150, cluster.present - 1)).containsOnly(3);

    cluster.get(0).old.lend(0, 0);
    cluster.pass(60);
    assertThat(cluster.get(0).disk.bytes()).isGreaterThan(SMALL * 3 / 4);
  }

  @Test
  void fetchedSlicesExpireByTheirOwnAge() {
    var cluster = new ArchiveCluster(3, 3, ROOMY);
    cluster.config.archiveMicros = 300_000_000;
    cluster.pass(280);
    cluster.start(1, new Disk());
    cluster.pass(150);

    assertThat(cluster.copies(FIRST, FIRST + 1_000)).containsOnly(0);
    assertThat(cluster.copies(FIRST + 1_300, cluster.present - 1)).containsOnly(3);
  }

  @Test
  void fullArchivesMakeEachCopyOfADeadMonitorOnce() {
    var cluster = new ArchiveCluster(8, 3, SMALL);
    cluster.pass(200);
    for (int dead = 7; dead > 4; dead--) {
      cluster.running.remove("m" + dead);
      cluster.members.remove("m" + dead);
      cluster.pass(8);

      assertThat(cluster.running.values()).allMatch(it -> it.old.hasItsShare());
      assertThat(cluster.copies(cluster.present - 600, cluster.present - 1)).containsOnly(3);
    }
  }

  @ParameterizedTest(name = "{0} copies, replaced: {1}")
  @CsvSource({"1,false", "1,true", "2,false", "3,false", "3,true"})
  void aMonitorLeavesOnlyOnceTheFullArchivesOfTheOthersHaveItsCopies(int copies, boolean replaced) {
    var cluster = new ArchiveCluster(6, copies, SMALL);
    cluster.pass(360 / copies);
    for (int leaver = 5; leaver > 2; leaver--) {
      if (replaced) {
        cluster.start(leaver + 3, new Disk());
      }
      long counted = cluster.present - 10;

      assertThat(cluster.remove(leaver, 10)).isTrue();
      assertThat(cluster.copies(counted - 300, counted)).containsOnly(copies);
      assertThat(cluster.copies(counted, cluster.present - 1)).doesNotContain(0);
      cluster.pass(4);
    }
  }

  @Test
  void itStaysWhileNoOtherHasRoomForItsLastCopies() {
    var cluster = new ArchiveCluster(2, 1, ROOMY);
    cluster.pass(10);
    cluster.get(0).disk.capacity = -ROOMY;
    assertThat(cluster.remove(1, 20)).isFalse();

    cluster.get(0).disk.capacity = ROOMY;
    assertThat(cluster.remove(1, 10)).isTrue();
    assertThat(cluster.copies(FIRST, cluster.present - 1)).containsOnly(1);
  }

  @Test
  void aCopyThatLacksANodeDoesNotCountForOneThatHasIt() {
    var cluster = new ArchiveCluster(4, 3, ROOMY);
    cluster.lacking = IntList.of(7);
    cluster.pass(10);
    ArchiveCluster.store(cluster.get(3), FIRST + 5, IntList.of());

    assertThat(cluster.remove(3, 10)).isTrue();
    assertThat(cluster.copies(FIRST + 5, FIRST + 5)).containsOnly(3);
  }

  @Test
  void disksThatAreAllFullForAMomentLoseNothing() {
    var cluster = new ArchiveCluster(5, 3, ROOMY);
    for (int time = 0; time < 3; time++) {
      cluster.pass(10);
      cluster.running.values().forEach(it -> it.disk.capacity = -ROOMY);
      cluster.pass(15);
      cluster.running.values().forEach(it -> it.disk.capacity = ROOMY);
    }
    cluster.pass(5);

    assertThat(cluster.copies(FIRST, cluster.present - 1)).allMatch(copies -> copies >= 3);
  }

  @Test
  void anArchiveMakesWayForACopyOfTheLedgerOnlyIfThatHelpsAndThenFetchesItsShareAgain() {
    var cluster = new ArchiveCluster(3, 3, ROOMY);
    cluster.pass(110);
    Disk disk = cluster.get(0).disk;
    disk.ledgerWants = disk.capacity + 1;
    cluster.pass(1);
    assertThat(cluster.copies(FIRST, cluster.present - 1)).containsOnly(3);

    disk.ledgerWants = disk.capacity - disk.bytes() / 2;
    cluster.pass(5);
    assertThat(disk.owedBytes()).isNotPositive();
    assertThat(cluster.copies(FIRST, cluster.present - 1)).startsWith(2).endsWith(3);

    disk.ledgerWants = 0;
    cluster.pass(20);
    assertThat(cluster.copies(FIRST, cluster.present - 1)).containsOnly(3);
  }

  @ParameterizedTest(name = "{0} copies; {1} lack room, {2} have no ledger, {3} are down")
  @CsvSource({"2,2,2,0", "2,2,5,0", "2,2,5,1", "1,1,5,0", "2,4,5,0", "3,3,3,0"})
  void archivesWithNoLedgerFirstHandOverWhatOnlyTheyHave(
      int copies, int lacking, int closed, int down) throws IOException {
    var cluster = new ArchiveCluster(5, copies, ROOMY);
    cluster.pass(110);
    List<Disk> disks = cluster.running.values().stream().map(it -> it.disk).toList();
    disks.subList(0, lacking).forEach(it -> it.ledgerWants = it.capacity - it.bytes() / 2);
    for (int monitor = 0; monitor < closed; monitor++) {
      cluster.close(monitor);
    }
    IntStream.range(5 - down, 5).forEach(monitor -> cluster.running.remove("m" + monitor));

    cluster.passWithClosedArchives(60);

    assertThat(disks).allMatch(disk -> disk.owedBytes() <= 0);
    assertThat(copiesOnDisks(cluster, disks)).doesNotContain(0);
  }

  @ParameterizedTest(name = "its whole archive would be enough: {0}")
  @ValueSource(booleans = {true, false})
  void withNobodyToTakeItsCopiesAClosedArchiveMakesWayOnlyIfThatHelps(boolean helps)
      throws IOException {
    var cluster = new ArchiveCluster(2, 1, ROOMY);
    cluster.pass(110);
    Disk disk = cluster.get(0).disk;
    long before = disk.bytes();
    disk.ledgerWants = helps ? disk.capacity - before / 2 : disk.capacity + 1;
    cluster.get(1).disk.capacity = 0;
    cluster.close(0);
    cluster.close(1);

    cluster.passWithClosedArchives(5);

    assertThat(disk.owedBytes() <= 0).isEqualTo(helps);
    assertThat(disk.bytes() == before).isEqualTo(!helps);
  }

  /** Without a turn in which a lacking copy could be made. */
  private static List<Integer> copiesOnDisks(ArchiveCluster cluster, List<Disk> disks)
      throws IOException {
    List<Holdings> all = new ArrayList<>();
    for (Disk disk : disks) {
      all.add(new Archive(disk, ROOMY, ROOMY).soundHoldings(FIRST, cluster.present));
    }
    return LongStream.range(FIRST, cluster.present)
        .mapToObj(slice -> (int) all.stream().filter(it -> it.hasAny(slice, slice)).count())
        .toList();
  }

  @Test
  void onAShortDiskAnArchiveMakesWayForABacklogAtOnce() {
    var cluster = new ArchiveCluster(3, 3, SMALL);
    cluster.pass(80);
    Disk disk = cluster.get(0).disk;
    long backlog = disk.bytes() / 2;
    disk.capacity = disk.bytes() - backlog;
    cluster.get(0).old.lend(0, backlog);
    cluster.pass(1);

    assertThat(disk.bytes()).isBetween(disk.capacity / 2, disk.capacity);
  }

  @ParameterizedTest(name = "another is down: {0}")
  @ValueSource(booleans = {false, true})
  void twoArchivesThatMakeWayAtOnceFirstHandOverWhatOnlyTheyHave(boolean oneIsDown) {
    var cluster = new ArchiveCluster(4, 2, ROOMY);
    cluster.pass(110);
    cluster.expectsOneBack = oneIsDown;
    for (int monitor = 0; monitor < 2; monitor++) {
      Disk disk = cluster.get(monitor).disk;
      disk.ledgerWants = disk.capacity - disk.bytes() / 2;
    }

    cluster.pass(30);

    assertThat(cluster.get(0).disk.owedBytes()).isNotPositive();
    assertThat(cluster.get(1).disk.owedBytes()).isNotPositive();
    assertThat(cluster.copies(FIRST, cluster.present - 1)).doesNotContain(0);
  }

  @Test
  void anArchiveSaysThatItIsStoppedWhileItsDiskFailsOrStaysShort() {
    var cluster = new ArchiveCluster(3, 3, ROOMY);
    cluster.pass(5);
    cluster.get(0).disk.fails = true;
    cluster.get(1).disk.capacity = -ROOMY;
    cluster.pass(10);
    assertThat(cluster.running.values())
        .map(it -> it.old.isStopped())
        .containsExactly(true, true, false);

    cluster.get(0).disk.fails = false;
    cluster.get(1).disk.capacity = ROOMY;
    cluster.pass(1);
    assertThat(cluster.running.values()).noneMatch(it -> it.old.isStopped());
  }

  @Test
  void whatDisksThatStayFullGiveUpInTurnIsFetchedAgain() {
    var cluster = new ArchiveCluster(3, 3, ROOMY);
    cluster.pass(20);
    for (int number = 0; number < 3; number++) {
      Disk disk = cluster.get(number).disk;
      disk.capacity = -ROOMY;
      cluster.pass(40);
      assertThat(disk.bytes()).isZero();
      disk.capacity = ROOMY;
      cluster.pass(5);

      assertThat(cluster.copies(FIRST, cluster.present - 1)).containsOnly(3);
    }
  }

  @ParameterizedTest(name = "{0} copies")
  @ValueSource(ints = {2, 3})
  void aDiskThatKeepsNothingCostsNoCopyAndKeepsNoOneWaiting(int copies) {
    var cluster = new ArchiveCluster(5, copies, ROOMY);
    cluster.get(0).disk.capacity = -SMALL;
    cluster.get(0).disk.margin = ROOMY;
    cluster.pass(45);

    assertThat(cluster.running.values()).allMatch(it -> it.old.hasItsShare());
    assertThat(cluster.copies(FIRST + 1, cluster.present - 50)).containsOnly(copies);
    assertThat(cluster.remove(4, 10)).isTrue();
  }

  @ParameterizedTest(name = "the disks are {0}, with {1} copies")
  @CsvSource({"short,1", "full,1", "failing,1", "short,3", "full,3", "failing,3"})
  void aSliceWhoseHoldersCannotKeepItGoesToADiskWithRoom(String fault, int copies) {
    var cluster = new ArchiveCluster(5, copies, ROOMY);
    cluster.pass(10);
    for (int number = 0; number < copies; number++) {
      Disk disk = cluster.get(number).disk;
      disk.fails = fault.equals("failing");
      disk.capacity = disk.fails ? ROOMY : -SMALL;
      disk.margin = fault.equals("short") ? ROOMY : 0;
    }
    cluster.pass(50);

    assertThat(cluster.copies(FIRST, cluster.present - 50)).doesNotContain(0);
    assertThat(cluster.running.values()).allMatch(it -> it.old.hasItsShare());
  }

  @Test
  void anOwnerWithNoRoomOnItsDiskOrInItsQueueStillTellsTheBackups() {
    var cluster = new ArchiveCluster(2, 2, ROOMY);
    cluster.pass(1);
    cluster.get(0).disk.capacity = -ROOMY;
    var head = new Stored.Head(1, 1, 0, IntList.of(), false);
    var directory = new byte[(int) cluster.config.sliceBytes / 8];
    var large = new Unstored(head, new long[0], directory, SliceKeys.of(new long[0], 0));
    cluster.get(0).old.store(large, List.of());

    ArchiveCluster.store(cluster.get(0), FIRST - 1, IntList.of(), "m1");
    cluster.pass(1);

    assertThat(cluster.copies(FIRST - 1, FIRST - 1)).containsExactly(1);
  }

  @Test
  void aSliceOfABurstOutlivesARestartOfAllItsHolders() {
    var cluster = new ArchiveCluster(3, 3, ROOMY);
    cluster.config.timeIsReal = true;
    cluster.config.recordsOfABurst = 0;
    cluster.lagMicros = 5_000_000;
    cluster.pass(1);
    var own = new Stored.Head(FIRST, FIRST, 0, IntList.of(), false);
    var keys = SliceKeys.of(new long[] {FIRST}, 1);
    cluster.get(0).old.store(new Unstored(own, new long[0], new byte[0], keys), List.of());
    cluster.pass(1);
    assertThat(cluster.get(1).disk.bytes()).as("spare copies wait").isZero();

    IntStream.range(0, 3).forEach(number -> cluster.start(number, cluster.get(number).disk));
    cluster.pass(1);

    assertThat(cluster.copies(FIRST, FIRST)).doesNotContain(0);
  }

  @Test
  void whileCheckingIsLateSpareCopiesWaitForAMinuteUnlessAQuestionNeedsThem() {
    var cluster = new ArchiveCluster(3, 3, ROOMY);
    cluster.config.timeIsReal = true;
    cluster.config.recordsOfABurst = 0;
    cluster.lagMicros = 5_000_000;
    cluster.pass(60);

    ask(cluster, false);
    assertThat(cluster.get(1).answers).isOne();
    assertThat(cluster.get(1).disk.bytes()).isZero();

    ask(cluster, true);
    assertThat(cluster.get(1).answers).isEqualTo(2);
    assertThat(cluster.get(1).disk.bytes()).isPositive();
  }

  private static void ask(ArchiveCluster cluster, boolean ofSpares) {
    long[] slices = {FIRST, cluster.present};
    var out = new ByteWriter().varint(1);
    new Question(Question.Kind.INCARNATIONS, Walk.OWN, slices, new long[] {7}, 0, 0, 0).write(out);
    out.int8(ofSpares ? 1 : 0);
    if (ofSpares) {
      new Holdings().write(out);
    }
    cluster.get(1).old.ask("m0", new ByteReader(out.toArray()), Slices.lastMicro(cluster.present));
    cluster.get(1).old.tick();
  }

  @Test
  void archivesThatOutgrowTheirDisksKeepTheNewestSlices() {
    var cluster = new ArchiveCluster(3, 3, 2 * SMALL);
    cluster.running.values().forEach(it -> it.disk.capacity = SMALL);
    cluster.pass(5);
    for (int second = 0; second < 200; second++) {
      cluster.pass(1);
      assertThat(cluster.get(0).old.hasItsShare()).isTrue();
      assertThat(cluster.get(0).disk.bytes()).isLessThanOrEqualTo(SMALL);
    }

    assertThat(cluster.copies(cluster.present - 400, cluster.present - 1)).containsOnly(3);
  }

  @ParameterizedTest(name = "the file is cut there: {0}")
  @ValueSource(booleans = {false, true})
  void damageToAnyPageIsMendedThoughNoQuestionReadsIt(boolean cut) throws IOException {
    for (Map.Entry<String, Long> file : withFortySlices().get(1).disk.list().entrySet()) {
      for (int at = 0; at < file.getValue(); at += PAGE) {
        ArchiveCluster cluster = withFortySlices();
        Disk disk = cluster.get(1).disk;
        byte[] content = disk.content(file.getKey());
        Arrays.fill(content, at, at + PAGE, (byte) 0);
        disk.delete(file.getKey());
        disk.append(file.getKey(), content, cut ? at : content.length);
        cluster.start(1, disk);
        cluster.pass(4);

        assertThat(cluster.get(1).old.hasItsShare()).isTrue();
        assertThat(cluster.copies(FIRST, cluster.present - 1))
            .as("byte %d of %s", at, file.getKey())
            .containsOnly(3);
      }
    }
  }

  private static ArchiveCluster withFortySlices() {
    var cluster = new ArchiveCluster(3, 3, ROOMY);
    cluster.pass(4);
    return cluster;
  }
}
