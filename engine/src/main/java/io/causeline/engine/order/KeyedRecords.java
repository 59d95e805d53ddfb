package io.causeline.engine.order;

import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Fetches the records of a stretch of time that have one of their {@link Vertex#keys}. */
final class KeyedRecords {
  /** Over hours a slice's share would be one record, and a name can be found free twice at once. */
  private static final int SHARE_MIN = 4;

  private record Asked(long from, long to, Lookup lookup, Long2ObjectMap<List<Vertex>> byKey) {
    List<Vertex> of(long key) {
      Reply reply = lookup.await();
      if (byKey.isEmpty()) {
        for (Vertex record : reply.records.stream().sorted(Vertex.BY_CLOCK).toList()) {
          record
              .keys()
              .forEach(
                  (long own) ->
                      byKey.computeIfAbsent(own, unused -> new ArrayList<>()).add(record));
        }
      }
      return byKey.getOrDefault(key, List.of());
    }
  }

  private final Graph graph;
  private final Long2ObjectMap<List<Asked>> byKey = new Long2ObjectOpenHashMap<>(0);

  private final int recordsMax;

  KeyedRecords(Graph graph) {
    this(graph, 0);
  }

  /**
   * A slice that has more than its share of so many records for a key gives none. 0 is no limit.
   */
  KeyedRecords(Graph graph, int recordsMax) {
    this.recordsMax = recordsMax;
    this.graph = graph;
  }

  /** Asks at once about all these keys. Returns whether everything about them is here. */
  boolean want(LongStream keys, long from, long to) {
    long[] wanted = keys.toArray();
    LongSet lacking = new LongLinkedOpenHashSet(0);
    for (long key : wanted) {
      if (asked(key, from, to) == null) {
        lacking.add(key);
      }
    }
    if (!lacking.isEmpty()) {
      long[] unasked = lacking.toLongArray();
      long slices = Math.max(1, Slices.of(to - Math.max(from, graph.roster.firstJoin())));
      int limit =
          recordsMax == 0 ? 0 : (int) Math.max(SHARE_MIN, (recordsMax + slices - 1) / slices);
      var question =
          new Question(Question.Kind.INCARNATIONS, Walk.OWN, new long[0], unasked, from, to, limit);
      Lookup lookup = graph.ask(question, graph.firstReaching(from), Slices.of(to));
      Asked asked = new Asked(from, to, lookup, new Long2ObjectOpenHashMap<>(0));
      for (long key : unasked) {
        byKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(asked);
      }
    }
    for (long key : wanted) {
      if (!isHere(key, from, to)) {
        return false;
      }
    }
    return true;
  }

  boolean isHere(long key, long from, long to) {
    Asked asked = asked(key, from, to);
    return asked != null && asked.lookup.done;
  }

  /** Whether some may be missing. It throws while it waits. */
  boolean isPartial(long key, long from, long to) {
    return ask(key, from, to).lookup.await().partial;
  }

  /**
   * By clock. A slice also gives some from outside the time that was asked for, but those need not
   * be all. It throws while it waits.
   */
  List<Vertex> around(long key, long from, long to) {
    return ask(key, from, to).of(key);
  }

  private Asked ask(long key, long from, long to) {
    Asked known = asked(key, from, to);
    if (known != null) {
      return known;
    }
    want(LongStream.of(key), from, to);
    return Objects.requireNonNull(asked(key, from, to));
  }

  private @Nullable Asked asked(long key, long from, long to) {
    for (Asked asked : byKey.getOrDefault(key, List.of())) {
      if (asked.from <= from && asked.to >= to && !fallsShort(asked.lookup, from)) {
        return asked;
      }
    }
    return null;
  }

  /** What the archives lack says nothing of recent slices, whose owners may have it all. */
  private boolean fallsShort(Lookup lookup, long from) {
    return lookup.ofArchives && lookup.done && lookup.reply.partial && !graph.isOld(from);
  }
}
