package io.causeline.recorder.ring;

import static io.causeline.wire.RecordKind.ASIDE;
import static io.causeline.wire.RecordKind.CONFIRMED;
import static io.causeline.wire.RecordKind.SEND;
import static io.causeline.wire.RecordKind.START;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.STRAND;
import static io.causeline.wire.RecordKind.TENTATIVE;
import static io.causeline.wire.RecordKind.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.recorder.Activity;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Application;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.HeldRecord;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderTest;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.encode.Encoder;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Records that have their slot and their time before it is known what they say. */
class HoldTest {
  private static final int SLOW_MILLIS = 100;

  private record Audit(long id) {}

  private static final class Berth {}

  private static final class Yard {}

  private final AtomicLong micros = new AtomicLong(50_000);
  private final Transcript transcript = new Transcript();
  private final MemoryNode node =
      new MemoryNode(1, plan(1), 1 << 8, () -> micros.get() * 1000, transcript::add);
  private final Recorder recorder = node.recorder();
  private final Context context = new Context();
  private final ActorState actor = new ActorState(null, "a", Berth.class, () -> "");
  private final ActorState busy = new ActorState(null, "b", Berth.class, () -> "");
  private final HeldRecord hold = new HeldRecord();

  @Test
  void aQuickStepIsDecidedInTheRing() {
    holdStep();
    node.flushWholeSlices();
    settle(true);
    assertThat(kinds()).containsExactly(STEP);
  }

  @Test
  void aMessageThatIsStashedAtOnceLeavesNoStepNotEvenInAContinuationsCount() {
    holdStep();
    recorder.strand(new Context(), actor, BuiltIn.TIMER, Stamp.NONE, 0);
    settle(false);
    step();
    assertThat(entries())
        .extracting(Entry::kind, Entry::step)
        .containsExactly(tuple(ASIDE, 0L), tuple(STRAND, 0L), tuple(STEP, 1L));
    assertThat(entries().get(0).cause()).isEqualTo(Stamp.NONE);
  }

  @Test
  void thatHoldsThoughManyOtherActorsRecordInBetween() {
    var large = new MemoryNode(1, plan(1), 1 << 10, () -> micros.get() * 1000, transcript::add);
    large.recorder().holdStep(context, actor, "message", Stamp.NONE, 0, hold);
    for (int other = 0; other < 700; other++) {
      large
          .recorder()
          .start(new Context(), new ActorState(null, "other", Yard.class, () -> ""), 0, 0);
    }
    large.recorder().strand(new Context(), actor, BuiltIn.TIMER, Stamp.NONE, 0);
    large.recorder().settleStep(context, actor, hold, false);
    large.flush();
    assertThat(transcript.entries())
        .last()
        .extracting(Entry::kind, Entry::step)
        .containsExactly(STRAND, 0L);
  }

  @Test
  void slowHandlersAreShippedAsTentativeAndHoldNothingBack() {
    for (int step = 0; step < 20; step++) {
      recorder.holdStep(new Context(), actor, "message", Stamp.NONE, 0, new HeldRecord());
      pass(100);
    }
    pass(SLOW_MILLIS);
    List<BatchHeader> headers = transcript.headers();
    assertThat(micros.get() - headers.get(headers.size() - 1).watermark()).isLessThan(100_000);
    assertThat(transcript.entries()).hasSize(20).allMatch(entry -> entry.kind() == TENTATIVE);
    assertThat(losses()).isEmpty();
  }

  @Test
  void aSlowStepKeepsItsTimeAndIsConfirmedBeforeAnythingFollowsIt() {
    holdStep();
    pass(60_000);
    settle(true);
    recorder.send(context, "unnamed");
    List<Entry> entries = entries();
    assertThat(entries)
        .extracting(Entry::kind, Entry::clock, Entry::actorId)
        .containsExactly(tuple(TENTATIVE, 50_000L, "a"), tuple(CONFIRMED, micros.get(), "a"));
    assertThat(List.of(entries.get(1).cause(), context.stampId())).containsOnly(id(0));
    assertThat(Stamp.clock(context.stampBits())).isEqualTo(micros.get());
    assertThat(losses()).isEmpty();
  }

  @Test
  void nothingFollowsAStepThatIsWithdrawn() {
    step();
    holdStep();
    pass(SLOW_MILLIS);
    settle(false);
    step();
    assertThat(kinds()).containsExactly(STEP, TENTATIVE, WITHDRAWN, STEP);
    assertThat(entries().get(2).cause()).isEqualTo(id(1));
    assertThat(entries().get(3)).returns(id(0), Entry::previous).returns(2L, Entry::step);
    assertThat(losses()).isEmpty();
  }

