package io.causeline.verifier;

import io.causeline.rules.Selector;
import io.causeline.verifier.KeyIndex.Slice;
import io.causeline.verifier.Matcher.Match;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All events that fit a selector, indexed by the variables that are known when it is asked. */
final class Candidates {
  final Matcher matcher;
  private final int[] key;
  private final KeyIndex index;

  Candidates(Kinds kinds, Selector selector, int variables, Collection<Integer> known) {
    matcher = new Matcher(kinds, selector);
    key = selector.alwaysBound().stream().filter(known::contains).mapToInt(v -> v).toArray();
    Run run = kinds.run();
    index = new KeyIndex(run, Ranges.map(run.size, (from, to) -> scan(from, to, variables)));
  }

  /** Those in a span of time, both ends included, that may agree with the bindings. */
  Slice between(@Nullable Object[] bindings, long fromMicros, long toMicros) {
    return index.slice(hash(bindings), fromMicros, toMicros);
  }

  int event(int position) {
    return index.event(position);
  }

  /** Those in a span of time that certainly match, in order of time. */
  IntArrayList matching(@Nullable Object[] bindings, long from, long to) {
    var events = new IntArrayList();
    Slice slice = between(bindings, from, to);
    for (int i = slice.from(); i < slice.to(); i++) {
      if (matcher.test(event(i), bindings) == Answer.YES) {
        events.add(event(i));
      }
    }
    return events;
  }

  private LongArrayList scan(int from, int to, int variables) {
    var entries = new LongArrayList();
    @Nullable Object[] unbound = new Object[variables];
    for (int event = from; event < to; event++) {
      if (matcher.mayMatch(event)) {
        int first = entries.size();
        for (Match match : matcher.matches(event, unbound)) {
          long entry = KeyIndex.entry(hash(match.bindings()), event);
          if (entries.size() == first || !entries.subList(first, entries.size()).contains(entry)) {
            entries.add(entry);
          }
        }
      }
    }
    return entries;
  }

  private long hash(@Nullable Object[] bindings) {
    long hash = 0;
    for (int variable : key) {
      hash = KeyIndex.hash(hash, Objects.requireNonNull(bindings[variable]));
    }
    return hash;
  }
}
