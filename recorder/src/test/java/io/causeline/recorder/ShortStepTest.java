package io.causeline.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.ring.Hold;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Plays random steps on the general path, on the short one, and changing between them. */
class ShortStepTest {
  record Order(String id) {}

  record Load(long id, Order order) {}

  record Bill(int id) {}

  /** Its value tells how often it was read. */
  static final class Counter {
    private int reads;

    int next() {
      return ++reads;
    }
  }

  private static final class Dock {}

  @Test
  void bothPathsGiveTheSameBatchesAndStamps() {
    int shortCalls = 0;
    for (int seed = 0; seed < 40; seed++) {
      List<String> general = new Run(seed, 0).play();
      for (int percent : List.of(100, 80)) {
        Run run = new Run(seed, percent);
        assertThat(run.play().equals(general)).as("seed %d at %d%%", seed, percent).isTrue();
        shortCalls += run.shortSteps;
      }
    }
    assertThat(shortCalls).as("steps on the short path, of 48,000").isGreaterThan(10_000);
  }

  private static final class Run extends ShortStep {
    private final List<String> output = new ArrayList<>();
    private final Context context = new Context();
    private final Counter counter = new Counter();
    private final Hold hold = new Hold();
    private final Random random;
    private final Random paths = new Random(1);
    private final int percent;
    private final MemoryNode node;
    private final Recorder recorder;
    private long micros = 5_000_000;
    private long stampId = Stamp.UNKNOWN;
    private long stampBits;
    private boolean isShort;
    private boolean undecided;
    int shortSteps;

    Run(int seed, int percent) {
      this.percent = percent;
      random = new Random(seed);
      node =
          new MemoryNode(
              1,
              plan(1),
              1 << 6,
              () -> micros * 1000,
              b -> output.add(HexFormat.of().formatHex(b)));
      recorder = node.recorder();
    }

    @Override
    public boolean isOrdinary(Object message) {
      return true;
    }

    List<String> play() {
      List<ActorState> actors = new ArrayList<>();
      for (String id : List.of("7", "dock-12345", "a-dock-whose-name-fills-many-words")) {
        ActorState actor = new ActorState(null, id, Dock.class, () -> "");
        actor.makePersistent(actors.size() % 2, 0);
        recorder.start(new Context(), actor, Stamp.NONE, 0);
        actors.add(actor);
      }
      for (int step = 0; step < 600; step++) {
        step(actors.get(random.nextInt(actors.size())));
      }
      recorder.close();
      return output;
    }

    private void step(ActorState actor) {
      Object message = message();
      undecided = random.nextBoolean();
      if (random.nextInt(100) == 0) {
        // As if its last record were from before the node registered anew.
        actor.generation--;
      }
      if (random.nextInt(4) == 0) {
        stampId = random.nextInt(5) == 0 ? Stamp.NONE : Stamp.record(2, random.nextInt(99));
        stampBits = Stamp.tick(micros + (random.nextInt(9) == 0 ? 900_000 : 40), 3);
      }
      isShort =
          paths.nextInt(100) < percent
              && beginStep(recorder, actor, message, stampId, stampBits, undecided);
      if (isShort) {
        shortSteps++;
      } else {
        context.push();
        if (undecided) {
          recorder.holdStep(context, actor, message, stampId, stampBits, hold);
        } else {
          recorder.step(context, actor, message, stampId, stampBits);
        }
      }
      disturb();
      if (undecided && random.nextInt(8) == 0) {
        leaveShortPath(actor);
        recorder.settleStep(context, actor, hold, false);
      } else {
        handle(actor);
      }
      if (!isShort) {
        context.pop();
      }
    }

    private void handle(ActorState actor) {
      if (undecided && !(staysShort() && confirmStep())) {
        leaveShortPath(actor);
        recorder.settleStep(context, actor, hold, true);
      }
      boolean floods = random.nextInt(1000) == 0;
      for (int sends = floods ? Stamp.INDEX_MAX + 9 : random.nextInt(4); sends > 0; sends--) {
        Object message = floods ? "plain" : message();
        Object way = staysShort() ? wayToSend(actor, message) : null;
        int site = random.nextBoolean() ? Sites.NONE : Sites.of("Shop.java", 1 + random.nextInt(3));
        if (way == null || !send(recorder, actor, message, way, site)) {
          leaveShortPath(actor);
          context.site = site;
          recorder.send(context, message);
        }
        stampId = isShort ? sentId() : context.stampId();
        stampBits = isShort ? sentBits() : context.stampBits();
        output.add(stampId + " " + stampBits);
        if (!floods) {
          disturb();
        }
      }
      if (!isShort) {
        recorder.mark(context);
      }
      output.add(
          isShort ? stepId() + " " + stepBits() : context.stampId() + " " + context.stampBits());
    }

    private boolean staysShort() {
      return isShort && paths.nextInt(100) < percent;
    }

    private void leaveShortPath(ActorState actor) {
      if (isShort) {
        handOver(context, actor, hold);
        isShort = false;
      }
    }

    /** The sender comes so seldom that the ring is full at times. */
    private void disturb() {
      micros += random.nextInt(30);
      int draw = random.nextInt(300);
      if (draw < 4) {
        micros += 150_000;
        node.flushWholeSlices();
      } else if (draw < 6) {
        node.use(plan(random.nextInt(9)), random.nextInt(6) == 0);
      }
    }

    private Object message() {
      return switch (random.nextInt(4)) {
        case 0 -> new Load(random.nextLong() >> 3, new Order("o".repeat(random.nextInt(30))));
        case 1 -> new Bill(random.nextInt());
        case 2 -> counter;
        default -> "plain";
      };
    }

    private static CapturePlan plan(int version) {
      return RecorderTest.plan(
          version,
          List.of(),
          new Capture(EventKind.SEND, "Dock", "Load", List.of("id", "order.id")),
          new Capture(EventKind.SEND, "Dock", "Counter", List.of("next()")),
          new Capture(
              version % 2 == 0 ? EventKind.SEND : EventKind.RECEIVE, null, "Bill", List.of("id")));
    }
  }
}
