package io.causeline.wire;

/**
 * One incarnation of an actor, or a thread, as one {@link BatchWriter} knows it. Only the writer's
 * thread touches these fields, so a recorder may extend this with state for application threads.
 */
public class Actor {
  /** For a persistent actor, a code of its journal and persistence id; otherwise 0. */
  public long identity;

  long firstSeq = -1;
  long lastSeq = -1;
  long lastStep;
  int lastRole;

  /** Forgets what one writer knew, before another takes over. */
  protected final void forgetWriter() {
    firstSeq = -1;
    lastSeq = -1;
  }
}
