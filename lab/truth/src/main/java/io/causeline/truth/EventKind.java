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
  /** A lane reads the result of a future that it made itself, which causes what follows. */
  JOIN,
  FAIL,
  STOP,
  /** A listener's step may have it as its cause. */
  DEAD_LETTER,
  /** A thread's strand begins: it is new, or takes a pool's task or an HTTP request. */
  THREAD,
  /**
   * A lane reads a result that orders what follows but does not cause it, as a cached one does. If
   * its cause is a stop, it finds that actor gone.
   */
  WAIT
}
