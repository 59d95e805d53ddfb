package io.causeline.truth;

/** What a record of the log says. The order is part of the file format. */
public enum EventKind {
  /** An actor, or an entity's incarnation, begins. Its cause is a spawn, if any. */
  START,
  /** A step begins. */
  RECEIVE,
  SEND,
  /** A send from a thread that runs no step and no continuation. */
  ROOT,
  /** Activity in the actor's own order that is no step: a signal or a persistence callback. */
  ASIDE,
  /** A continuation begins, receiving the message that set it up. */
  STRAND,
  /** A continuation receives its future's completion, or an ask's reply. */
  JOIN,
  FAIL,
  STOP,
  DEAD_LETTER
}