  @Test
  void aHandlerThatHasStashedMayStillSend() {
    holdStep();
    hold.presumeHandled(actor, false);
    pass(SLOW_MILLIS);
    settle(true);
    assertThat(kinds()).containsExactly(TENTATIVE, CONFIRMED);
  }

  @Test
  void anOutcomeComesHoweverOftenThePlanHasChanged() {
    holdStep();
    pass(SLOW_MILLIS);
    for (int version = 2; version < 10; version++) {
      node.use(plan(version), false);
      pass(200);
    }
    settle(true);
    assertThat(kinds()).containsExactly(TENTATIVE, CONFIRMED);
    assertThat(transcript.headers()).last().returns(9, BatchHeader::planVersion);
    assertThat(losses()).isEmpty();
  }

  @Test
  void aHoldEndsInABurstAndItsSlotIsLeftAloneAfterwards() {
    holdStep();
    for (int step = 0; step < 1_000; step++) {
      recorder.step(new Context(), busy, "", Stamp.NONE, 0);
      node.flush();
    }
    settle(false);
    assertThat(kinds()).startsWith(TENTATIVE).endsWith(WITHDRAWN);
    assertThat(kinds()).filteredOn(STEP::equals).hasSize(1_000);
    assertThat(losses()).isEmpty();
  }

  @Test
  void anOutcomeHasRoomInARingThatUnnamedStepsHaveFilled() {
    holdStep();
    pass(SLOW_MILLIS);
    for (int step = 0; step < 1_000; step++) {
      recorder.step(new Context(), busy, "", Stamp.NONE, 0);
    }
    settle(true);
    assertThat(kinds()).endsWith(CONFIRMED);
  }

  @Test
  void anOutcomeWithNoRoomIsALossAndIsNotMadeUpAtTheExit() {
    holdStep();
    pass(SLOW_MILLIS);
    Context other = new Context();
    recorder.step(other, busy, "", Stamp.NONE, 0);
    for (int send = 0; send < 1_000; send++) {
      recorder.send(other, new Audit(send));
    }
    settle(true);
    node.flush();
    recorder.send(context, new Audit(0));
    recorder.close();
    assertThat(kinds()).noneMatch(RecordKind::isOutcome);
    assertThat(entries())
        .last()
        .returns(Stamp.UNKNOWN, Entry::previous)
        .returns(Stamp.UNKNOWN, Entry::cause);
    assertThat(losses()).anyMatch(loss -> loss.cause().text().contains("slow handler"));
  }

  @Test
  void aCleanExitWithdrawsAStashedStepAndLeavesARunningOneTentative() {
    holdStep();
    HeldRecord stashing = new HeldRecord();
    recorder.holdStep(new Context(), busy, "message", Stamp.NONE, 0, stashing);
    pass(SLOW_MILLIS);
    stashing.presumeHandled(busy, false);
    recorder.close();
    assertThat(entries())
        .filteredOn(entry -> entry.kind().isOutcome())
        .extracting(Entry::kind, Entry::cause)
        .containsExactly(tuple(WITHDRAWN, id(1)));
    assertThat(losses()).isEmpty();
  }

  @Test
  void whatASetUpHasSentGetsTheIdentityThatItShowsLater() {
    recorder.canPersist();
    ActorState pending = new ActorState(null, "p", Berth.class, () -> "");
    recorder.openStart(context, pending, Stamp.NONE, 0);
    recorder.send(context, new Audit(7));
    pending.makePersistent(5, 0);
    assertThat(recorder.closeStart(context, pending)).isTrue();
    pass(SLOW_MILLIS);
    assertThat(entries())
        .filteredOn(entry -> entry.actorId().equals("p"))
        .hasSize(2)
        .allMatch(entry -> entry.role().outlivesIncarnations());
  }

