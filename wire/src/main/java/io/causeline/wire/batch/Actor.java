package io.causeline.wire.batch;

import io.causeline.wire.Values;

/** One incarnation of an actor, or a thread, as one {@link BatchWriter} knows it. */
public class Actor {
  /** For a persistent actor, a code of its journal and persistence id; otherwise 0. */
  public long identity;

  /**
   * Only for a role that {@linkplain Role#hasAncestry has one}: its entity's id, and after slashes
   * the names of any actors between the two.
   */
  public Object ancestry = Values.UNREADABLE;

  long firstSeq = -1;
  long lastSeq = -1;
  long lastStep;
  int lastRole;

  /** Makes this stand for the actor whose first record has this seq, as if it were not known. */
  public final void reset(long firstRecordSeq) {
    firstSeq = firstRecordSeq;
    lastSeq = -1;
  }
}
