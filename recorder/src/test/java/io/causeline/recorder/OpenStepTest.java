package io.causeline.recorder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.base.Sites;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Plays random steps on the general path, by shared and generated writers, and changing. */
class OpenStepTest {
  static class Order {
    final @Nullable Object id;

    Order(@Nullable Object id) {
      this.id = id;
    }
  }

  /** Its field hides the one that its declared class has. */
  static final class RushOrder extends Order {
    @SuppressWarnings("HidingField")
    final String id = "rush";

    RushOrder() {
      super("hidden");
    }
  }

  record Load(long id, @Nullable Order order, String dock) {}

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
    int generatedUses = 0;
    for (int seed = 0; seed < 40; seed++) {
      List<String> general = new Run(seed, 0).play();
      for (int percent : List.of(100, 80)) {
        Run run = new Run(seed, percent);
        assertThat(run.play().equals(general)).as("seed %d at %d%%", seed, percent).isTrue();
        shortCalls += run.shortSteps;
        generatedUses += run.generatedUses;
      }
    }
    assertThat(shortCalls).as("steps on the short path, of 48,000").isGreaterThan(10_000);
    assertThat(generatedUses).as("events by generated writers").isGreaterThan(10_000);
  }

  @Test
  void aWriterIsGeneratedOnceItHasBeenUsedOften() {
    try (Recorder recorder = new MemoryNode(1, Run.plan(1), batch -> {}).recorder()) {
      ActorState actor = new ActorState(null, "7", Dock.class, () -> "");
      recorder.start(new Context(), actor, Stamp.NONE, 0);
      OpenStep step = new Run(0, 100);
      List<Boolean> generated = new ArrayList<>();
      for (int use = 0; use <= EventWriter.USES_WHILE_SHARED; use++) {
        long bits = Stamp.tick(actor.clock, 1);
        assertThat(step.beginStep(recorder, actor, new Bill(use), actor.latest, bits, false))
            .isTrue();
        EventWriter writer = requireNonNull(actor.reader).receive(new Bill(0)).writer;
        generated.add(requireNonNull(writer).getClass().isHidden());
        recorder.recordWriter.generateWriters();
      }
      assertThat(generated.indexOf(true)).isEqualTo(EventWriter.USES_WHILE_SHARED);
    }
  }

  private static final class Run extends OpenStep {
    private final List<String> output = new ArrayList<>();
    private final Context context = new Context();
    private final Counter counter = new Counter();
    private final HeldRecord hold = new HeldRecord();
    private final Random random;
    private final Random paths = new Random(1);
    private final int percent;
    private final MemoryNode node;
    private final Recorder recorder;
    private long micros = 50_000_000;
    private long stampId = Stamp.UNKNOWN;
    private long stampBits;
    private boolean isShort;
    private boolean undecided;
    private final Set<EventWriter> used = new HashSet<>();
    int shortSteps;
    int generatedUses;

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
        stampBits = Stamp.tick(micros + leadOfStamp(), 3);
      }
      isShort =
          paths.nextInt(100) < percent
              && beginStep(recorder, actor, message, stampId, stampBits, undecided);
      if (isShort) {
        shortSteps++;
        noteUsed(actor, message, RecordKind.STEP);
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

    /** Some are too far ahead to be believed, and some so old that a batch must date them. */
    private int leadOfStamp() {
      return switch (random.nextInt(9)) {
        case 0 -> 900_000;
        case 1 -> -6_000_000;
        case 2, 3 -> -20_000;
        default -> 40;
      };
    }

    private void handle(ActorState actor) {
      if (undecided && !(staysShort() && confirmStep())) {
        leaveShortPath(actor);
        recorder.settleStep(context, actor, hold, true);
      }
      boolean floods = random.nextInt(1000) == 0;
      for (int sends = floods ? Stamp.INDEX_MAX + 9 : random.nextInt(4); sends > 0; sends--) {
        Object message = floods ? "plain" : message();
        EventWriter writer = staysShort() ? writerOfSend(recorder, actor, message) : null;
        int site = random.nextBoolean() ? Sites.NONE : Sites.of("Shop.java", 1 + random.nextInt(3));
        if (writer == null || !writer.send(this, actor, message, site)) {
          leaveShortPath(actor);
          context.site = site;
          recorder.send(context, message);
        } else if (!floods) {
          noteUsed(actor, message, RecordKind.SEND);
        }
        stampId = isShort ? actor.latest : context.stampId();
        stampBits = isShort ? sentBits(actor) : context.stampBits();
        output.add(stampId + " " + stampBits);
        if (!floods) {
          disturb();
        }
      }
      if (!isShort) {
        recorder.mark(context);
      }
      output.add(
          isShort
              ? stepId() + " " + stepBits(actor)
              : context.stampId() + " " + context.stampBits());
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
      } else if (draw < 40) {
        generateSome();
      }
    }

    /** As if each writer in use had been used often. */
    private void generateSome() {
      for (EventWriter writer : used) {
        if (writer instanceof EventWriter.Shared shared) {
          shared.replaceByGenerated();
        }
      }
      used.clear();
    }

    private void noteUsed(ActorState actor, Object message, RecordKind kind) {
      RoleReader role = requireNonNull(actor.reader);
      EventWriter writer =
          (kind == RecordKind.STEP ? role.receive(message) : role.send(message)).writer;
      if (writer != null) {
        used.add(writer);
        generatedUses += writer.getClass().isHidden() ? 1 : 0;
      }
    }

    private Object message() {
      return switch (random.nextInt(4)) {
        case 0 -> new Load(random.nextLong() >> 3, order(), "dock-" + random.nextInt(99));
        case 1 -> new Bill(random.nextInt());
        case 2 -> counter;
        default -> "plain";
      };
    }

    private @Nullable Order order() {
      return switch (random.nextInt(8)) {
        case 0 -> null;
        case 1 -> new RushOrder();
        case 2 -> new Order(null);
        case 3 -> new Order(Optional.of(7));
        default -> new Order("o".repeat(random.nextInt(30)));
      };
    }

    private static CapturePlan plan(int version) {
      return RecorderTest.plan(
          version,
          List.of(),
          new Capture(EventKind.SEND, "Dock", "Load", List.of("id", "order.id", "dock")),
          Capture.ofSteps(version % 3 == 0 ? "Dock" : "Yard"),
          new Capture(EventKind.SEND, "Dock", "Counter", List.of("next()")),
          new Capture(
              version % 2 == 0 ? EventKind.SEND : EventKind.RECEIVE, null, "Bill", List.of("id")));
    }
  }
}
