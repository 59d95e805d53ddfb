package io.causeline.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Recovered;
import io.causeline.engine.protocol.Silences;
import io.causeline.engine.protocol.StatedErrors;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecentStatesTest {
  private static final long FIRST = 1_000;
  private static final long LAST = 2_000;
  private static final long KEPT_MICROS = 60_000_000;
  private static final int WRITES = 3;
  private static final Recovered FOREIGN = new Recovered(1, -1, 0, Slices.firstMicro(LAST));

  @Test
  void noMonitoredWriteIsTakenForAnothersWhateverWasMissedDroppedOrLent() {
    for (int seed = 0; seed < 200; seed++) {
      for (RecentStates monitor : run(new Random(seed), true)) {
        assertThat(monitor.explain(LAST, allWrites()).unmonitored().latest())
            .as("%d", seed)
            .isZero();
      }
    }
  }

  @Test
  void monitorsThatSawAllSlicesBetweenThemEachComeToKnowAll() {
    for (int seed = 0; seed < 50; seed++) {
      List<RecentStates> monitors = run(new Random(seed), false);
      for (RecentStates monitor : monitors) {
        for (RecentStates other : monitors) {
          while (monitor.borrow(other.lend(monitor.wanted()))) {
            assertThat(monitor.explain(LAST, allWrites()).unmonitored().latest()).isZero();
          }
        }
        assertThat(monitor.explain(LAST, allWrites()).forgotten()).isEmpty();
        assertThat(monitor.explain(LAST, List.of(FOREIGN)).unmonitored().latest()).isPositive();
      }
    }
  }

  @Test
  void aFingerprintThatTwoStatesShareLastsAsLongAsTheLaterOne() {
    RecentStates monitor = new RecentStates(new EngineConfig(WRITES << 10));
    for (long slice = FIRST; slice < FIRST + 6; slice++) {
      monitor.take(outline(slice, slice == FIRST + 3 ? FIRST : slice), Slices.firstMicro(FIRST));
    }
    long written = Slices.firstMicro(FIRST + 3);
    var recovered = new Recovered(1, state(FIRST, 0), written, written);

    assertThat(monitor.explain(LAST, List.of(recovered)).unmonitored().latest()).isZero();
  }

  @Test
  void aMonitorThatWasAwayGetsWhatOthersReadLate() {
    RecentStates away = new RecentStates(new EngineConfig(1 << 24));
    RecentStates other = new RecentStates(new EngineConfig(1 << 24));
    for (long slice = FIRST; slice <= LAST; slice++) {
      // The returning node's writes are in no slice that the first pass took.
      Outline taken = slice / 100 == 11 ? lackingANode(slice) : outline(slice, slice);
      other.take(taken, Slices.firstMicro(FIRST));
      if (slice == LAST) {
        away.resume();
      }
      if (slice < 1_300 || slice == LAST) {
        away.take(taken, Slices.firstMicro(FIRST));
      }
    }
    LongStream.range(1_100, 1_200).forEach(at -> other.take(outline(at, at), 0));

    assertThat(away.lend(away.wanted())).isEmpty();
    while (away.borrow(other.lend(away.wanted()))) {
      assertThat(away.explain(LAST, allWrites()).unmonitored().latest()).isZero();
    }
    assertThat(away.explain(LAST, List.of(FOREIGN)).unmonitored().latest()).isPositive();
  }

  @Test
  void oneThatOnlyPutsTimeAsideKeepsWhatLackedADeadNode() {
    RecentStates monitor = new RecentStates(new EngineConfig(1 << 24));
    monitor.resume();
    for (long slice : new long[] {FIRST, FIRST + 2, FIRST + 1}) {
      monitor.take(lackingANode(slice), Slices.firstMicro(FIRST));
    }

    assertThat(monitor.wanted()).isEmpty();
  }

  /** Three monitors, of which one at a time is away, borrow from each other now and then. */
  private static List<RecentStates> run(Random random, boolean withLittleRoom) {
    List<RecentStates> monitors =
        IntStream.range(0, 3)
            .mapToObj(unused -> 1L << (withLittleRoom ? random.nextInt(15, 23) : 24))
            .map(bytes -> new RecentStates(new EngineConfig(bytes)))
            .toList();
    int away = 0;
    for (long slice = FIRST; slice <= LAST; slice++) {
      away = random.nextInt(40) == 0 ? random.nextInt(3) : away;
      for (int at = 0; at < 3; at++) {
        if (at == away && withLittleRoom) {
          monitors.get(at).resume();
        }
        if (at != away || slice == LAST) {
          monitors.get(at).take(outline(slice, slice), Slices.firstMicro(FIRST));
        }
      }
      RecentStates one = monitors.get(random.nextInt(3));
      if (random.nextInt(60) == 0) {
        one.borrow(monitors.get(random.nextInt(3)).lend(one.wanted()));
      } else if (random.nextInt(60) == 0) {
        long late = random.nextLong(FIRST, slice + 1);
        one.take(outline(late, late), Slices.firstMicro(FIRST));
      }
    }
    return monitors;
  }

  private static List<Recovered> allWrites() {
    return LongStream.rangeClosed(FIRST, LAST)
        .mapToObj(at -> new Recovered(1, state(at, 0), Slices.firstMicro(at), Slices.lastMicro(at)))
        .toList();
  }

  private static long state(long slice, int write) {
    return (slice * WRITES + write) << Integer.SIZE;
  }

  private static Outline outline(long slice, long statesOf) {
    List<@Nullable Object> states = new ArrayList<>();
    IntStream.range(0, WRITES).forEach(write -> states.add(state(statesOf, write)));
    long time = Slices.firstMicro(slice);
    var reached =
        new Announcement(Announcement.Kind.STATES_REACHED, 0, time, time, "", "", WRITES, states);
    var extent = new Extent(slice, slice, IntList.of(), 0, 0, new long[0]);
    return new Outline(
        extent,
        0,
        Silences.NONE,
        StatedErrors.NONE,
        KEPT_MICROS,
        List.of(reached),
        new long[0],
        new long[0],
        new long[0],
        new long[0],
        List.of(),
        false);
  }

  private static Outline lackingANode(long slice) {
    var extent = new Extent(slice, slice, IntList.of(1), 0, 0, new long[0]);
    return new Outline(
        extent,
        0,
        Silences.NONE,
        StatedErrors.NONE,
        KEPT_MICROS,
        List.of(),
        new long[0],
        new long[0],
        new long[0],
        new long[0],
        List.of(),
        false);
  }

  @Test
  void aMonitorThatBorrowsBeforeTheLendersLatePassBlamesNoOtherWriter() {
    RecentStates away = new RecentStates(new EngineConfig(1 << 24));
    RecentStates other = new RecentStates(new EngineConfig(1 << 24));
    for (long slice = FIRST; slice <= LAST; slice++) {
      Outline taken = slice / 100 == 11 ? lackingANode(slice) : outline(slice, slice);
      other.take(taken, Slices.firstMicro(FIRST));
    }
    away.take(outline(LAST, LAST), Slices.firstMicro(FIRST));

    while (away.borrow(other.lend(away.wanted()))) {
      assertThat(other.takeAdditions()).isEmpty();
    }
    assertThat(away.explain(LAST, allWrites()).unmonitored().latest())
        .as("while no monitor has read those writes")
        .isEqualTo(other.explain(LAST, allWrites()).unmonitored().latest());

    for (long slice = 1100; slice < 1200; slice++) {
      other.take(outline(slice, slice), Slices.firstMicro(FIRST));
    }
    assertThat(away.explain(LAST, allWrites()).unmonitored().latest()).isPositive();
    away.addToLoan(other.takeAdditions());
    assertThat(away.explain(LAST, allWrites()).unmonitored().latest()).isZero();
    assertThat(away.explain(LAST, allWrites()).forgotten()).isEmpty();
  }
}
