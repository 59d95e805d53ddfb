package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.wire.EventKind;
import io.causeline.wire.LossCause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes that are still under way when their actor stops or restarts. No callback will run, so a
 * continuation of the step that asked for each one records it when the journal has confirmed it.
 */
public final class LateWrites {
  /** The journal is never even given some of them. Its own time-out is 10 s by default. */
  private static final Duration KEPT = Duration.ofMinutes(5);

  private record Write(Object event, OwnCarrier asked) {}

  private record Left(TracedActor traced, List<Write> writes, long atNanos) {}

  /** By the id that each instance of an actor gives to its writes. */
  private static final Map<Object, Left> LEFT = new ConcurrentHashMap<>();

  private LateWrites() {}

  /** Notes the writes that a rule names and that this classic actor, which is ending, waits for. */
  public static void leave(Object actor) {
    Frame frame = Frames.current().top();
    TracedActor traced = frame.traced;
    if (frame.activation() == null || traced == null) {
      return;
    }
    List<Write> writes = new ArrayList<>();
    for (Object callback : (Collection<?>) Reflect.call(actor, "pendingInvocations")) {
      Object event = Reflect.call(callback, "evt");
      if (Node.recorder().watchesWrite(traced, HandlerEvents.untagged(event))) {
        writes.add(new Write(event, setUp(frame, traced, (Carrier) callback)));
      }
    }
    if (!writes.isEmpty()) {
      long now = System.nanoTime();
      LEFT.values().removeIf(old -> now - old.atNanos > KEPT.toNanos());
      LEFT.put(Reflect.call(actor, "writerUuid"), new Left(traced, writes, now));
    }
  }

  /** A typed actor waits for its write before it stops itself, but its supervisor need not. */
  static void leaveTyped(TracedActor traced) {
    boolean named = traced.writeBegun && HandlerEvents.isWritingNamed(traced);
    traced.writing = null;
    if (named) {
      Node.recorder()
          .loss(
              LossCause.Kind.OUTCOME_LOST,
              "an actor was stopped or restarted while it waited for its journal");
    }
  }

  static boolean areAwaited() {
    return !LEFT.isEmpty();
  }

  /** Records the write if this message, which nobody waits for, confirms one that was left. */
  static void arrive(Object message) {
    if (!areAwaited() || !MessageClasses.isConfirmation(message)) {
      return;
    }
    Object event = Reflect.call(message, "persistent", "payload");
    LEFT.computeIfPresent(
        Reflect.call(message, "persistent", "writerUuid"),
        (writer, left) -> {
          for (int at = 0; at < left.writes.size(); at++) {
            if (left.writes.get(at).event == event) {
              record(left.traced, left.writes.remove(at));
              break;
            }
          }
          return left.writes.isEmpty() ? null : left;
        });
  }

  private static OwnCarrier setUp(Frame frame, TracedActor traced, Carrier step) {
    frame.open();
    Context context = frame.context;
    Recorder recorder = Node.recorder();
    context.push();
    try {
      recorder.enter(
          context, traced, BuiltIn.PERSISTED, step.causelineRecord(), step.causelineTick());
      recorder.send(context, BuiltIn.CALLBACK);
      OwnCarrier sent = new OwnCarrier();
      sent.causelineCarry(context.stampId(), context.stampBits(), null);
      return sent;
    } finally {
      context.pop();
    }
  }

  private static void record(TracedActor traced, Write write) {
    Context context = new Context();
    Node.recorder().strand(context, traced, BuiltIn.CALLBACK, write.asked.record, write.asked.tick);
    Node.recorder().note(context, EventKind.PERSIST, HandlerEvents.untagged(write.event));
  }
}
