package io.causeline.recorder;

import static io.causeline.wire.RecordKind.ASIDE;
import static io.causeline.wire.RecordKind.SEND;
import static io.causeline.wire.RecordKind.START;
import static io.causeline.wire.RecordKind.STEP;
import static io.causeline.wire.RecordKind.STRAND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.recorder.Transcript.Entry;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Notice;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Records that have their slot and their time before it is known what they say. */
class HoldTest {
  private record Audit(long id) {}

  private static final class Berth {}

  private static final class Yard {}

  private final AtomicLong micros = new AtomicLong(50_000);
  private final Transcript transcript = new Transcript();
  private final MemoryNode node =
      new MemoryNode(
          1,
          RecorderTest.plan(
              1, List.of(), new Capture(EventKind.SEND, "Berth", "Audit", List.of("id"))),
          1 << 8,
          () -> micros.get() * 1000,
          transcript::add);
  private final Recorder recorder = node.recorder();
  private final Context context = new Context();
  private final ActorState actor = new ActorState(null, "a", Berth.class, () -> "");
  private final Hold hold = new Hold();

  @Test
  void aSlowStepKeepsItsTimeAndNothingIsVouchedForMeanwhile() {
    holdStep(hold);
    pass(1_000);
    assertThat(transcript.headers()).isEmpty();
    assertThat(recorder.settleStep(actor, hold, true)).isTrue();
    assertThat(entries()).extracting(Entry::kind, Entry::clock).containsOnly(tuple(STEP, 50_000L));
  }

  @Test
  void aStashedMessageLeavesNoStepNotEvenInAContinuationsCount() {
    holdStep(hold);
    recorder.strand(new Context(), actor, BuiltIn.TIMER, Stamp.NONE, 0);
    pass(1_000);
    assertThat(recorder.settleStep(actor, hold, false)).isTrue();
    recorder.step(context, actor, "next", Stamp.NONE, 0);
    assertThat(entries())
        .extracting(Entry::kind, Entry::step)
        .containsExactly(tuple(ASIDE, 0L), tuple(STRAND, 0L), tuple(STEP, 1L));
    assertThat(entries().get(0).cause()).isEqualTo(Stamp.NONE);
  }

  @Test
  void aHandlerThatHangsHoldsTheNodeUpOnlyForAWhile() {
    holdStep(hold);
    pass(2_300);
    assertThat(transcript.entries()).extracting(Entry::clock).containsExactly(50_000L);
    assertThat(recorder.settleStep(actor, hold, false)).isFalse();
  }

  @Test
  void aPauseOfTheWholeJvmDoesNotUseUpTheWait() {
    recorder.beat();
    holdStep(hold);
    pass(4_000);
    recorder.beat();
    pass(100);
    assertThat(recorder.settleStep(actor, hold, false)).isTrue();

    holdStep(hold);
    for (int beat = 0; beat < 23; beat++) {
      recorder.beat();
      pass(100);
    }
    assertThat(recorder.settleStep(actor, hold, false)).as("a handler that hangs").isFalse();
  }

  @Test
  void oneThatHangsAfterItHasStashedLeavesNoStep() {
    holdStep(hold);
    hold.presumeHandled(false);
    pass(2_300);
    assertThat(transcript.entries()).extracting(Entry::kind).containsExactly(ASIDE);
    assertThat(recorder.settleStep(actor, hold, false)).isTrue();
  }

  @Test
  void aDoubtedStepIsWaitedForLongerAndCanStillGoEitherWay() {
    for (boolean handled : List.of(true, false)) {
      holdDoubted();
      pass(3_000);
      assertThat(hold.presumeHandled(handled)).isTrue();
      pass(200);
      assertThat(recorder.settleStep(actor, hold, handled)).isTrue();
    }
    assertThat(entries()).extracting(Entry::kind).containsExactly(STEP, ASIDE);
    assertThat(transcript.notices()).isEmpty();
  }

  @Test
  void aDoubtedStepThatOutlastsTheWaitIsALossAndNoStep() {
    holdDoubted();
    pass(3_800);
    assertThat(transcript.entries()).extracting(Entry::kind).containsExactly(ASIDE);
    assertThat(transcript.headers().get(0).notices())
        .hasOnlyElementsOfType(Notice.Loss.class)
        .hasSize(1);
    assertThat(recorder.settleStep(actor, hold, false)).isTrue();
  }

  @Test
  void aDoubtThatIsLiftedOrThatTheNodesEndSettlesLeavesTheStep() {
    holdDoubted();
    hold.doubt(requireNonNull(hold.glimpse()), false);
    pass(2_300);
    assertThat(transcript.entries()).hasSize(1);
    holdDoubted();
    recorder.close();
    assertThat(transcript.entries()).extracting(Entry::kind).containsExactly(STEP, STEP);
    assertThat(transcript.notices()).isEmpty();
  }

