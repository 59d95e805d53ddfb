package io.causeline.recorder.shipper.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.Activity;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Application;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.HeldRecord;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.encode.Encoder;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SavedSegment;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.recorder.shipper.spool.Spool;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KilledSegmentTest {
  private static final int RECORDS = 1 << 10;
  private static final CapturePlan PLAN =
      new CapturePlan(1, List.of("id"), List.of(), List.of(), List.of(), List.of());

  private long nanos = 1_000_000_000_000L;
  private final Segment segment =
      new SavedSegment(
          Segment.onHeap(RECORDS),
          new SavedNode(ByteBuffer.allocate(SavedNode.bytes(RECORDS)), RECORDS));
  private final RecordWriter recordWriter = new RecordWriter();
  private final Application application = new Application(recordWriter, segment, () -> nanos);
  private final Encoder encoder =
      new Encoder(
          segment, application, new Identity("a", 1, 1, 1, 0), 0, clock(0), 0, 1 << 30, any -> {});
  private final Context context = new Context();
  private final List<String> stepped = new ArrayList<>();

  KilledSegmentTest() {
    encoder.use(PLAN, KeyedHash.NONE, false);
  }

  @Test
  void shipsEveryRecordOnceWhereverTheSenderWasKilled() {
    for (int seed = 0; seed < 200; seed++) {
      new KilledSegmentTest().killAtRandom(new Random(seed));
    }
  }

  private void killAtRandom(Random random) {
    pass(100);
    for (int round = random.nextInt(30); round > 0; round--) {
      steps(random.nextInt(20));
      pass(20 + random.nextInt(60));
    }
    if (random.nextBoolean()) {
      claim(random.nextInt(9));
    }
    steps(random.nextInt(20));
    nanos += random.nextInt(60_000) * 1_000_000L;
    if (random.nextBoolean()) {
      // Its first successor is killed too.
      shipped(0);
    }

    Transcript all = shipped(0);
    assertThat(stepsIn(all)).isEqualTo(stepped);
    assertThat(losses(all)).isNotEmpty().allMatch(loss -> loss.scope() == Notice.Scope.OWED_EVENTS);
    assertThat(last(all).lastSliceCovered()).isGreaterThanOrEqualTo(Slices.of(nanos / 1000 + 1));
  }

  @Test
  void whatIsHashedIsWipedFromTheRingAndStillShippedOnceAfterAKill() {
    for (int seed = 0; seed < 100; seed++) {
      new KilledSegmentTest().hashAndKill(new Random(seed));
    }
  }

  private void hashAndKill(Random random) {
    var key = new KeyedHash(new byte[16]);
    List<String> card = List.of("card");
    encoder.use(new CapturePlan(2, card, card, List.of(), List.of(), List.of()), key, false);
    pass(100);
    List<Object> hashes = new ArrayList<>();
    for (int round = 1 + random.nextInt(8); round > 0; round--) {
      pass(100);
      assertThat(secretsInRing()).isZero();
      // The largest rounds are more than may wait to be wiped.
      for (int left = 1 + random.nextInt(RECORDS / 4); left > 0; left--) {
        String number = "@".repeat(6 + 9 * random.nextInt(2)) + hashes.size();
        hashes.add(key.of(number));
        context.current().actor = new ActorState("Dock", "1", null, () -> "");
        recordWriter.record(context, context.current(), RecordKind.STEP, new Pay(number), 0, 0);
      }
      assertThat(secretsInRing()).isPositive();
      pass(random.nextInt(2) * 10L);
    }

    assertThat(shipped(0, key).entries())
        .filteredOn(entry -> entry.kind() == RecordKind.STEP)
        .map(entry -> entry.fields().get("card"))
        .containsExactlyElementsOf(hashes);
  }

  private record Pay(String card) {}

  private long secretsInRing() {
    return IntStream.range(Segment.RING, (int) (SegmentFile.segmentBytes(RECORDS) / Long.BYTES))
        .filter(word -> Long.toHexString(segment.memory.get(word)).contains("404040404040"))
        .count();
  }

  @Test
  void declaresWhatTheApplicationHadDroppedSinceTheLastBatch() {
    pass(100);
    recordWriter.losses.dropped(true);
    assertThat(losses(shipped(0))).anyMatch(loss -> loss.cause().equals(LossCause.RING_FULL));
  }

  @Test
  void aStepWhoseHandlerStillRanStaysTentative() {
    pass(100);
    context.current().actor = new ActorState("Dock", "1", null, () -> "");
    recordWriter.record(
        context, context.current(), RecordKind.STEP, "tick", 0, 0, new HeldRecord());
    assertThat(shipped(0).entries()).map(it -> it.kind()).containsExactly(RecordKind.TENTATIVE);
  }

  @Test
  void aContinuationThatWasShippedInTimeHasNoNumberOfATentativeStep() {
    continueDuringSlowStep();
    pass(200);
    assertContinuationNamesTheTentativeStep();
  }

  @Test
  void aContinuationLeftInTheRingHasNoNumberOfATentativeStep() {
    continueDuringSlowStep();
    assertContinuationNamesTheTentativeStep();
  }

  private void continueDuringSlowStep() {
    pass(100);
    ActorState dock = new ActorState("Dock", "1", null, () -> "");
    beginHeldStep(context, dock);
    pass(200);
    pass(200);
    Context other = new Context();
    recordWriter.record(
        other, Recorder.enterStrand(other, dock), RecordKind.STRAND, BuiltIn.TIMER, 0, 0);
  }

  /** A negative step is the distance back to the tentative record. */
  private void assertContinuationNamesTheTentativeStep() {
    assertThat(shipped(0).entries())
        .map(entry -> entry.kind() + " " + entry.step())
        .containsExactly("TENTATIVE 1", "STRAND -1");
  }

  @Test
  void shipsTheRecordsThatTheKilledSenderWouldHave() {
    for (int seed = 0; seed < 400; seed++) {
      KilledSegmentTest killed = new KilledSegmentTest();
      killed.holdAndSettleAtRandom(new Random(seed));
      KilledSegmentTest spared = new KilledSegmentTest();
      spared.holdAndSettleAtRandom(new Random(seed));
      spared.encoder.stopWaitingForHolds();
      spared.pass(200);
      assertThat(killed.shipped(0).entries())
          .as("seed " + seed)
          .isEqualTo(spared.shipped(0).entries());
    }
  }

  /** Three actors begin steps, handle or stash their messages, and run continuations. */
  private void holdAndSettleAtRandom(Random random) {
    pass(100);
    Context[] threads = {new Context(), new Context(), new Context()};
    List<ActorState> docks =
        Stream.of("1", "a", "b").map(id -> new ActorState("Dock", id, null, () -> "")).toList();
    Map<Integer, HeldRecord> held = new HashMap<>();
    for (int round = random.nextInt(60); round > 0; round--) {
      int which = random.nextInt(threads.length);
      Context thread = threads[which];
      ActorState dock = docks.get(which);
      int choice = random.nextInt(8);
      if (choice < 2) {
        pass(30 + random.nextInt(90));
      } else if (choice < 5) {
        Context other = new Context();
        Activity strand = Recorder.enterStrand(other, dock);
        recordWriter.record(other, strand, RecordKind.STRAND, BuiltIn.TIMER, 0, 0);
      } else if (held.containsKey(which)) {
        boolean handled = random.nextBoolean();
        dock.step -= handled ? 0 : 1;
        held.remove(which).settle(thread.current(), dock, handled);
      } else {
        held.put(which, beginHeldStep(thread, dock));
      }
    }
  }

  private HeldRecord beginHeldStep(Context thread, ActorState actor) {
    HeldRecord hold = new HeldRecord();
    thread.current().actor = actor;
    recordWriter.record(thread, thread.current(), RecordKind.STEP, "tick", 0, 0, hold);
    actor.step++;
    return hold;
  }

  @Test
  void vouchesForNothingIfTheSendersTablesWereTooLargeToSave() {
    for (int actor = 0; actor < 4000; actor++) {
      ActorState dock = new ActorState("Dock", "1", null, () -> "");
      beginHeldStep(context, dock).settle(context.current(), dock, false);
      pass(1);
    }
    assertLeavesTheRestOut();
  }

  @Test
  void statesTheErrorOfAClockThatWasFrozen() {
    pass(100);
    steps(1);
    assertThat(shipped(3_000_000).headers()).allMatch(it -> it.clockErrorMicros() >= 3_000_000);
  }

  @Test
  void vouchesForNothingIfTheRingHasBeenWrittenOver() {
    pass(100);
    for (int round = 0; round < 11; round++) {
      steps(100);
      pass(1);
    }
    assertLeavesTheRestOut();
  }

  @Test
  void vouchesForNothingIfTwoHalfWrittenSlotsHaveOverflow() {
    pass(100);
    claim(2);
    steps(1);
    claim(1);
    assertLeavesTheRestOut();
  }

  @Test
  void vouchesForNothingIfTheApplicationRanOnUnrecorded() {
    pass(100);
    application.unassign();
    steps(1);
    assertLeavesTheRestOut();
  }

  @Test
  void vouchesForNothingIfTheSenderWasKilledWithALossInHand() {
    pass(100);
    recordWriter.losses.dropped(true);
    assertThat(new Losses(segment.memory).take(0, clock(0)::now)).hasSize(1);
    assertLeavesTheRestOut();
  }

  @Test
  void anEarlierTimeSwitchedOffCostsNothing() {
    encoder.use(PLAN, KeyedHash.NONE, true);
    steps(1);
    stepped.clear();
    encoder.use(PLAN, KeyedHash.NONE, false);
    pass(100);
    steps(3);
    assertThat(stepsIn(shipped(0))).isEqualTo(stepped);
  }

  private void assertLeavesTheRestOut() {
    nanos += 1_000_000_000;
    assertThat(last(shipped(0)).watermark()).isEqualTo(encoder.watermark());
  }

  private Transcript shipped(long frozenMicros) {
    return shipped(frozenMicros, KeyedHash.NONE);
  }

  private Transcript shipped(long frozenMicros, KeyedHash key) {
    Spool spool = new Spool(RecorderConfig.SPOOL_BYTES_MIN);
    MeasuredClock measured = clock(frozenMicros);
    new KilledSegment(segment, key).shipInto(spool::add, measured, measured.now());
    Transcript transcript = new Transcript();
    for (long number = 0; number < spool.next(); number++) {
      transcript.add(spool.get(number));
    }
    return transcript;
  }

  private MeasuredClock clock(long aheadMicros) {
    MeasuredClock clock = new MeasuredClock(() -> nanos, 0);
    clock.sample(nanos, nanos, nanos / 1000 + aheadMicros, 0);
    return clock;
  }

  private void pass(long millis) {
    nanos += millis * 1_000_000;
    encoder.drain(new Yielding());
  }

  /** The ids are of many lengths, so that most records have some overflow. */
  private void steps(int count) {
    for (int step = 0; step < count; step++) {
      String id = stepped.size() + "x".repeat(stepped.size() * 7 % 60);
      stepped.add(id);
      context.current().actor = new ActorState("Dock", id, null, () -> "");
      recordWriter.record(context, context.current(), RecordKind.STEP, "tick", 0, 0);
    }
  }

  /** Does what a thread does that is killed in the middle of a record. */
  private void claim(int overflow) {
    segment.memory.set(Ring.TAIL, Ring.after(segment.memory.get(Ring.TAIL), overflow));
  }

  private static List<String> stepsIn(Transcript all) {
    return all.entries().stream()
        .filter(entry -> entry.kind() == RecordKind.STEP)
        .map(Transcript.Entry::actorId)
        .toList();
  }

  private static List<Notice.Loss> losses(Transcript all) {
    return all.notices().stream()
        .filter(Notice.Loss.class::isInstance)
        .map(Notice.Loss.class::cast)
        .toList();
  }

  private static BatchHeader last(Transcript all) {
    return all.headers().get(all.headers().size() - 1);
  }
}
