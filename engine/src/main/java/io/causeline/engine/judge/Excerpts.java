package io.causeline.engine.judge;

import io.causeline.engine.chain.Chain;
import io.causeline.engine.gap.Budget;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.Follower;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Trail;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Keys;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Keeps, with an old event, the records that it will need when its slices are gone. */
final class Excerpts {
  /** Whatever later comes from the actor of one of these first effects is after the event. */
  private static final int EFFECTS_KEPT = 14;

  private static final int CAUSES_KEPT = 64;

  private final Key key;
  private final Limits limits;
  private final Ways ways;

  Excerpts(Key key, Ways ways, Limits limits) {
    this.limits = limits;
    this.key = key;
    this.ways = ways;
  }

  /** Adds what the report on an open match would need. */
  void addChainOf(Trial trial, Ruling ruling, LongLinkedOpenHashSet into) {
    Vertex trigger = key.graph().findForChain(trial.record, trial.clock);
    if (trigger != null) {
      Causes.nearest(key.graph(), trigger, 2 * Chain.EVENTS_MAX)
          .forEach(cause -> into.add(cause.id));
    }
    ways.ofSequence(trial).forEach(into::addAll);
    if (trial.check.relation.forward()
        && !trial.check.clause.negated()
        && (ruling.steps == null || ruling.steps.doubt() == null)) {
      Ways.Way way = ways.toActor(trial, ruling);
      into.addAll(way.path());
      way.steps().forEach(step -> into.add(step.id));
    }
  }

  /** Stores a cell's record, its first effects, and some more records. */
  void keep(int cell, LongLinkedOpenHashSet more, boolean isAwaited) {
    Graph graph = key.graph();
    long clock = key.row.clock(cell);
    Vertex event = graph.findForChain(key.record(cell), clock);
    if (event == null) {
      return;
    }
    List<Vertex> effects = Effects.first(graph, event, EFFECTS_KEPT);
    List<Vertex> records = new ArrayList<>(effects);
    for (long id : more) {
      Vertex record = graph.findForChain(id, clock);
      if (record != null) {
        records.add(record);
      }
    }
    Excerpt old = key.excerpt(event.id);
    if (old != null) {
      store(event, old.trail(), old.records(), records);
      return;
    }
    Predicate<Vertex> isOwn = ownActors(event);
    boolean unheard =
        isAwaited
            && effects.stream().noneMatch(seen -> seen.actor != event.actor && isOwn.test(seen));
    Budget budget = limits.following(unheard);
    boolean follows = !budget.isSpent(key.moment.frontier());
    if (follows) {
      charge(budget, effects.size(), clock);
    }
    store(event, follows ? Trail.beginningAt(clock, unheard) : Trail.NONE, records, List.of());
  }

  /** Brings an old event's trail up to the frontier. One that has begun is never refused. */
  void follow(int cell) {
    Graph graph = key.graph();
    Vertex event =
        Objects.requireNonNull(graph.findForChain(key.record(cell), key.row.clock(cell)));
    Excerpt old = Objects.requireNonNull(key.excerpt(event.id));
    Trail trail = old.trail();
    Follower.Extended extended = Follower.extend(graph, event, trail, ownActors(event));
    List<Vertex> records = new ArrayList<>(extended.records());
    if (trail.through() != event.clock) {
      charge(limits.following(trail.unheard()), records.size(), trail.through());
    } else if (extended.trail().through() != 0) {
      // A report shows the event with its causes.
      records.addAll(Causes.nearest(graph, event, CAUSES_KEPT));
    }
    store(event, extended.trail(), old.records(), records);
  }

  private void charge(Budget budget, int records, long since) {
    long now = key.moment.frontier();
    // One leap over a quiet time asks few slices, so it counts as an ordinary round.
    long micros = Math.min(now - since, 2 * (now - key.moment.agedThrough()));
    budget.spend(records * TimeUnit.MICROSECONDS.toSeconds(micros), now);
  }

  /** An event's own actors are its actor, and those whose id is one of its values. */
  private static Predicate<Vertex> ownActors(Vertex event) {
    LongSet ids = new LongOpenHashSet();
    for (Object value : event.values()) {
      if (value != null && value != Values.UNREADABLE) {
        ids.add(Keys.code(value));
      }
    }
    return record -> record.actor == event.actor || ids.contains(Keys.code(record.actorId()));
  }

  private void store(Vertex event, Trail trail, List<Vertex> kept, List<Vertex> more) {
    List<Vertex> records = new ArrayList<>(kept);
    records.addAll(more);
    key.row.notes.putExcerpt(event.id, new Excerpt(trail, records).write());
  }
}