  @Test
  void aDoubtOfAnEarlierStepTouchesNoLaterOne() {
    holdStep(hold);
    Hold.Glimpse earlier = requireNonNull(hold.glimpse());
    recorder.settleStep(actor, hold, true);
    holdStep(hold);
    hold.doubt(earlier, true);
    pass(2_300);
    assertThat(transcript.entries()).extracting(Entry::kind).containsExactly(STEP, STEP);
  }

  @Test
  void theDelaysOfManySlowHandlersDoNotAddUp() {
    for (int step = 0; step < 20; step++) {
      holdStep(new Hold());
      pass(300);
    }
    List<BatchHeader> headers = transcript.headers();
    assertThat(micros.get() - headers.get(headers.size() - 1).watermark()).isLessThan(2_300_000);
  }

  @Test
  void aHoldGivesWayToABurstAndItsSlotIsLeftAloneAfterwards() {
    holdStep(hold);
    ActorState busy = new ActorState(null, "b", Yard.class, () -> "");
    for (int step = 0; step < 1_000; step++) {
      recorder.step(new Context(), busy, "", Stamp.NONE, 0);
      node.flush();
    }
    assertThat(recorder.settleStep(actor, hold, false)).isFalse();
    assertThat(entries()).hasSize(1_001).allMatch(entry -> entry.kind() == STEP);
    assertThat(transcript.notices()).isEmpty();
  }

  @Test
  void aBurstThatComesBeforeAnyLookIsALossAndNoStep() {
    holdDoubted();
    ActorState busy = new ActorState(null, "b", Yard.class, () -> "");
    for (int step = 0; step < 1_000; step++) {
      recorder.step(new Context(), busy, "", Stamp.NONE, 0);
      node.flush();
    }
    assertThat(recorder.settleStep(actor, hold, false)).isTrue();
    assertThat(entries()).hasSize(1_001).first().extracting(Entry::kind).isEqualTo(ASIDE);
    assertThat(transcript.notices()).hasOnlyElementsOfType(Notice.Loss.class).hasSize(1);
  }

  @Test
  void whatASetUpRecordsGetsTheKindThatItEndsWith() {
    ActorState pending = setUp(Yard.class);
    pass(400);
    recorder.retype(pending, Berth.class);
    assertThat(entries())
        .filteredOn(entry -> entry.role().nature() != Role.Nature.THREAD)
        .extracting(Entry::kind, entry -> entry.role().kind(), entry -> entry.fields().get("id"))
        .containsExactly(tuple(START, "Berth", null), tuple(SEND, "Berth", 7L));
    assertThat(transcript.notices()).isEmpty();
  }

  @Test
  void aKindThatIsStillUnknownWhenTheSenderGoesOnIsALossInThatVeryBatch() {
    setUp(Object.class);
    pass(2_300);
    assertThat(transcript.headers().get(0).notices())
        .hasOnlyElementsOfType(Notice.Loss.class)
        .hasSize(1);
  }

  @Test
  void soIsOneThatASetUpHasThrownWithout() {
    recorder.releaseEarly(setUp(Object.class));
    node.flush();
    assertThat(transcript.notices()).hasOnlyElementsOfType(Notice.Loss.class).hasSize(1);
  }

  @Test
  void aSlowSetUpIsALossOnlyIfItsPresumedKindWasWrong() {
    ActorState right = setUp(Berth.class);
    ActorState wrong = setUp(Yard.class);
    pass(2_300);
    recorder.retype(right, Berth.class);
    node.flush();
    assertThat(transcript.notices()).isEmpty();
    recorder.retype(wrong, Berth.class);
    node.flush();
    assertThat(transcript.notices()).hasOnlyElementsOfType(Notice.Loss.class).hasSize(1);
  }

  @Test
  void anActorThatTurnsOutPersistentHasOneStartUnlessThatHasLeft() {
    for (int millis : List.of(400, 2_300)) {
      ActorState starting = new ActorState(null, "after " + millis, Berth.class, () -> "");
      recorder.openStart(context, starting, Stamp.NONE, 0);
      pass(millis);
      starting.makePersistent(5);
      recorder.closeStart(context, starting);
    }
    assertThat(entries())
        .filteredOn(entry -> entry.kind() == START)
        .extracting(Entry::actorId, Entry::identity)
        .containsExactly(tuple("after 400", 5L), tuple("after 2300", 0L), tuple("after 2300", 5L));
  }

  private ActorState setUp(Class<?> presumed) {
    ActorState pending = new ActorState(null, "p", presumed, () -> "");
    pending.awaitType();
    recorder.start(context, pending, Stamp.NONE, 0);
    recorder.send(context, new Audit(7));
    return pending;
  }

  private void holdDoubted() {
    recorder.holdStep(context, actor, "message", Stamp.NONE, 0, hold, true);
  }

  /** A step whose handler has been looked at, and is not expected to stash. */
  private void holdStep(Hold with) {
    recorder.holdStep(context, actor, "message", Stamp.NONE, 0, with, true);
    with.doubt(requireNonNull(with.glimpse()), false);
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
}
