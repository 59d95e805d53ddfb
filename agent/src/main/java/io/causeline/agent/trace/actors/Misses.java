package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.wire.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out whose end kept a message from being delivered. What is noted on the way lies in the
 * frame of that one message's transport, and ends with it.
 */
public final class Misses {
  private static final StackWalker CALLERS = StackWalker.getInstance();

  /** The relays that learn from listings and death notices whom they can pass a message to. */
  private static final List<String> WITH_RECIPIENTS =
      List.of("actor.typed.internal.routing.", "actor.typed.internal.pubsub.", "cluster.pubsub.");

  private Misses() {}

  /**
   * Null unless what this relay lacks may follow from the end of an actor that is not its child.
   */
  static @Nullable Gone formerRecipientsOf(@Nullable TracedActor relay) {
    return relay != null
            && !relay.recorded
            && Framework.startsWithAny(Framework.nameOf(relay.frameworkClass), WITH_RECIPIENTS)
        ? new Gone.Unknown(Stamp.UNKNOWN)
        : null;
  }

  /** Notes the pool or message adapter to which the frame takes its message, and returns it. */
  public static Frame pass(Frame transport, Object relay) {
    transport.via = relay;
    return transport;
  }

  /**
   * The actor that a message has found gone, if that is why it is lost.
   *
   * @param sending the frame that hands the message to dead letters
   */
  static @Nullable Gone of(Frame sending, Object message, Object recipient) {
    if (Gone.isEmpty(recipient)) {
      Object path = Reflect.call(recipient, "path");
      if (sending.via instanceof Selection.Step step
          && MessageClasses.kindOf(message) == MessageClasses.Kind.SELECTION) {
        return Gone.both(
            step.missed(message, path), ifFromPeer(step.selection().inEarlierSystems()));
      } else if ((Integer) Reflect.call(path, "uid") == 0) {
        return Gone.both(
            Gone.of(recipient), ifFromPeer(WholePath.of(path).inEarlierSystems(false)));
      }
    }
    return Framework.isA(recipient.getClass(), "actor.DeadLetterActorRef")
        ? behindRelay(sending)
        : Gone.of(recipient);
  }

  /** A peer writes to a host and a port, whichever system has them. Local code asks this one. */
  private static @Nullable Gone ifFromPeer(@Nullable Gone inEarlierSystems) {
    return inEarlierSystems != null && CALLERS.walk(calls -> calls.anyMatch(Misses::isOfRemoting))
        ? inEarlierSystems
        : null;
  }

  private static boolean isOfRemoting(StackWalker.StackFrame call) {
    return call.getClassName().endsWith(".remote.artery.MessageDispatcher");
  }

  /** A relay that has nobody left to pass a message to names no recipient. */
  private static @Nullable Gone behindRelay(Frame sending) {
    if (sending.via instanceof ActorHolder pool
        && pool.causelineHeld() instanceof TracedActor traced) {
      return new Gone.Children(Ending.children(traced));
    } else if (sending.via instanceof Carrier adapter) {
      return Gone.of(adapter);
    }
    TracedActor relay = sending.traced;
    return relay != null && relay.role == TracedActor.Role.BACKOFF
        ? new Gone.Children(Ending.lastChild(relay))
        : null;
  }
}
