package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ExpiringMap;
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
import java.util.Deque;
import java.util.List;

/**
 * Writes that are still under way when their actor stops or restarts. No callback will run, so a
 * continuation of the step that asked for each one records it when the journal has confirmed it.
 */
public final class LateWrites {
  /** The journal is never even given some of them. Its own time-out is 10 s by default. */
  private static final Duration KEPT = Duration.ofMinutes(5);

  private record Write(Object event, OwnCarrier asked, int site) {}

  private record Left(TracedActor traced, List<Write> writes) {}

  /** By the id that each instance of an actor gives to its writes. */
  private static final ExpiringMap<Left> LEFT = new ExpiringMap<>(KEPT, System::nanoTime);

  /** The payload of a callback that waits for the earlier writes, and has none of its own. */
  private static final Object DEFERRED = new Object();

  private LateWrites() {}

  /** Notes that the running classic actor's newest callback is only deferred. */
  public static void noteDeferred() {
    TracedActor traced = Lane.runningActor();
    if (traced != null
        && ((Deque<?>) Reflect.call(traced.instance(), "pendingInvocations")).peekLast()
            instanceof Carrier callback) {
      callback.causelineCarry(callback.causelineRecord(), callback.causelineTick(), DEFERRED);
    }
  }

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
      // One with a payload is only deferred, or has its record already.
      if (((Carrier) callback).causelinePayload() == null
          && Node.recorder().watchesWrite(traced, HandlerEvents.untagged(event))) {
        writes.add(
            new Write(
                event,
                setUp(frame, traced, (Carrier) callback),
                ((CallSites.Sited) callback).causelineSite()));
      }
    }
    if (!writes.isEmpty()) {
      LEFT.put(Reflect.call(actor, "writerUuid"), new Left(traced, writes));
    }
  }

  /** A typed actor waits for its write before it stops itself, but its supervisor need not. */
  public static void leaveTyped(TracedActor traced) {
    boolean named = traced.writeBegun && HandlerEvents.isWritingNamed(traced);
    traced.writing = null;
    if (named) {
      Node.recorder()
          .loss(
              LossCause.Kind.OUTCOME_LOST,
              "an actor was stopped or restarted while it waited for its journal");
    }
    OpenWrites.end(traced);
  }

  public static boolean areAwaited() {
    return !LEFT.isEmpty();
  }

  static boolean mayYetBeConfirmed() {
    LEFT.expire();
    return areAwaited();
  }

  /** Settles a write that was left, if this message, which nobody waits for, is its outcome. */
  public static void arrive(Object message) {
    if (!areAwaited()) {
      return;
    }
    LEFT.expire();
    boolean confirms = MessageClasses.isConfirmation(message);
    if (!confirms && !MessageClasses.isFailedWrite(message)) {
      return;
    }
    Object written = Reflect.call(message, confirms ? "persistent" : "message");
    Object event = Reflect.call(written, "payload");
    LEFT.update(
        Reflect.call(written, "writerUuid"),
        left -> {
          for (int at = 0; at < left.writes.size(); at++) {
            if (left.writes.get(at).event == event) {
              Write write = left.writes.remove(at);
              if (confirms) {
                record(left.traced, write);
              }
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
    Node.recorder()
        .note(context, EventKind.PERSIST, HandlerEvents.untagged(write.event), write.site);
  }
}
