package io.causeline.engine.order;

import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What follows a record, as far as it has been asked. Records do not point forward, so each must be
 * put to every later slice. A slice follows the links inside itself, so a round is needed only
 * where a path leaves its slice.
 */
final class Cone {
  private static final int FIRST_LIMIT = 24;
  private static final int LIMIT_MAX = 4096;
  private static final int FEW_RECORDS = 64;

  final Reached reached = new Reached(1);

  /** Some slice could not tell, so there may be more than has been reached. */
  boolean partial;

  /** How many times a slice has been asked about a record. */
  long work;

  private final Graph graph;
  private final Walk walk;

  private final long until;
  private final long lastSlice;
  private final Predicate<Vertex> admits;
  private final List<Reached.Visit> open = new ArrayList<>();

  /** The visits whose first slice may be earlier than was known when they were added. */
  private final List<Reached.Visit> unplaced = new ArrayList<>();

  private @Nullable Lookup lookup;
  private int askedCount;
  private long askedThrough;
  private long span;
  private int widening = 2;
  private int limit = FIRST_LIMIT;

  /**
   * {@code span} is how many slices the first round asks. Later ones ask more if they find little.
   */
  Cone(Graph graph, Vertex first, Walk walk, long until, long span, Predicate<Vertex> admits) {
    this.graph = graph;

    this.walk = walk;
    this.until = until;
    this.span = span;
    this.admits = admits;
    lastSlice = Math.min(graph.moment.lastSlice(), Slices.of(until));

    add(first, null);
  }

  /** For a cone that will most likely be asked to its end, so that it takes fewer rounds. */
  Cone widenedFast() {
    widening = 8;
    return this;
  }

  void add(Vertex record, Reached.@Nullable Visit from) {
    add(record, from, false);
  }

  /** Only this cone's own answers have been followed through their slice on its terms. */
  private void add(Vertex record, Reached.@Nullable Visit from, boolean answered) {
    graph.noteReached();
    Reached.Visit visit = reached.add(record, from);
    long firstSlice = graph.firstKnownToReach(record.clock);
    visit.askedThrough = answered && record.followedIn == firstSlice ? firstSlice : firstSlice - 1;
    if (graph.hidesEarlier(firstSlice)) {
      visit.askedThrough = firstSlice - 1;
      unplaced.add(visit);
    }
    open.add(visit);
  }

  /** Takes in what has been answered. Returns false if an answer is still awaited. */
  boolean absorb() {
    if (lookup != null && lookup.done) {
      for (Reached.Visit asked : open.subList(0, askedCount)) {
        asked.askedThrough = Math.max(asked.askedThrough, askedThrough);
      }

      graph.spend((long) Graph.WORK_PER_RECORD * lookup.reply.records.size());
      partial |= lookup.reply.partial;
      boolean foundLittle = lookup.reply.records.size() < limit;
      span = foundLittle ? Math.min(widening * span, Integer.MAX_VALUE) : Math.max(1, span / 2);
      limit = foundLittle ? limit : Math.min(2 * limit, LIMIT_MAX);
      addLinked(lookup.reply.records);
      lookup = null;
    }
    return lookup == null;
  }

  private void addLinked(List<Vertex> records) {
    List<Vertex> left = new ArrayList<>(records);
    left.sort(Vertex.BY_CLOCK);
    // Records with equal clocks can come before those that lead to them.
    while (left.removeIf(this::addIfLinked) && !left.isEmpty()) {
      work += left.size();
    }
  }

  private boolean addIfLinked(Vertex record) {
    if (record.clock > until
        || reached.of(record.id) != null
        || (walk == Walk.CAUSES && record.type.precedesStart())) {
      return true;
    }
    Reached.Visit from = walk.followsCause(record.causeIndex) ? reached.of(record.cause) : null;
    if (from == null && walk.followsPrevious(record.causeIndex, record.onStrand, record.type)) {
      from = reached.of(record.previous);
    }
    if (from != null && admits.test(record)) {
      add(record, from, true);
    }
    return from != null;
  }

  /** Every record that follows, and has an earlier clock than this, has been reached. */
  long front() {
    if (lookup == null) {
      open.removeIf(visit -> visit.askedThrough >= lastSlice);
    }
    graph.spend(open.size() / 8);
    long front = Long.MAX_VALUE;
    for (Reached.Visit visit : open) {
      front =
          Math.min(front, Math.max(visit.record.clock, Slices.firstMicro(visit.askedThrough + 1)));
    }
    return front;
  }

  /** Asks the next slices. Call it only if there is a {@link #front}. */
  void ask() {
    if (lookup != null) {
      return;
    }
    for (Reached.Visit visit : unplaced) {
      visit.askedThrough = graph.firstReaching(visit.record.clock) - 1;
    }
    unplaced.clear();
    // An archive skips the slices in which a few records have no follower at no cost.
    boolean skips = open.size() <= FEW_RECORDS && graph.isOld(front());
    long last = skips ? lastSlice : Math.min(lastSlice, Slices.of(front()) + span - 1);
    long first = last;
    long from = Long.MAX_VALUE;
    LongArrayList subjects = new LongArrayList();
    for (Reached.Visit visit : open) {
      if (visit.askedThrough < last) {
        subjects.add(visit.record.id);
        subjects.add(visit.askedThrough);
        first = Math.min(first, visit.askedThrough + 1);
        from = Math.min(from, visit.record.clock);
      }
    }
    var question =
        new Question(
            Question.Kind.FUTURE, walk, new long[0], subjects.toLongArray(), from, until, limit);
    lookup = graph.ask(question, first, last);
    askedCount = open.size();
    askedThrough = last;
    long asked = subjects.size() * (long) Objects.requireNonNull(lookup.question).slices().length;
    work += asked / 16;
    graph.spend(asked / 4);
  }

  /** Grows until {@code enough} says so or nothing more follows. It throws while it waits. */
  void growUntil(BooleanSupplier enough) {
    while (true) {
      if (!absorb()) {
        throw NotYet.INSTANCE;
      }
      if (enough.getAsBoolean() || front() == Long.MAX_VALUE) {
        return;
      }
      ask();
    }
  }
}
