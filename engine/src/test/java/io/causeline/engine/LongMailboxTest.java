package io.causeline.engine;

import static io.causeline.engine.Freight.shipments;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.WorkGuard;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a trigger costs does not grow with the time that its message lies in a mailbox. */
class LongMailboxTest {
  private static final String IN_STEPS = "within 5 steps";
  private static final int STEPS_IN_A_SLICE = 40;

  /** They fall in one partition, which is then as busy as each is under a real load. */
  private static final long[] SHIPMENTS =
      LongStream.iterate(0, it -> it + 1)
          .filter(it -> Keys.partition("confirmed", List.of(it)) == 0)
          .limit(200)
          .toArray();

  /** A truck that confirms each release as it comes to it. */
  private static final class Yard implements WorkGuard, WorkGuard.Hand {
    final AtomicLong visits = new AtomicLong();
    final Queue<Sent> mailbox = new ArrayDeque<>();
    final String rule;
    final Scene scene;
    final Entity dock;
    final Entity truck;
    long neverConfirmed = -1;

    Yard(String window) throws RuleException {
      EngineConfig config = new EngineConfig(256 << 20);
      config.guard = this;
      rule =
          """
              rule confirmed {
                when Dock sends Release(shipment: s)
                must be followed by Truck(7) sends Confirm(shipment: s) %s
              }
              """
              .formatted(window);
      scene = new Scene(config, rule);
      scene.pass(ofSeconds(1));
      dock = scene.east.start("Dock", 1);
      truck = scene.west.start("Truck", 7).receives(dock.wakes().sends("first"));
      scene.pass(ofMillis(300));
    }

    @Override
    public Hand hand() {
      return this;
    }

    @Override
    public void begin(Kind kind, long subject, long slice) {
      visits.addAndGet(kind == Kind.KEY ? 1 : 0);
    }

    /** Other messages that take the truck so long, and then some releases. */
    void fill(int seconds, int releases) {
      for (int left = 10 * seconds * STEPS_IN_A_SLICE; left > 0; left--) {
        mailbox.add(dock.wakes().sends("older"));
      }
      scene.pass(ofMillis(400));
      for (int left = releases; left > 0; left--) {
        mailbox.add(dock.wakes().sends(new Release(SHIPMENTS[releases - left])));
        scene.pass(ofMillis(1));
      }
    }

    void work(int slices) {
      for (int step = 0; step < slices * STEPS_IN_A_SLICE && !mailbox.isEmpty(); step++) {
        Sent next = mailbox.remove();
        truck.receives(next);
        if (next.message() instanceof Release release && release.shipment() != neverConfirmed) {
          truck.sends(new Confirm(release.shipment()));
        }
        if (step % STEPS_IN_A_SLICE == STEPS_IN_A_SLICE - 1) {
          scene.pass(ofMillis(100));
        }
      }
    }

    void finish() {
      work(10_000);
      scene.pass(ofSeconds(1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8, 25})
  void aTriggerIsVisitedAFewTimes(int seconds) throws RuleException {
    var yard = new Yard(IN_STEPS);
    yard.fill(seconds, 200);
    yard.finish();

    assertThat(yard.scene.counts("confirmed").held()).isEqualTo(200);
    assertThat(yard.visits.get()).isLessThan(200 * 10);
  }

  @Test
  void aCountDoesNotListTheOlderMessages() throws RuleException {
    assertThat(bytesFetchedForAViolation(9)).isLessThan(2 * bytesFetchedForAViolation(1));
  }

  private static long bytesFetchedForAViolation(int seconds) throws RuleException {
    var yard = new Yard(IN_STEPS);
    yard.neverConfirmed = SHIPMENTS[0];
    yard.fill(seconds, 20);
    yard.finish();

    assertThat(shipments(yard.scene.reports())).containsExactly(SHIPMENTS[0]);
    assertThat(yard.scene.gaps()).isEmpty();
    return yard.scene.engine.mostFetchedBytes();
  }

  @Test
  void aMessageThatLiesThereIsNotSought() throws RuleException {
    assertFewQuestions(IN_STEPS);
  }

  /** mailbox-with-a-deadline. Only an actor whose steps are counted tells its news. */
  @Test
  void norIsOneUnderAWindowOfTime() throws RuleException {
    assertFewQuestions("within 5m");
  }

  private static void assertFewQuestions(String window) throws RuleException {
    var yard = new Yard(window);
    yard.fill(12, 200);
    yard.finish();

    assertThat(yard.scene.counts("confirmed").held()).isEqualTo(200);
    assertThat(yard.scene.engine.questions()).isLessThan(200);
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"nothing", "a stall", "a long stall", "a restart"})
  void aSleepingTriggerIsReportedAtOnceAfter(String event) throws RuleException {
    var yard = new Yard(IN_STEPS);
    yard.neverConfirmed = SHIPMENTS[3];
    yard.fill(3, 20);
    yard.work(15);
    switch (event) {
      case "a stall" -> yard.scene.pass(ofSeconds(10));
      case "a long stall" -> yard.scene.pass(ofSeconds(100));
      case "a restart" -> {
        yard.scene.checkpoint(true);
        yard.scene.restartMonitors();
      }
      default -> {}
    }
    yard.finish();

    assertThat(shipments(yard.scene.reports())).containsExactly(SHIPMENTS[3]);
    assertThat(yard.scene.counts("confirmed").held()).isEqualTo(19);
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"a restart", "an edit"})
  void norDoSleepersListTheirMailboxAfter(String event) throws RuleException {
    var yard = new Yard(IN_STEPS);
    yard.fill(20, 200);
    yard.work(100);
    if (event.equals("a restart")) {
      yard.scene.checkpoint(true);
      yard.scene.restartMonitors();
    } else {
      yard.scene.apply(yard.rule + "rule other { never Dock sends Confirm(shipment: s) }");
      yard.scene.east.takePlan();
      yard.scene.west.takePlan();
    }
    yard.finish();

    assertThat(yard.scene.counts("confirmed").held()).isEqualTo(200);
    assertThat(yard.scene.engine.questions()).isLessThan(200);
  }

  @Test
  void aMessageThatOvertakesTheMailboxWakesIt() throws RuleException {
    var yard = new Yard(IN_STEPS);
    yard.fill(20, 1);
    yard.work(10);
    yard.truck.receives(yard.dock.wakes().sends("urgent"));
    yard.work(5);

    assertThat(shipments(yard.scene.reports())).containsExactly(SHIPMENTS[0]);
  }
}
