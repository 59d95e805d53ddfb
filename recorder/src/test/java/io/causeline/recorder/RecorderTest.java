package io.causeline.recorder;

import static io.causeline.wire.RecordKind.ASIDE;
import static io.causeline.wire.RecordKind.DEAD_LETTER;
import static io.causeline.wire.RecordKind.FAIL;
import static io.causeline.wire.RecordKind.JOIN;
import static io.causeline.wire.RecordKind.ROOT;
import static io.causeline.wire.RecordKind.SEND;
import static io.causeline.wire.RecordKind.START;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.STOP;
import static io.causeline.wire.RecordKind.STRAND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.management.ThreadMXBean;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.By;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.CapturePlan.Kind;
import io.causeline.wire.EventKind;
import io.causeline.wire.Homes;
import io.causeline.wire.LossCause;
import io.causeline.wire.Mark;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.Notice.Peer.Change;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class RecorderTest {
  private static final long NONE = Stamp.NONE;
  private static final long UNKNOWN = Stamp.UNKNOWN;
  private static final int OWN = Stamp.OWN;
  private static final Capture RELEASES =
      new Capture(EventKind.SEND, "Dock", "Release", List.of("shipment"));

  private record Release(long shipment) {}

  private interface Coordinator {}

  private static final class Saga implements Coordinator {}

  private final AtomicLong nanos = new AtomicLong(1_000_000);
  private final Transcript transcript = new Transcript();
  private final MemoryNode node =
      new MemoryNode(3, plan(1, List.of(), RELEASES), 64, nanos::get, transcript::add);
  private final Recorder recorder = node.recorder();
  private final Context context = new Context();
  private final ActorState dock = new ActorState("Dock", "D-1", null, () -> "");
  private final ActorState truck = new ActorState("Truck", "T-1", null, () -> "");

  @Test
  void onlyASendThatARuleNamesHasARecord() {
    recorder.send(context, "go");
    receive(dock);
    recorder.send(context, "plain");
    assertStamp(id(1), 1);
    recorder.send(context, new Release(7));
    assertStamp(id(2), 0);
    recorder.send(context, "plain");
    receive(truck);
    recorder.send(context, new Release(8));
    assertStamp(id(3), 1);

    assertThat(entries())
        .extracting(Entry::kind, Entry::previous, Entry::cause, Entry::causeIndex)
        .containsExactly(
            tuple(ROOT, NONE, NONE, 0),
            tuple(STEP, NONE, id(0), 0),
            tuple(SEND, id(1), id(1), OWN),
            tuple(STEP, NONE, id(2), 1));
    assertThat(entries().get(0).actorId()).isEqualTo(Thread.currentThread().getName());
    assertThat(entries().get(2).fields()).containsEntry("shipment", 7L);
  }

  @Test
  void aMessageWithNoStampIsNoRoot() {
    recorder.step(context, dock, "unstamped", 0, 0);
    assertThat(entries().get(0).cause()).isEqualTo(UNKNOWN);
  }

  @Test
  void aClockFollowsItsStampUnlessThatIsAbsurd() {
    recorder.step(context, dock, "ahead", Stamp.record(9, 1), Stamp.tick(5_000, 1));
    recorder.step(context, dock, "absurd", Stamp.record(9, 2), Stamp.tick(1L << 50, 1));
    recorder.step(context, dock, "from its own future", id(99), Stamp.tick(1, 1));
    assertThat(entries())
        .extracting(Entry::clock, Entry::cause)
        .containsExactly(
            tuple(5_000L, Stamp.record(9, 1)), tuple(5_000L, UNKNOWN), tuple(5_000L, UNKNOWN));
  }

  @Test
  void sendsBeyondTheLastIndexHangOnAnAside() {
    receive(dock);
    for (int send = 0; send <= Stamp.INDEX_MAX; send++) {
      recorder.send(context, "plain");
    }
    assertStamp(id(1), 1);
    assertThat(entries().get(1))
        .extracting(Entry::kind, Entry::cause, Entry::causeIndex, Entry::step)
        .containsExactly(ASIDE, id(0), OWN, 1L);
  }

  @Test
  void aSendAfterNestedStepsComesAfterThemAndKeepsItsCause() {
    receive(dock);
    context.push();
    receive(dock);
    context.pop();
    recorder.send(context, "plain");
    assertStamp(id(2), 1);
    assertThat(entries().get(2))
        .extracting(Entry::kind, Entry::previous, Entry::cause)
        .containsExactly(ASIDE, id(1), id(0));
  }

  @Test
  void anAsideIsRecordedOnlyIfItSends() {
    receive(dock);
    recorder.mark(context);
    long id = context.stampId();
    long bits = context.stampBits();
    recorder.enter(context, dock, BuiltIn.SIGNAL, 0, 0);
    receive(dock);
    recorder.enter(context, dock, BuiltIn.PERSISTED, id, bits);
    recorder.send(context, "plain");
    assertThat(entries()).extracting(Entry::kind).containsExactly(STEP, STEP, ASIDE);
    assertThat(entries().get(2))
        .extracting(Entry::message, Entry::previous, Entry::cause, Entry::step)
        .containsExactly("(persisted)", id(1), id(0), 2L);
  }

  @Test
  void aJournalsAnswerSharesTheRecordOfANamedSend() {
    afterWrite(() -> {}, new Release(7));
    recorder.send(context, "plain");
    assertStamp(id(2), 1);
    assertThat(entries().get(2))
        .extracting(Entry::kind, Entry::previous, Entry::cause)
        .containsExactly(SEND, id(1), id(0));
  }

  @Test
  void butNotTheEarlierRecordOfItsWrite() {
    afterWrite(() -> {}, "plain");
    assertThat(entries()).extracting(Entry::kind).containsExactly(STEP, ASIDE, ASIDE);
  }

  @Test
  void norAnyOnceAnotherStepHasComeBetween() {
    afterWrite(() -> receive(dock), new Release(7));
    assertThat(entries()).extracting(Entry::kind).containsExactly(STEP, ASIDE, STEP, ASIDE, SEND);
  }

  private void afterWrite(Runnable meanwhile, Object sent) {
    receive(dock);
    recorder.journal(context, Mark.WRITING, new JournalState(71, 5));
    recorder.mark(context);
    long id = context.stampId();
    long bits = context.stampBits();
    meanwhile.run();
    recorder.enter(context, dock, BuiltIn.PERSISTED, id, bits);
    recorder.send(context, sent);
  }

  @Test
  void aContinuationIsOutsideItsOwnersOrder() {
    receive(dock);
    recorder.send(context, BuiltIn.CALLBACK);
    recorder.strand(context, dock, BuiltIn.CALLBACK, context.stampId(), context.stampBits());
    recorder.join(context, "reply", Stamp.record(9, 1), Stamp.tick(1, 2));
    recorder.send(context, new Release(7));
    receive(dock);
    assertThat(entries())
        .extracting(Entry::kind, Entry::onStrand, Entry::previous, Entry::step)
        .containsExactly(
            tuple(STEP, false, NONE, 1L),
            tuple(STRAND, true, NONE, 1L),
            tuple(JOIN, true, id(1), 1L),
            tuple(SEND, true, id(2), 1L),
            tuple(STEP, false, id(0), 2L));
  }

  @Test
  void recordsALifeFromStartToDeadLetter() {
    ActorState saga = new ActorState(null, "TX-1", Saga.class, () -> "/user/TX-1");
    recorder.send(context, BuiltIn.SPAWN);
    recorder.start(context, saga, context.stampId(), context.stampBits());
    receive(saga);
    recorder.fail(context, saga, new IllegalStateException("secret"));
    recorder.stop(context, saga);
    recorder.deadLetter(context, "late", id(0), 0, () -> {});
    assertThat(entries())
        .extracting(Entry::kind, Entry::message, Entry::cause)
        .containsExactly(
            tuple(ROOT, "(spawn)", NONE),
            tuple(START, "(spawn)", id(0)),
            tuple(STEP, "String", id(0)),
            tuple(FAIL, "IllegalStateException", id(2)),
            tuple(STOP, "", id(3)),
            tuple(DEAD_LETTER, "String", id(0)));
  }

  @Test
  void aNewPlanGivesAnActorItsNewKinds() {
    ActorState saga = new ActorState(null, "TX-1", Saga.class, () -> "/user/sagas/TX-1");
    receive(saga);
    List<Kind> kinds =
        List.of(
            new Kind("Named", By.NAME, "TX-*"),
            new Kind("Other", By.NAME, "RX-*"),
            new Kind("Placed", By.PATH, "/user/sagas/*"),
            new Kind("Classed", By.CLASS, "Coordinator"));
    node.use(plan(2, kinds), false);
    receive(saga);
    node.flush();
    assertThat(entries())
        .extracting(Entry::role)
        .extracting(Role::kinds)
        .containsExactly(List.of("Saga"), List.of("Saga", "Named", "Placed", "Classed"));
    assertThat(transcript.headers()).extracting(BatchHeader::planVersion).startsWith(1, 2);
  }

  @Test
  void aFullRingShedsPlainStepsFirstAndSaysSo() {
    for (int step = 0; step < 49; step++) {
      receive(dock);
    }
    nanos.addAndGet(5_000);
    recorder.send(context, "plain");
    assertThat(context.stampId()).isEqualTo(Stamp.unknownAsOf(recorder.nodeId(), 1_000));
    assertThat(Stamp.clock(context.stampBits())).isEqualTo(1_000);
    recorder.send(context, new Release(7));

    assertThat(entries()).hasSize(49);
    assertThat(entries().get(48))
        .extracting(Entry::kind, Entry::step, Entry::previous, Entry::cause)
        .containsExactly(SEND, 49L, UNKNOWN, UNKNOWN);
    assertThat(transcript.notices())
        .containsExactly(new Notice.Loss(1_000, 1_005, Notice.Scope.STEPS, LossCause.RING_FULL));
  }

  @Test
  void losingANamedEventIsALossOfEverything() {
    receive(dock);
    for (int send = 0; send < 64; send++) {
      recorder.send(context, new Release(send));
    }
    assertThat(entries()).hasSize(64);
    assertThat(losses()).extracting(Notice.Loss::scope).containsExactly(Notice.Scope.ALL);
  }

  @Test
  void aNodeThatIsOffCountsStepsAndDeclaresTheWholeTime() {
    node.use(plan(1, List.of()), true);
    receive(dock);
    recorder.send(context, "plain");
    assertThat(recorder.forPeer(context.stampId())).isEqualTo(UNKNOWN);
    tickAndFlush();
    node.use(plan(1, List.of()), false);
    receive(dock);
    tickAndFlush();
    tickAndFlush();
    assertThat(losses())
        .extracting(Notice.Loss::from, Notice.Loss::to)
        .containsExactly(tuple(1_000L, 1_010L), tuple(1_010L, 1_020L));
    assertThat(entries()).extracting(Entry::step, Entry::previous).containsOnly(tuple(2L, UNKNOWN));
  }

  @Test
  void aPeerWithNoAgentIsALossInEveryBatchUntilItLeaves() {
    recorder.unmonitoredPeer("old:2552", true);
    tickAndFlush();
    tickAndFlush();
    recorder.unmonitoredPeer("old:2552", false);
    recorder.peerGone(8);
    tickAndFlush();
    tickAndFlush();
    assertThat(transcript.headers())
        .map(it -> Transcript.noticesOf(it).size())
        .containsExactly(2, 1, 3, 0);
    assertThat(losses()).hasSize(3);
    assertThat(losses()).extracting(Notice.Loss::scope).containsOnly(Notice.Scope.PEER);
    assertThat(transcript.notices()).contains(new Notice.Gone(8, 1_020));
  }

  @Test
  void everyPeerIsNamedAndThoseThatFindNoRoomAreNeverSeenToGo() {
    for (boolean present : List.of(true, false)) {
      for (int peer = 0; peer < 1100; peer++) {
        recorder.unmonitoredPeer("é".repeat(200) + "#" + peer, present);
      }
      tickAndFlush();
    }
    assertThat(
            transcript.notices().stream()
                .filter(Notice.Peer.class::isInstance)
                .map(Notice.Peer.class::cast)
                .distinct()
                .collect(Collectors.groupingBy(Notice.Peer::change, Collectors.counting())))
        .isEqualTo(Map.of(Change.MET, 1024L, Change.WENT, 1023L, Change.LEFT_BEHIND, 1L));
  }

  @Test
  void tiesAreSaidAtFirstAndWhenTheyChangeAndEveryFewSeconds() {
    recorder.watchesPeers();
    tickAndFlush();
    tickAndFlush();
    recorder.associated(900);
    recorder.associated(8);
    tickAndFlush();
    recorder.associated(8);
    tickAndFlush();
    recorder.start(context, new ActorState("Dock", "1", null, () -> ""), 0, 0);
    tickAndFlush();
    nanos.addAndGet(Notice.Ties.REPEAT_MICROS * 1_000);
    tickAndFlush();

    assertThat(transcript.notices())
        .containsExactly(
            new Notice.Ties(NodeRanges.NONE, NodeRanges.NONE, NodeRanges.NONE, false),
            new Notice.Associated(nodes(8, 900)),
            new Notice.Ties(nodes(8, 900), NodeRanges.NONE, NodeRanges.NONE, true),
            new Notice.Ties(nodes(8, 900), NodeRanges.NONE, NodeRanges.NONE, true));
  }

  @Test
  void tellsEachPartingOfADeployOnlyWhileItIsNews() {
    recorder.watchesPeers();
    IntStream.range(100, 300).forEach(recorder::associated);
    for (int peer = 100; peer < 300; peer++) {
      recorder.associated(peer + 200);
      recorder.parted(peer, true);
      tickAndFlush();
    }
    for (int period = 0; period < 3; period++) {
      nanos.addAndGet(Notice.Ties.REPEAT_MICROS * 1_000);
      tickAndFlush();
    }

    List<Notice> all = transcript.notices();
    assertThat(all).filteredOn(Notice.Parted.class::isInstance).hasSizeBetween(200, 3 * 200);
    assertThat(all).filteredOn(Notice.Ties.class::isInstance).hasSizeLessThan(8);
    assertThat(Transcript.noticesOf(transcript.headers().get(transcript.headers().size() - 1)))
        .containsExactly(
            new Notice.Ties(
                NodeRanges.of(IntStream.range(300, 500)),
                NodeRanges.NONE,
                NodeRanges.of(IntStream.range(100, 300)),
                false));
  }

  private static NodeRanges nodes(int... ids) {
    return NodeRanges.of(IntStream.of(ids));
  }

  @Test
  void systemsOfOneRealmNameAMemberAlike() {
    recorder.watchesPeers();
    recorder.memberUp(Homes.of(5, 0), 77);
    recorder.memberUp(Homes.of(5, 1), 77);
    recorder.memberUp(Homes.of(6, 0), 77);
    tickAndFlush();

    List<List<Long>> members =
        transcript.notices().stream()
            .filter(Notice.Cluster.class::isInstance)
            .map(notice -> ((Notice.Cluster) notice).members())
            .toList();
    assertThat(members).hasSize(3);
    assertThat(members.get(0)).hasSize(1).isEqualTo(members.get(1)).isNotEqualTo(members.get(2));
  }

  @Test
  void aJournalsStateLeavesInTheClearOnlyWhileIdsDo() {
    ActorState cart = new ActorState("Cart", "7", null, () -> "");
    Context own = new Context();
    recorder.start(own, cart, 0, 0);
    recorder.journal(own, Mark.WRITING, new JournalState(71, 5));
    tickAndFlush();
    node.use(
        new CapturePlan(2, List.of(), List.of(), List.of("Dock"), List.of(), List.of(RELEASES)),
        false);
    recorder.journal(own, Mark.WRITING, new JournalState(71, 5));
    tickAndFlush();

    assertThat(transcript.entries())
        .filteredOn(entry -> entry.message().equals("(writing)"))
        .map(entry -> entry.fields().get("state"))
        .satisfiesExactly(
            clear -> assertThat(clear).isEqualTo(71L),
            hashed -> assertThat(hashed).asString().startsWith("#"));
  }

  @Test
  void aKnownMessageAllocatesNothing() {
    MemoryNode large = new MemoryNode(1, plan(1, List.of(), RELEASES), batch -> {});
    Recorder roomy = large.recorder();
    ClassLoadingMXBean classes = ManagementFactory.getClassLoadingMXBean();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Release release = new Release(1L << 40);
    List<Long> counted = new ArrayList<>();
    for (int round = 0; round < 20 && counted.size() < 3; round++) {
      long loaded = classes.getTotalLoadedClassCount();
      long before = threads.getCurrentThreadAllocatedBytes();
      for (int message = 0; message < 10_000; message++) {
        roomy.send(context, "root");
        context.push();
        roomy.step(context, dock, "plain", context.stampId(), context.stampBits());
        roomy.send(context, release);
        context.pop();
      }
      long allocated = threads.getCurrentThreadAllocatedBytes() - before;
      // A thread that asks the compiler for a method first loads the classes in its signature.
      if (round > 0 && classes.getTotalLoadedClassCount() == loaded) {
        counted.add(allocated);
      }
      large.flush();
    }
    assertThat(counted).as("bytes for 10,000 messages").hasSize(3).allMatch(it -> it < 10_000);
  }

  public static CapturePlan plan(int version, List<Kind> kinds, Capture... captures) {
    return new CapturePlan(version, List.of(), List.of(), List.of(), kinds, List.of(captures));
  }

  private void receive(ActorState actor) {
    recorder.step(context, actor, "message", context.stampId(), context.stampBits());
  }

  private void assertStamp(long record, int index) {
    assertThat(context.stampId()).isEqualTo(record);
    assertThat(Stamp.index(context.stampBits())).isEqualTo(index);
  }

  private void tickAndFlush() {
    nanos.addAndGet(10_000);
    node.flush();
  }

  private List<Entry> entries() {
    node.flush();
    return transcript.entries();
  }

  private List<Notice.Loss> losses() {
    return transcript.notices().stream()
        .filter(Notice.Loss.class::isInstance)
        .map(Notice.Loss.class::cast)
        .toList();
  }

  private static long id(int seq) {
    return Stamp.record(3, seq);
  }
}
