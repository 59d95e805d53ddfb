package io.causeline.agent.trace.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Visit;
import io.causeline.agent.trace.actors.Arrivals;
import io.causeline.agent.trace.core.LaneTest.Actor;
import io.causeline.agent.trace.core.LaneTest.Envelope;
import io.causeline.agent.trace.core.LaneTest.Load;
import io.causeline.agent.weave.SharedState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Uses a library's objects at random as woven code does, with standstills and without. */
class StandstillTest {
  private static final ThreadFactory DISPATCHER = work -> new Thread(work, "dispatcher");

  private static final class Dock {}

  /** A library's object, as it is once woven. */
  private static final class Operator implements SharedState.Shared {
    private @Nullable Object causelineWrites = SharedState.maker();

    @Override
    public @Nullable Object causelineWrites() {
      return causelineWrites;
    }

    @Override
    public void causelineWrites(@Nullable Object note) {
      causelineWrites = note;
    }
  }

  @Test
  void standstillsChangeNoDoubtAndNoRecord() {
    for (int seed = 0; seed < 8; seed++) {
      Run general = play(new Run(seed, false));
      Run quick = play(new Run(seed, true));
      assertThat(Arrays.mismatch(quick.output.toArray(), general.output.toArray()))
          .as("the first difference with seed %d", seed)
          .isEqualTo(-1);
      assertThat(quick.usesInStandstill).isGreaterThan(1000);
      assertThat(quick.output).contains("0 doubts", "1 doubts", "2 doubts");
    }
  }

  private static Run play(Run run) {
    ExecutorService first = Executors.newSingleThreadExecutor(DISPATCHER);
    on(first, run::play);
    for (ExecutorService thread : List.of(first, run.second)) {
      on(thread, Frames::unlist);
      thread.shutdown();
    }
    return run;
  }

  private static void on(ExecutorService thread, Runnable work) {
    assertThat(thread.submit(work)).succeedsWithin(Duration.ofMinutes(5));
  }

  private static final class Run {
    final List<String> output = new ArrayList<>();
    final ExecutorService second = Executors.newSingleThreadExecutor(DISPATCHER);
    int usesInStandstill;

    private final Random random;
    private final boolean standsStill;
    private final int ringSlots;
    private final List<Actor> actors = new ArrayList<>();
    private final List<SetUp> setUps = new ArrayList<>();
    private final Object[] states = new Object[4];
    private long micros = 5_000_000;

    Run(int seed, boolean standsStill) {
      this.standsStill = standsStill;
      random = new Random(seed);
      // The small ring fills, and records are lost.
      ringSlots = seed % 4 == 0 ? 1 << 10 : 1 << 15;
    }

