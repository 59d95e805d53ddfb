package io.causeline.recorder.shipper.encode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Application;
import io.causeline.recorder.Context;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Notice;
import io.causeline.wire.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EncoderTest {
  private final AtomicLong micros = new AtomicLong(50_000);
  private final Transcript transcript = new Transcript();
  private final MemoryNode node = new MemoryNode(1, plan(1), 1 << 10, this::nanos, transcript::add);

  @Test
  void aSliceEndsAfterItsLastRecordAndLeavesLaterOnesForTheNext() {
    stepAt(60_000);
    node.recorder().step(new Context(), actor("ahead"), "", Stamp.record(2, 0), 150_000L << 12);
    stepAt(99_999);
    stepAt(100_000);
    node.flushWholeSlices();
    stepAt(310_000);
    node.flushWholeSlices();

    assertThat(transcript.headers())
        .extracting(BatchHeader::watermark, BatchHeader::records)
        .containsExactly(tuple(99_999L, 3), tuple(199_999L, 1), tuple(299_999L, 0));
  }

  @Test
  void aJumpOfTheClockIsOwnedUpToForAllTheTimeThatItSkips() {
    stepAt(60_000);
    node.setClockAhead(1_500_000);
    node.flushWholeSlices();

    assertThat(transcript.headers())
        .hasSize(15)
        .allMatch(header -> header.clockErrorMicros() >= 1_500_000);
  }

  @Test
  void aStampThatPushesTheClockAheadCountsAsItsError() {
    receiveAt(60_000, 460_000);
    micros.set(100_000);
    node.flushWholeSlices();
    micros.set(700_000);
    node.flushWholeSlices();

    assertThat(transcript.headers().get(0).records()).isZero();
    assertThat(transcript.headers())
        .filteredOn(header -> header.records() > 0)
        .singleElement()
        .matches(header -> header.clockErrorMicros() >= 400_000);
    assertThat(transcript.headers()).last().matches(header -> header.clockErrorMicros() < 1_000);
  }

  @Test
  void aSmallerPushIsOwnedUpToWhenALargerOneIsOver() {
    receiveAt(60_000, 460_000);
    node.flush();
    receiveAt(100_000, 300_000);
    node.flush();

    assertThat(transcript.headers())
        .filteredOn(header -> header.records() > 0)
        .hasSize(2)
        .allMatch(header -> header.clockErrorMicros() >= 200_000);
  }

  @Test
  void aStampFromFurtherAheadThanAUsableClockCanBeLeavesTheClockAlone() {
    receiveAt(60_000, 660_000);
    node.flush();

    assertThat(transcript.entries())
        .extracting(Entry::clock, Entry::cause)
        .containsExactly(tuple(60_000L, Stamp.UNKNOWN));
    assertThat(transcript.headers()).allMatch(header -> header.clockErrorMicros() < 1_000);
  }

  @Test
  void oneBatchSpansTheRestOfALongPause() {
    stepAt(3_600_050_000L);
    micros.addAndGet(100_000);
    node.flushWholeSlices();
    assertThat(transcript.headers().subList(19, 22))
        .extracting(BatchHeader::watermark, BatchHeader::records)
        .containsExactly(tuple(1_999_999L, 0), tuple(3_599_999_999L, 0), tuple(3_600_099_999L, 1));
  }

  @Test
  void slicesFromBeforeANewPlanDoNotClaimIt() {
    micros.set(250_000);
    node.use(plan(2), false);
    micros.set(400_000);
    node.flushWholeSlices();
    assertThat(transcript.headers()).map(BatchHeader::planVersion).containsExactly(1, 1, 1, 2);
  }

  @Test
  void moreActorsThanTheSenderRemembersKeepTheirIdsStepsAndOrder() {
    List<ActorState> actors = IntStream.range(0, 500).mapToObj(id -> actor("a" + id)).toList();
    for (int round = 0; round < 3; round++) {
      actors.forEach(actor -> node.recorder().step(new Context(), actor, "", 0, 0));
      node.flush();
    }
    List<Entry> entries = transcript.entries();
    for (int seq = 500; seq < 1500; seq++) {
      assertThat(entries.get(seq))
          .extracting(Entry::actorId, Entry::step, Entry::previous)
          .containsExactly("a" + seq % 500, 1L + seq / 500, Stamp.record(1, seq - 500));
    }
  }

  /** Across two processes an assignment takes time, and the application may be paused. */
  @Test
  void nothingIsVouchedForUntilTheApplicationHasTakenUpItsAssignment() {
    RecordWriter recordWriter = new RecordWriter();
    Segment segment = Segment.onHeap(64);
    Application application = new Application(recordWriter, segment, this::nanos);
    Deque<RecordingOrder> onTheWay = new ArrayDeque<>();
    MeasuredClock clock = new MeasuredClock(this::nanos, 0);
    clock.sample(nanos(), nanos(), micros.get(), 0);
    List<BatchHeader> headers = new ArrayList<>();
    Encoder encoder =
        new Encoder(
            segment,
            new Queued(onTheWay),
            new Identity("n", 1, 1, 1, 0),
            0,
            clock,
            nanos(),
            1 << 20,
            batch -> headers.add(BatchHeader.read(batch)));
    Runnable nextSlice =
        () -> {
          micros.addAndGet(100_000);
          encoder.drain(new Yielding());
        };

    encoder.use(plan(1), KeyedHash.NONE, false);
    nextSlice.run();
    recordWriter.losses.missed();
    assertThat(headers).isEmpty();
    application.follow(onTheWay.remove());
    encoder.drain(new Yielding());
    assertThat(((Notice.Loss) headers.get(0).notices().get(0)).to()).isEqualTo(150_000);

    encoder.use(plan(2), KeyedHash.NONE, false);
    nextSlice.run();
    nextSlice.run();
    application.follow(onTheWay.remove());
    IntStream.range(0, 3).forEach(unused -> nextSlice.run());
    assertThat(headers).map(BatchHeader::planVersion).containsExactly(1, 1, 1, 1, 1, 2);
  }

  private record Queued(Deque<RecordingOrder> queue) implements RecordingOrder.Follower {
    @Override
    public void follow(RecordingOrder assignment) {
      queue.add(RecordingOrder.decode(assignment.encode()));
    }

    @Override
    public void unassign() {}

    @Override
    public void stop() {}
  }

  private long nanos() {
    return micros.get() * 1000;
  }

  private void stepAt(long time) {
    micros.set(time);
    node.recorder().step(new Context(), actor("a"), "", 0, 0);
  }

  private void receiveAt(long time, long sentAt) {
    micros.set(time);
    node.recorder().step(new Context(), actor("a"), "", Stamp.record(2, 0), Stamp.tick(sentAt, 0));
  }

  private static ActorState actor(String name) {
    return new ActorState(null, name, null, () -> "");
  }

  private static CapturePlan plan(int version) {
    return new CapturePlan(version, List.of("id"), List.of(), List.of(), List.of(), List.of());
  }
}
