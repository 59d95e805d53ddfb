package io.causeline.verifier;

import io.causeline.rules.Selector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events that begin, or those that end, the keys of a rule's history. */
final class HistoryEvents {
  private final List<Integer> key;
  private final Candidates candidates;

  HistoryEvents(Kinds kinds, Selector selector, List<Integer> key, int variables) {
    this.key = key;
    candidates = new Candidates(kinds, selector, variables, key);
  }

  /** Those of the trigger's key in a span of time, in order of time. */
  IntArrayList between(Trigger trigger, long fromMicros, long toMicros) {
    @Nullable Object[] keyOnly = new Object[trigger.bindings().length];
    key.forEach(variable -> keyOnly[variable] = trigger.bindings()[variable]);
    return candidates.matching(keyOnly, fromMicros, toMicros);
  }
}
