package io.causeline.truth;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event with everything that the log implies about it.
 *
 * @param lane the incarnation or continuation in whose order it lies, numbered on its node
 * @param actor for a continuation, the actor that set it up; null for roots and dead letters
 * @param step the step that the actor had reached in this incarnation
 * @param cause the send that it receives, or for an aside the receive that it resumes; {@link
 *     EventIds#NONE} if there is none or no log holds it
 * @param message what was sent or received
 * @param values one value for each of the message's fields; for a thread, its {@link Surroundings}
 */
public record TruthEvent(
    long id,
    EventKind kind,
    NodeLog node,
    long micros,
    int lane,
    @Nullable Incarnation actor,
    long step,
    long cause,
    @Nullable MessageType message,
    List<Object> values) {

  /** One life of an actor, on the event's node. */
  public record Incarnation(int lane, ActorKind kind, Object id) {}

  /** True if its cause is the stop of an actor that it finds gone. */
  public boolean findsGone() {
    return kind == EventKind.WAIT && cause != EventIds.NONE && message == null;
  }

  /** True if the event lies in a continuation's order rather than its actor's. */
  public boolean continuation() {
    return lane != TruthLog.NO_LANE && (actor == null || actor.lane != lane);
  }
}
