package io.causeline.wire;

import org.jspecify.annotations.Nullable;

/** What a record says. The order is part of the wire format. */
public enum RecordKind {
  /** An incarnation begins. Its cause is the spawn; an entity's has none. */
  START(EventKind.START),
  /** An actor handles a message. */
  STEP(EventKind.RECEIVE),
  /** A send that a rule names. Its cause is the record that began the step, aside or strand. */
  SEND(EventKind.SEND),
  /**
   * A thread's send. It follows the thread's earlier sends and waits, and its cause, if it has one,
   * is its own latest {@link #JOIN} or {@link #OVERRUN}.
   */
  ROOT(EventKind.SEND),
  /** Activity in the actor's own order that is no step. Its cause, if any, is its own record. */
  ASIDE(null),
  /** A continuation begins, and receives the message that set it up. */
  STRAND(EventKind.RECEIVE),
  /**
   * A continuation, a step or a thread receives a completion or an ask's reply. That send and the
   * causes of the previous record both cause what follows.
   */
  JOIN(EventKind.RECEIVE),
  FAIL(EventKind.FAIL),
  STOP(EventKind.STOP),
  DEAD_LETTER(EventKind.DEAD_LETTER),
  /** As a {@link #JOIN}, but the send only comes before it, and causes nothing that follows. */
  WAIT(EventKind.RECEIVE),
  /**
   * A continuation has run for over a second, and goes on as a new strand of its thread. The old
   * strand's send comes before it, but whether it causes what follows is unknown.
   */
  OVERRUN(EventKind.RECEIVE),
  /**
   * A {@link #STEP} whose handler still runs, and may yet stash its message. No record or stamp
   * names it before its outcome, which is {@link #CONFIRMED} or {@link #WITHDRAWN}.
   */
  TENTATIVE(EventKind.RECEIVE),
  /**
   * The outcome of a tentative step that was handled, or of a record whose role was {@linkplain
   * Role#provisional provisional}. Its cause is that record, and its role gives that record's
   * kinds. An outcome is in no order: nothing comes before it, and nothing names it.
   */
  CONFIRMED(null),
  /**
   * The outcome of a tentative step that was none. The actor's next record names the one before
   * that step.
   */
  WITHDRAWN(null);

  private static final RecordKind[] ALL = values();

  private final @Nullable EventKind event;

  RecordKind(@Nullable EventKind event) {
    this.event = event;
  }

  /** The event that rules and chains see in such a record. */
  public @Nullable EventKind event() {
    return event;
  }

  public boolean isOutcome() {
    return this == CONFIRMED || this == WITHDRAWN;
  }

  public static RecordKind of(int ordinal) {
    if (ordinal >= ALL.length) {
      throw new WireException("unknown record kind " + ordinal);
    }
    return ALL[ordinal];
  }
}
