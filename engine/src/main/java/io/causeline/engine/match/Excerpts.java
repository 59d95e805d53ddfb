package io.causeline.engine.match;

import io.causeline.engine.chain.Chain;
import io.causeline.engine.log.Excerpt;
import io.causeline.engine.log.Fact;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.match.Ways.Way;
import io.causeline.engine.order.Answer;
import io.causeline.engine.state.Cells;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/** Makes the stored form of what an event will need when the step log no longer has it. */
final class Excerpts {
  static final int FOOTHOLDS = 14;

  private final KeyView view;
  private final Triggers triggers;
  private final Judge judge;
  private final Orders orders;
  private final Graph graph;
  private final Ways ways;
  private final Ruling ruling = new Ruling();

  /** One event often fills several slots of a key, one after another. */
  private long lastExcerptOf;

  private boolean lastExcerptNamed;
  private byte[] lastExcerpt = new byte[0];

  Excerpts(KeyView view, Triggers triggers, Judge judge, Orders orders, Ways ways) {
    this.view = view;
    this.triggers = triggers;
    this.judge = judge;
    this.orders = orders;
    this.graph = orders.graph();
    this.ways = ways;
  }

  byte[] of(int cell) {
    Slot slot = view.slot(cell);
    long record = view.record(cell);
    boolean named =
        slot.check != null
            && (slot.check.clause.negated()
                || !slot.check.clause.through().isEmpty()
                || slot.part == Slot.Part.EARLIER);
    if (slot.part != Slot.Part.TRIGGER && record == lastExcerptOf && (lastExcerptNamed || !named)) {
      return lastExcerpt;
    }
    LongLinkedOpenHashSet records = LongLinkedOpenHashSet.of(record);
    if (slot.part == Slot.Part.TRIGGER && slot.check != null) {
      List<Trial> trials = triggers.of(slot.check, cell);
      triggers.rememberCount(slot.check, cell);
      for (Trial bare : trials) {
        boolean keepsState = slot.check.earlier.isEmpty() && !view.cells.is(cell, Cells.SETTLED);
        judge.judge(bare, keepsState ? view.cells.state(cell) : 0, ruling);
        Trial trial = triggers.withValues(bare);
        if (trial != null) {
          addChainOf(trial, ruling, records);
        }
      }
    }
    lastExcerptOf = record;
    lastExcerptNamed = named;
    lastExcerpt = excerpt(record, records, named);
    return lastExcerpt;
  }

  /** Adds what the report on an open match would need. */
  private void addChainOf(Trial trial, Ruling ruling, LongLinkedOpenHashSet into) {
    orders.causes().collect(trial.record, 2 * Chain.EVENTS_MAX, into);
    long later = trial.record;
    for (int at = trial.earlier.size() - 1; at >= 0; at--) {
      if (orders.search().before(trial.earlier.get(at), later, null) == Answer.YES) {
        into.addAll(orders.search().path());
      }
      later = trial.earlier.get(at);
    }
    if (trial.check.clause.relation().forward()
        && !trial.check.clause.negated()
        && ruling.stepsKnown) {
      Way way = ways.of(trial, ruling, 0);
      into.addAll(way.path());
      into.addAll(way.steps());
    }
  }

  /**
   * Stores an event's footholds, and the records that a chain may show. Names and values lie in
   * other cache lines, so footholds go without them unless a path or a {@code through} needs them.
   */
  private byte[] excerpt(long event, LongLinkedOpenHashSet shown, boolean namesFootholds) {
    List<Fact> facts = new ArrayList<>();
    for (long foothold : orders.effects().first(event, FOOTHOLDS)) {
      Vertex vertex = namesFootholds || shown.contains(foothold) ? null : graph.vertex(foothold);
      if (vertex == null) {
        shown.add(foothold);
      } else {
        facts.add(Fact.bare(vertex));
      }
    }
    for (long record : shown) {
      Fact fact = graph.fact(record);
      if (fact != null) {
        facts.add(fact);
      }
    }
    return Excerpt.encode(facts);
  }
}
