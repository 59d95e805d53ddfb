package io.causeline.engine.log;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;

/**
 * A record's place in the graph of events. Searches refill a few of these instead of allocating.
 */
public final class Vertex {
  public long id;
  public long clock;
  public RecordKind kind = RecordKind.STEP;
  public boolean onStrand;

  /** Equal for all records of one actor, in every incarnation, and for its continuations. */
  public long actor;

  public long step;
  public long cause;
  public int causeIndex;
  public long previous;
  public long next;

  /** The receives of what was sent at or after this record form a list. */
  public long firstChild;

  public long nextSibling;
  public int role;

  /** 0 if the record has no message. */
  public int shape;

  /** Whether this came from an excerpt, whose lists of receives are not those of the step log. */
  public boolean kept;

  public boolean receivesMessage() {
    return Stamp.isRecord(cause) && causeIndex != Stamp.OWN;
  }

  public void set(Vertex other) {
    id = other.id;
    clock = other.clock;
    kind = other.kind;
    onStrand = other.onStrand;
    actor = other.actor;
    step = other.step;
    cause = other.cause;
    causeIndex = other.causeIndex;
    previous = other.previous;
    next = other.next;
    firstChild = other.firstChild;
    nextSibling = other.nextSibling;
    role = other.role;
    shape = other.shape;
    kept = other.kept;
  }

  /** Whether this is a read of a future's result or a stream's element, within a step or strand. */
  public boolean readsResult() {
    return kind == RecordKind.JOIN || kind == RecordKind.WAIT;
  }

  /** False for a record that later sends name only because it was the latest. */
  public boolean causesWhatFollows() {
    return kind != RecordKind.SEND && kind != RecordKind.ROOT && kind != RecordKind.WAIT;
  }
}
