package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Costs are seconds of work for a second of the stream: to read it, and to match one partition. */
class OverloadTest {
  private static final long SECOND = 1_000_000;
  private static final long TICK = 50_000;
  private static final int HELD = 36;
  private static final int ACTING = 12;

  private final Overload overload = new Overload();
  private final List<Long> skips = new ArrayList<>();
  private long now = 1_000 * SECOND;
  private long position = now;
  private long outageEndedAt;
  private boolean needed = true;
  private long worstLag;
  private int fewest = HELD;
  private int dropped;
  private long shedMicros;

  @Test
  void anOutageThatWouldTakeTooLongToWorkOffIsSkipped() {
    run(2, 0.7, 0);
    outage(60);

    run(10, 0.7, 0);

    assertThat(skips).hasSize(1);
  }

  @Test
  void anEngineThatHasJustStartedGetsTimeToWarmUpBeforeItSkips() {
    outage(60);

    run(19, 0.7, 0);
    assertThat(skips).isEmpty();

    run(2, 0.7, 0);
    assertThat(skips).hasSize(1);
  }

  @Test
  void anOutageIsCheckedLateIfThatIsSoonDone() {
    outage(110);

    run(10, 10, 0);
    run(30, 0.1, 0);

    assertThat(skips).isEmpty();
    assertThat(now - position).isLessThan(SECOND);
    assertThat(overload.capacity()).isGreaterThanOrEqualTo(HELD);
    assertThat(shedMicros).isZero();
  }

  @Test
  void aShortBurstCostsNothing() {
    run(1, 1.5, 0.05);
    run(10, 0.15, 0.005);

    assertThat(fewest).isEqualTo(HELD);
  }

  @Test
  void mildOverloadCostsOnlyCopiesAndDoesNotFlap() {
    run(60, 0.4, 0.03);
    assertThat(fewest).isEqualTo(ACTING);

    worstLag = 0;
    run(120, 0.4, 0.03);

    assertThat(overload.capacity()).isBetween(ACTING + 1, 20);
    assertThat(worstLag).isLessThan(SECOND);
    assertThat(skips).isEmpty();
  }

  @Test
  void lullsDoNotBringBackCopiesThatThereIsNoTimeFor() {
    run(60, 0.4, 0.03);
    dropped = 0;

    for (int lull = 0; lull < 60; lull++) {
      run(2, 0.3, 0.015);
      run(3, 0.6, 0.03);
    }

    assertThat(dropped).isZero();
    assertThat(overload.capacity()).isGreaterThan(ACTING);
  }

  @Test
  void heavyOverloadShedsSoonEnoughToSkipNothingAndThenRecovers() {
    run(30, 0.5, 0.1);
    assertThat(skips).isEmpty();
    assertThat(overload.capacity()).isBetween(2, 5);

    run(4, 0.05, 0.01);

    assertThat(overload.capacity()).isGreaterThanOrEqualTo(HELD);
  }

  @Test
  void ifReadingIsTooSlowItSkipsWholeEpochsInTimeAndShedsNothing() {
    run(30, 5, 0);

    assertThat(skips).isNotEmpty().allMatch(time -> time % BatchHeader.EPOCH_MICROS == 0);
    assertThat(worstLag).isLessThan(7 * SECOND);
    assertThat(shedMicros).isZero();
  }

  @Test
  void sheddingThatDoesNotHelpIsNotTriedAgain() {
    run(30, 1.3, 0);
    assertThat(skips).hasSize(1);

    fewest = HELD;
    run(60, 1.3, 0);

    assertThat(fewest).isEqualTo(ACTING);
  }

  @Test
  void itDoesNotTryToShedIfReadingLeavesTooLittleTimeForMatching() {
    run(30, 0.85, 0.07);

    assertThat(skips).isNotEmpty();
    assertThat(shedMicros).isZero();
  }

  @Test
  void gapsAreHurriedOnlyWhileItSkips() {
    run(4, 2, 0);
    assertThat(overload.hurriedUntil()).isZero();

    run(26, 2, 0);
    assertThat(overload.hurriedUntil()).isGreaterThan(position);

    long ended = now;
    run(20, 0.1, 0);
    assertThat(overload.hurriedUntil()).isLessThan(ended + 2 * SECOND);
    assertThat(overload.strained()).isFalse();
  }

  @Test
  void afterASkipItShedsOnlyIfLittleIsLacking() {
    run(10, 5, 0);

    run(30, 2, 0);
    assertThat(shedMicros).isZero();

    run(60, 0.5, 0.06);
    assertThat(overload.shedding()).isTrue();
  }

  @Test
  void aMonitorThatOthersCoverForGivesUpOnlyItsCopies() {
    needed = false;

    run(30, 5, 0);

    assertThat(skips).isEmpty();
    assertThat(shedMicros).isZero();
    assertThat(fewest).isEqualTo(ACTING);
  }

  private void outage(int seconds) {
    position -= seconds * SECOND;
    outageEndedAt = now;
  }

  private void run(int seconds, double reading, double matching) {
    for (long end = now + seconds * SECOND; now < end; now += TICK) {
      int working = Math.min(HELD, overload.capacity());
      double cost = reading + matching * working;
      long fed = Math.min(now - position, (long) (TICK / cost));
      position += fed;
      overload.idled(TICK - (long) (fed * cost));
      overload.read((long) (fed * reading));
      worstLag = Math.max(worstLag, now - position);
      fewest = Math.min(fewest, working);
      int held = Math.max(ACTING, working);
      long skipTo =
          overload.review(
              new Load(
                  now,
                  position,
                  position,
                  held,
                  needed ? ACTING : 0,
                  ACTING,
                  needed,
                  false,
                  0,
                  now - outageEndedAt));
      dropped += Math.max(0, working - overload.capacity());
      shedMicros += overload.shedding() ? TICK : 0;
      if (skipTo > 0) {
        skips.add(skipTo);
        position = skipTo;
      }
    }
  }
}
