package io.causeline.wire;

/** The events that a rule can name. The order is part of the wire format. */
public enum EventKind {
  SEND,
  RECEIVE,
  START,
  STOP,
  FAIL,
  DEAD_LETTER,
  /** A journal or state store has confirmed a write. See {@link Shape#standsFor}. */
  PERSIST,
  /** A step has left its message unhandled. */
  UNHANDLED;

  /**
   * Whether it can have happened before its record is written. A send or a receive that a rule
   * names is published before the message leaves, or the handler runs. An actor has stopped only
   * once its mailbox closes or a watcher is told, and that record too comes first.
   */
  public boolean mayBeOwed() {
    return this != SEND && this != RECEIVE && this != STOP;
  }
}