  @Test
  void aNewSenderMakesNoOutcomeForItsPredecessorsStepAndNothingNamesThat() {
    RecordWriter recordWriter = new RecordWriter();
    Segment segment = Segment.onHeap(1 << 8);
    Application application = new Application(recordWriter, segment, () -> micros.get() * 1000);
    Activity activity = context.current();
    activity.actor = actor;
    Encoder first = sender(segment, application, 1, new Transcript());
    recordWriter.record(context, activity, STEP, "message", Stamp.UNKNOWN, 0, hold);
    first.drain(new Yielding());
    micros.addAndGet(SLOW_MILLIS * 1000L);
    first.drain(new Yielding());
    assertThat(first.isDrained()).isTrue();

    Transcript later = new Transcript();
    Encoder second = sender(segment, application, 2, later);
    hold.settle(activity, actor, true);
    recordWriter.send(context, activity, actor, new Audit(1));
    second.drain(new Yielding());
    second.finishNow(true);
    assertThat(later.entries())
        .extracting(Entry::kind, Entry::cause)
        .containsExactly(
            tuple(ASIDE, Stamp.NONE), tuple(ASIDE, Stamp.UNKNOWN), tuple(SEND, Stamp.record(2, 1)));
  }

  private Encoder sender(Segment segment, Application application, int id, Transcript out) {
    MeasuredClock clock = new MeasuredClock(() -> micros.get() * 1000, 0);
    clock.sample(clock.localNanos(), clock.localNanos(), micros.get(), 0);
    Identity identity = new Identity("", 0, 1, id, 0);
    Encoder encoder = new Encoder(segment, application, identity, 0, clock, 0, 1 << 30, out::add);
    encoder.use(plan(1), KeyedHash.NONE, false);
    return encoder;
  }

  @Test
  void eachStepHasOneOutcomeWhoeverWinsTheRaceForIt() throws InterruptedException {
    List<Boolean> handled = new Random(1).ints(20_000, 0, 2).mapToObj(bit -> bit == 1).toList();
    AtomicLong drains = new AtomicLong();
    Thread handler = new Thread(() -> handleAll(handled, drains));
    handler.start();
    while (handler.isAlive()) {
      micros.addAndGet(SLOW_MILLIS * 1000L);
      node.flushWholeSlices();
      drains.incrementAndGet();
      LockSupport.parkNanos(1);
    }
    handler.join();

    List<Boolean> shipped = new ArrayList<>();
    long open = Stamp.NONE;
    for (Entry entry : entries()) {
      assertThat(entry.kind().isOutcome() ? entry.cause() : Stamp.NONE).isEqualTo(open);
      open = entry.kind() == TENTATIVE ? entry.id() : Stamp.NONE;
      if (entry.kind() != TENTATIVE) {
        shipped.add(entry.kind() == STEP || entry.kind() == CONFIRMED);
      }
    }
    assertThat(shipped).isEqualTo(handled);
    assertThat(kinds()).contains(STEP, ASIDE, CONFIRMED, WITHDRAWN);
  }

  /** Now and then it waits for the sender, so that the ring never fills. */
  private void handleAll(List<Boolean> handled, AtomicLong drains) {
    for (int step = 0; step < handled.size(); step++) {
      holdStep();
      for (long until = step % 16 == 0 ? drains.get() + 2 : 0; drains.get() < until; ) {
        LockSupport.parkNanos(1);
      }
      for (int spin = step % 97; spin > 0; spin--) {
        Thread.onSpinWait();
      }
      settle(handled.get(step));
    }
  }

  @Test
  void whatAQuickSetUpRecordsGetsItsKindInTheRing() {
    recorder.retype(setUp(Yard.class), Berth.class);
    assertThat(entries())
        .filteredOn(entry -> entry.role().nature() != Role.Nature.THREAD)
        .extracting(Entry::kind, entry -> entry.role().kinds(), entry -> entry.fields().get("id"))
        .containsExactly(tuple(START, List.of("Berth"), null), tuple(SEND, List.of("Berth"), 7L));
    assertThat(entries()).noneMatch(entry -> entry.role().provisional());
  }

  @Test
  void aSlowSetUpGivesItsKindByAnOutcomeWhateverWasPresumed() {
    for (Class<?> presumed : List.of(Berth.class, Yard.class, Object.class)) {
      int at = entries().size();
      ActorState pending = setUp(presumed);
      pass(SLOW_MILLIS);
      assertThat(transcript.entries().subList(at, at + 2))
          .allMatch(entry -> entry.role().provisional() && entry.role().kinds().contains("Berth"))
          .last()
          .returns(7L, send -> send.fields().get("id"));
      recorder.retype(pending, Berth.class);
      assertThat(entries().stream().skip(at + 2L))
          .extracting(Entry::kind, Entry::cause, entry -> entry.role().kinds())
          .containsExactly(
              tuple(CONFIRMED, id(at), List.of("Berth")),
              tuple(CONFIRMED, id(at + 1), List.of("Berth")));
    }
    assertThat(losses()).isEmpty();
  }

