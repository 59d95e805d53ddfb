package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Reflect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out whose end kept a message from being delivered. What is noted on the way lies in the
 * frame of that one message's transport, and ends with it.
 */
public final class Misses {
  /** A selection's latest step down a path. A wildcard's has no name. */
  private record Selected(Object parent, @Nullable String name) {}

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
        ? new Gone.Unknown()
        : null;
  }

  /** Notes that a selection asks this reference for one child, or with no name, for all. */
  public static void select(Object parent, @Nullable String name) {
    Frame frame = Frames.current().top();
    if (frame.isFrameworks()) {
      frame.via = new Selected(parent, name);
    }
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
    // The recipient has the whole path as it was written, and not the step that failed.
    if (sending.via instanceof Selected step
        && MessageClasses.kindOf(message) == MessageClasses.Kind.SELECTION
        && Gone.isEmpty(recipient)) {
      Object parent = Reflect.call(step.parent, "path");
      if (step.name == null) {
        return StoppedActors.findAll(Address.codeOf(parent), firstWildcard(message));
      }
      // If an ancestor is gone, so is the actor that was sought.
      Address failed = Address.ofChild(parent, step.name);
      Address sought = Address.of(Reflect.call(recipient, "path"));
      Gone first = StoppedActors.find(failed);
      Gone below =
          first == null || sought.key() == failed.key() ? null : StoppedActors.find(sought);
      return first == null || below == null ? first : new Gone.Both(first, below);
    }
    return Framework.isA(recipient.getClass(), "actor.DeadLetterActorRef")
        ? behindRelay(sending)
        : Gone.of(recipient);
  }

  /** The framework goes on with a new selection after each wildcard. */
  private static String firstWildcard(Object selection) {
    return Reflect.elements(Reflect.call(selection, "elements")).stream()
        .filter(step -> Framework.nameOf(step.getClass()).equals("actor.SelectChildPattern"))
        .findFirst()
        .orElseThrow()
        .toString();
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
