package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A node's tentative steps that have no outcome yet. Nobody knows which step such an actor has
 * reached, so a record of one of its continuations has no number. Its step is negative instead: the
 * distance back to the tentative record, whose outcome has the number.
 */
final class TentativeSteps {
  /** There is at most one for each thread, and one for each outcome that was lost. */
  private static final int KEPT_MAX = 1 << 13;

  private record Step(long seq, long number) {}

  private final Map<Long, Step> byFirstSeq = new LinkedHashMap<>();

  void add(Actor actor, long seq, long number) {
    if (byFirstSeq.remove(actor.firstSeq) == null && byFirstSeq.size() == KEPT_MAX) {
      byFirstSeq.remove(byFirstSeq.keySet().iterator().next());
    }
    byFirstSeq.put(actor.firstSeq, new Step(seq, number));
  }

  /** What to write as the step of a continuation's record, if its actor has begun so many. */
  long stepOnStrand(Actor actor, long seq, long begun) {
    Step open = byFirstSeq.isEmpty() ? null : byFirstSeq.get(actor.firstSeq);
    return open != null && open.number == begun ? open.seq - seq : begun;
  }

  /** Takes a record's outcome. If that was a tentative step, returns the step that is reached. */
  long settle(Actor actor, long seq, RecordKind outcome) {
    Step open = byFirstSeq.get(actor.firstSeq);
    if (open == null || open.seq != seq) {
      return 0;
    }
    byFirstSeq.remove(actor.firstSeq);
    return outcome == RecordKind.CONFIRMED ? open.number : open.number - 1;
  }

  void save(ByteWriter out) {
    out.varint(byFirstSeq.size());
    byFirstSeq.forEach((first, step) -> out.varint(first).varint(step.seq).varint(step.number));
  }

  void restore(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      byFirstSeq.put(in.varint(), new Step(in.varint(), in.varint()));
    }
  }
}