    void play() {
      List<Capture> sends = List.of(new Capture(EventKind.SEND, null, "Load", List.of()));
      MemoryNode node =
          new MemoryNode(
              1,
              new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), sends),
              ringSlots,
              () -> micros * 1000,
              batch -> output.add(HexFormat.of().formatHex(batch)));
      Node.use(node.recorder());
      while (actors.size() < 3) {
        Actor actor = new Actor("actor-" + actors.size());
        Frame spawning = Frame.originate();
        TracedActor traced = new TracedActor(actor, spawning);
        Frame.leave(spawning);
        traced.identify(Dock.class);
        actor.causelineHold(traced);
        actors.add(actor);
      }
      Frames stack = Frames.current();
      for (int task = 0; task < 400; task++) {
        act(stack.top(), 3);
        stack.startAfresh();
      }
      node.recorder().close();
    }

    /** As a hook's exit may, it changes the frame that it has kept, and asks for none. */
    private void act(@Nullable Frame kept, int depthLeft) {
      for (int acts = random.nextInt(12); acts > 0; acts--) {
        micros += 10;
        switch (random.nextInt(depthLeft > 0 ? 32 : 24)) {
          case 0 -> tell();
          case 1 -> setUps.add(SetUp.callback());
          case 2 -> {
            if (kept != null && kept.isRecorded()) {
              kept.send(new Load(micros), new Envelope(""));
            }
          }
          case 3 -> {
            if (kept != null && random.nextBoolean()) {
              kept.swapTurn(0);
            }
          }
          case 24, 25 -> step(depthLeft - 1);
          case 26 -> {
            // A rule's method may run before a frame is pushed.
            Frame next = Frames.current().next();
            use(random.nextInt(states.length));
            inFrame(next.push(Frame.Mode.FRAMEWORK, Frame.Relays.NOTHING), depthLeft - 1);
          }
          case 27 -> inFrame(Continuation.begin(someSetUp()), depthLeft - 1);
          case 28, 29 -> {
            Object entered = prepare(SharedState.Signal::enter);
            act(kept, depthLeft - 1);
            prepare(() -> "");
            SharedState.Signal.exit(entered);
          }
          case 30 -> {
            Doubts asking = prepare(SharedState.Demand::enter);
            act(kept, depthLeft - 1);
            SharedState.Demand.exit(asking);
          }
          case 31 -> on(second, this::sendAndWrite);
          default -> use(random.nextInt(states.length));
        }
      }
    }

    /** The first thread's standstill holds meanwhile. */
    private void sendAndWrite() {
      if (random.nextBoolean()) {
        Frames.current().startAfresh();
      }
      if (random.nextBoolean()) {
        tell();
      }
      use(random.nextInt(states.length));
    }

    private SetUp someSetUp() {
      return setUps.isEmpty()
          ? SetUp.callback()
          : setUps.get(Math.max(0, setUps.size() - 1 - random.nextInt(3)));
    }

    private void step(int depthLeft) {
      Object entered = Arrivals.receive(actors.get(random.nextInt(actors.size())), tell());
      act(null, depthLeft);
      Lane.leaveActor(entered);
    }

    private void inFrame(Frame frame, int depthLeft) {
      act(frame, depthLeft);
      Frame.leave(frame);
    }

    private Envelope tell() {
      Envelope out = new Envelope(random.nextBoolean() ? new Load(micros) : BuiltIn.TASK.name());
      Lane.stamp(out);
      return out;
    }

    private void use(int at) {
      usesInStandstill += prepare(Standstill::holding) == null ? 0 : 1;
      int how = random.nextInt(8);
      Object state = states[at];
      // Mostly a method uses its own object.
      Object self = states[random.nextInt(4) == 0 ? random.nextInt(states.length) : at];
      Object note = self instanceof Operator own ? own.causelineWrites() : null;
      if (state == null || how == 0) {
        states[at] = random.nextInt(4) > 0 ? new Operator() : new AtomicLong();
        if (states[at] instanceof AtomicLong) {
          SharedState.made(states[at]);
        }
      } else if (!standsStill || !(self instanceof Operator)) {
        useAnybodys(how, state);
      } else if (how < 4) {
        SharedState.write(state, self, note);
      } else if (how < 7) {
        SharedState.read(state, self, note);
      } else {
        SharedState.locked(state, self, note);
      }
      noteDoubts();
    }

    private void useAnybodys(int how, Object state) {
      if (how < 4) {
        SharedState.write(state);
      } else if (how < 7) {
        SharedState.read(state);
      } else {
        SharedState.locked(state);
      }
    }

    /** It must not end the standstill. */
    private void noteDoubts() {
      Frames stack = Frames.listed();
      Frame top = stack == null ? null : stack.top();
      int count = 0;
      Visit doubt = top != null && top.hasDoubts() ? top.doubts().pending() : null;
      for (; doubt != null; doubt = doubt.next()) {
        output.add("after " + doubt.record());
        count++;
      }
      output.add(count + " doubts");
    }

    /** Calls a hook. In the general run, it first ends whatever standstill there is. */
    private <T> @Nullable T prepare(Supplier<@Nullable T> hook) {
      if (!standsStill) {
        Frames.withLane().mayChange();
      }
      return hook.get();
    }
  }
}
