package io.causeline.engine.judge;

import io.causeline.engine.chain.Chain;
import io.causeline.engine.order.Causes;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.Graph;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.VertexWriter;
import io.causeline.engine.state.Notes;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/** Keeps, with an old event, the records that it will need when its slices are gone. */
final class Excerpts {
  /** Whatever later comes from the actor of one of these first effects is after the event. */
  private static final int EFFECTS_KEPT = 14;

  private final Key key;
  private final Ways ways;

  Excerpts(Key key, Ways ways) {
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
  void keep(int cell, LongLinkedOpenHashSet more) {
    Graph graph = key.graph();
    long clock = key.row.clock(cell);
    Vertex event = graph.findForChain(key.record(cell), clock);
    if (event == null) {
      return;
    }
    LongLinkedOpenHashSet ids = new LongLinkedOpenHashSet();
    Effects.first(graph, event, EFFECTS_KEPT).forEach(effect -> ids.add(effect.id));
    ids.addAll(more);
    ByteWriter records = new ByteWriter();
    VertexWriter writer = new VertexWriter();
    int count = 0;
    for (long id : ids) {
      Vertex record = graph.findForChain(id, clock);
      if (record != null && records.size() < Notes.EXCERPT_BYTES_MAX / 2) {
        writer.write(records, record);
        count++;
      }
    }
    key.row.notes.putExcerpt(event.id, new ByteWriter().varint(count).raw(records));
  }
}
