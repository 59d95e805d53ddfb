package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.WorkGuard;
import io.causeline.engine.host.WorkGuard.Kind;
import io.causeline.monitor.runaway.Gauges;
import io.causeline.monitor.runaway.Lookout;
import io.causeline.monitor.sim.SimDisk;
import io.causeline.report.Gap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One slice or one key harms every monitor that takes it up. */
class DeadlyInputTest {
  private static final long HEAP = 1 << 30;

  enum Harm {
    FILLS_THE_HEAP,
    THROWS,
    /** The work is heavy but within the budgets, and the first two monitors are killed in it. */
    NONE,
    /** The same, but the work takes half of the heap before it ends. */
    ONLY_LOOKS_DEADLY
  }

  private final World world = new World(3);
  private @Nullable Kind deadlyKind;
  private @Nullable Long deadlySubject;
  private Harm harm = Harm.NONE;
  private int victims;

  @AfterEach
  void close() {
    world.ledger.close();
  }

  @ParameterizedTest(name = "a {0} that {1}")
  @CsvSource({"SLICE, FILLS_THE_HEAP", "KEY, FILLS_THE_HEAP", "SLICE, THROWS", "KEY, THROWS"})
  void itStopsCheckingOnlyTwiceAndIsThenAGap(Kind kind, Harm itsHarm) {
    begin(kind, itsHarm);
    pass(20 * SECOND);

    assertItWasGivenUp();
  }

  @ParameterizedTest
  @EnumSource(names = {"SLICE", "KEY"})
  void theOthersRememberItThoughTheyRestartAndItsVictimsLoseTheirDisks(Kind kind) {
    begin(kind, Harm.FILLS_THE_HEAP);
    for (int step = 0; step < 100 && victims < 2; step++) {
      pass(100 * MILLI);
    }
    pass(100 * MILLI);
    world.monitors.stream().filter(it -> !it.running()).forEach(it -> it.disk = new SimDisk());
    world.monitors.forEach(SimMonitor::kill);
    world.monitors.forEach(SimMonitor::start);
    pass(25 * SECOND);

    assertItWasGivenUp();
  }

  @ParameterizedTest
  @EnumSource(names = {"SLICE", "KEY"})
  void twoThatAreMerelyKilledAtTheSameWorkCostNoGap(Kind kind) {
    begin(kind, Harm.NONE);
    pass(20 * SECOND);

    assertThat(victims).isEqualTo(2);
    assertThat(world.ledger.gaps).isEmpty();
  }

  /** blame-heavy. The harmless work takes as much as the deadly, but has reserved it. */
  @Test
  void norDoTwoThatAreKilledAtWorkWhichLooksDeadly() {
    begin(Kind.SLICE, Harm.ONLY_LOOKS_DEADLY);
    pass(20 * SECOND);

    assertThat(world.ledger.gaps).isEmpty();
  }

  private void assertItWasGivenUp() {
    assertThat(victims).isEqualTo(2);
    assertThat(world.ledger.gaps.values())
        .extracting(Gap::reason)
        .anyMatch(reason -> reason.contains(WorkGuard.REASON));
    assertThat(world.ledger.checkedThrough()).isGreaterThan(world.timeline.now() - 3 * SECOND);
  }

  private void begin(Kind kind, Harm itsHarm) {
    for (SimMonitor monitor : world.monitors) {
      monitor.guard = lookout -> new Harmed(monitor, lookout);
      monitor.start();
    }
    world.addAgent();
    world.addAgent();
    world.timeline.every(
        60 * MILLI,
        () -> {
          world.workload.book();
          return true;
        });
    pass(12 * SECOND);
    deadlyKind = kind;
    harm = itsHarm;
  }

  private void pass(long micros) {
    world.timeline.runUntil(world.timeline.now() + micros);
  }

  /** Passes everything on to the real guard, and plays what the deadly work does. */
  private final class Harmed implements WorkGuard, WorkGuard.Hand {
    private final SimMonitor monitor;
    private final Lookout lookout;

    Harmed(SimMonitor monitor, Lookout lookout) {
      this.monitor = monitor;
      this.lookout = lookout;
    }

    @Override
    public void begin(Kind kind, long subject, long slice) {
      lookout.hand().begin(kind, subject, slice);
      if (kind == deadlyKind && deadlySubject == null) {
        deadlySubject = subject;
      }
      if (!Long.valueOf(subject).equals(deadlySubject)
          || !monitor.running()
          || ((harm == Harm.NONE || harm == Harm.ONLY_LOOKS_DEADLY) && victims == 2)) {
        return;
      }
      victims++;
      if (harm == Harm.THROWS) {
        end(true);
        throw new IllegalStateException("planted");
      }
      look(0);
      look(harm == Harm.NONE ? HEAP / 4 : HEAP / 2);
      monitor.kill();
    }

    private void look(long taken) {
      lookout.look(
          new Gauges(
              HEAP,
              () -> HEAP - taken,
              kind -> harm == Harm.ONLY_LOOKS_DEADLY ? HEAP / 2 : HEAP / 4,
              thread -> taken,
              thread -> taken == 0 ? 0 : 3 * SECOND));
    }

    @Override
    public void end(boolean failed) {
      lookout.hand().end(failed);
    }

    @Override
    public Hand hand() {
      return this;
    }

    @Override
    public boolean suspects(long subject) {
      return lookout.suspects(subject);
    }

    @Override
    public boolean isGivenUp(Kind kind, long subject, long fromSlice, long toSlice) {
      return lookout.isGivenUp(kind, subject, fromSlice, toSlice);
    }
  }
}
