package io.causeline.engine.order;

import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.report.NodeState;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the waits of one thread's strand that carry some values, however long ago. The slices list
 * them by value, and most often have none. If they have, the strand is followed back to them, since
 * the thread may have begun afresh in between. See journal/decisions/waits-in-chains.md.
 */
public final class OldWaits {
  /** A slice with more records of one key than this gives none. */
  private static final int IN_A_SLICE_MAX = 256;

  /** A strand is followed through this much time at once. An archive reads no more slices. */
  private static final int SLICES_AT_ONCE = 500;

  /** Each stretch takes two rounds of questions, for which the key's partition waits. */
  private static final int STRETCHES_MAX = 12;

  private record Sought(long latest, Set<Object> values) {}

  /** Latest first. */
  public final List<Vertex> found = new ArrayList<>();

  /** False if the strand may have more of them, in records that are lost or no longer kept. */
  public boolean whole = true;

  private final Graph graph;
  private final int node;
  private final long thread;
  private final long nodeBegan;
  private final long[] valueKeys;
  private final List<Lookup> byValue = new ArrayList<>();
  private final NavigableMap<Long, Vertex> candidates = new TreeMap<>();

  /** The time up to this has yet to be asked about by value. */
  private long unasked;

  /** The slices up to this time may have waits that they did not give. */
  private long unknownThrough;

  /** The strand has been followed to this record, which is no later than {@link #clock}. */
  private long next;

  private long clock;
  private long slicesAtOnce = SLICES_AT_ONCE;
  private int stretches;
  private @Nullable Lookup stretch;

  private OldWaits(Graph graph, Vertex later, long latest, Set<Object> values) {
    this.graph = graph;
    node = later.node();
    thread = ThreadKeys.ofThread(later);
    NodeState state = graph.roster.get(node);
    long joined = state == null ? graph.roster.firstJoin() : state.joinedAt();
    nodeBegan = joined - graph.skewSince(joined);
    valueKeys =
        values.stream().mapToLong(it -> ThreadKeys.ofValue(thread, Keys.code(it))).toArray();
    next = values.isEmpty() ? Stamp.NONE : latest;
    clock = later.clock;
    unasked = next == Stamp.NONE ? 0 : clock;
  }

  /**
   * Those up to the record {@code latest}, which {@code later} follows. It throws while it waits.
   */
  public static OldWaits upTo(Graph graph, Vertex later, long latest, Set<Object> values) {
    OldWaits waits =
        graph.resume(new Sought(latest, values), () -> new OldWaits(graph, later, latest, values));
    waits.findCandidates();
    waits.followStrand();
    return waits;
  }

  private void findCandidates() {
    while (unasked > Math.max(0, nodeBegan)) {
      long from = firstAskedWith(unasked);
      byValue.add(ask(valueKeys, from, unasked));
      unasked = from - 1;
    }
    for (Lookup lookup : byValue) {
      Reply reply = lookup.await();
      reply.records.forEach(wait -> candidates.put(wait.id, wait));
      if (reply.partial && lookup.question != null) {
        unknownThrough = Math.max(unknownThrough, lookup.question.to());
      }
    }
    byValue.clear();
  }

  private void followStrand() {
    while (next != Stamp.NONE) {
      candidates.tailMap(next, false).clear();
      if (candidates.isEmpty() && (!mayLackSome() || clock <= unknownThrough)) {
        whole &= !mayLackSome();
        return;
      }
      Vertex first = graph.peek(graph.firstInSliceOf(next));
      if (first != null) {
        passSlice(first);
      } else if (stretches < STRETCHES_MAX && canBeAskedFor(next)) {
        askAboutStretch();
      } else {
        whole = false;
        return;
      }
    }
  }

  /** If so, only a strand that began later, or that has no break, is sure to lack none. */
  private boolean mayLackSome() {
    return unknownThrough != 0
        || !Stamp.isRecord(next)
        || graph.coverage.hasLost(node, nodeBegan, clock);
  }

  /** Takes the waits from the strand's first record in a slice up to the next. */
  private void passSlice(Vertex first) {
    for (Vertex wait : candidates.tailMap(first.id, true).descendingMap().values()) {
      long itsFirst = graph.firstInSliceOf(wait.id);
      whole &= itsFirst != Stamp.NONE;
      if (itsFirst == first.id) {
        found.add(wait);
      }
    }
    whole &= first.clock > unknownThrough;
    next = first.type.beginsStrand() ? Stamp.NONE : first.previous;
    clock = first.clock;
  }

  private boolean canBeAskedFor(long record) {
    Graph.Place place = graph.placeOf(record, 0);
    return !graph.lacksAnswers() && (place == Graph.Place.HERE || place == Graph.Place.ELSEWHERE);
  }

  /** Asks where the thread goes on from slice to slice, and then about all those slices at once. */
  private void askAboutStretch() {
    long from = Math.max(firstAskedWith(clock), clock - slicesAtOnce * Slices.MICROS);
    if (stretch == null) {
      stretch = ask(new long[] {thread}, from, clock);
    }
    Reply resumed = stretch.await();
    LongArrayList records = LongArrayList.of(next);
    resumed.records.forEach(record -> records.add(record.previous));
    candidates.keySet().stream()
        .filter(wait -> graph.firstInSliceOf(wait) == Stamp.NONE)
        .forEach(wait -> records.add(wait.longValue()));
    long earliest = mayLackSome() ? 0 : candidates.firstKey();
    records.removeIf((long id) -> id < earliest || id > next || !canBeAskedFor(id));
    graph.fetch(records, Walk.TO_FIRST_IN_SLICE, 0, 0);
    boolean wasQuiet = !resumed.partial && resumed.records.size() < SLICES_AT_ONCE / 8;
    slicesAtOnce = wasQuiet ? 4 * slicesAtOnce : SLICES_AT_ONCE;
    stretch = null;
    stretches++;
    throw NotYet.INSTANCE;
  }

  /** One question goes either to the recent slices or to the archives. */
  private long firstAskedWith(long time) {
    return graph.isOld(time) ? nodeBegan : Math.max(nodeBegan, graph.moment.horizon() + 1);
  }

  private Lookup ask(long[] keys, long from, long to) {
    var question =
        new Question(
            Question.Kind.INCARNATIONS,
            Walk.BY_THREAD,
            new long[0],
            keys,
            from,
            to,
            IN_A_SLICE_MAX);
    return graph.ask(question, graph.firstReaching(from), Slices.of(to), other -> other == node);
  }
}