  @Test
  void anEntitysKindNeedsNoOutcome() {
    ActorState entity = new ActorState("Yard", "e", Object.class, () -> "");
    entity.awaitType();
    recorder.start(context, entity, Stamp.NONE, 0);
    pass(SLOW_MILLIS);
    assertThat(transcript.entries()).singleElement().matches(it -> !it.role().provisional());
    recorder.retype(entity, Berth.class);
    assertThat(kinds()).noneMatch(RecordKind::isOutcome);
  }

  @Test
  void aSlowSetUpThatThrowsKeepsItsPresumedKindAndSoDoItsContinuations() {
    ActorState pending = setUp(Yard.class);
    pass(SLOW_MILLIS);
    recorder.releaseEarly(pending);
    recorder.strand(new Context(), pending, BuiltIn.TIMER, Stamp.NONE, 0);
    pass(SLOW_MILLIS);
    assertThat(entries().stream().skip(2))
        .allMatch(entry -> entry.role().kinds().equals(List.of("Yard")))
        .extracting(Entry::kind)
        .containsExactly(CONFIRMED, CONFIRMED, STRAND);
    assertThat(losses()).isEmpty();

    recorder.retype(pending, Berth.class);
    assertThat(losses()).as("once a later set-up shows that it was wrong").hasSize(1);
  }

  @Test
  void aSetUpThatThrowsWithNoKindIsALoss() {
    for (int millis : List.of(0, SLOW_MILLIS)) {
      long began = micros.addAndGet(1);
      ActorState pending = setUp(Object.class);
      pass(millis);
      recorder.releaseEarly(pending);
      assertThat(losses()).last().matches(loss -> loss.from() <= began && loss.to() >= began);
    }
    assertThat(losses()).hasSize(2);
  }

  @Test
  void aStartIsDecidedOnceItsClassIsKnownThoughItsConstructorHangs() {
    recorder.canPersist();
    ActorState starting = new ActorState(null, "s", Yard.class, () -> "");
    starting.awaitType();
    recorder.openStart(context, starting, Stamp.NONE, 0);
    starting.ruleOutPersistence();
    recorder.retype(starting, Yard.class);
    assertThat(entries()).singleElement().matches(start -> !start.role().provisional());
  }

  @Test
  void anActorThatTurnsOutPersistentHasOneStartUnlessThatHasLeft() {
    recorder.canPersist();
    for (int millis : List.of(1_500, 2_300)) {
      ActorState starting = new ActorState(null, "after " + millis, Yard.class, () -> "");
      recorder.openStart(context, starting, Stamp.NONE, 0);
      pass(millis);
      starting.makePersistent(5, 0);
      recorder.closeStart(context, starting);
    }
    assertThat(entries())
        .filteredOn(entry -> entry.kind() == START)
        .extracting(Entry::actorId, Entry::identity)
        .containsExactly(tuple("after 1500", 5L), tuple("after 2300", 0L), tuple("after 2300", 5L));
  }

  private static CapturePlan plan(int version) {
    return RecorderTest.plan(
        version,
        List.of(),
        new Capture(EventKind.SEND, "Berth", "Audit", List.of("id")),
        new Capture(EventKind.START, "Yard", null, List.of()));
  }

  private ActorState setUp(Class<?> presumed) {
    ActorState pending = new ActorState(null, "p", presumed, () -> "");
    pending.awaitType();
    recorder.start(context, pending, Stamp.NONE, 0);
    recorder.send(context, new Audit(7));
    return pending;
  }

  private void step() {
    recorder.step(context, actor, "other", Stamp.NONE, 0);
  }

  private void holdStep() {
    recorder.holdStep(context, actor, "message", Stamp.NONE, 0, hold);
  }

  private void settle(boolean handled) {
    recorder.settleStep(context, actor, hold, handled);
  }

  private void pass(int millis) {
    for (int passed = 0; passed < millis; passed += 100) {
      node.flushWholeSlices();
      micros.addAndGet(100_000);
    }
    node.flushWholeSlices();
  }

  private List<Entry> entries() {
    node.flush();
    return transcript.entries();
  }

  private List<RecordKind> kinds() {
    return entries().stream().map(Entry::kind).toList();
  }

  private static long id(int seq) {
    return Stamp.record(1, seq);
  }

  private List<Notice.Loss> losses() {
    node.flush();
    return transcript.notices().stream()
        .filter(Notice.Loss.class::isInstance)
        .map(Notice.Loss.class::cast)
        .toList();
  }
}
