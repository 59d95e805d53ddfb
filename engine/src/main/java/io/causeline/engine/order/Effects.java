package io.causeline.engine.order;

import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Predicate;

/** Follows what a record set off: its receives, what their steps sent, and so on, nearest first. */
public final class Effects {
  private final Graph graph;
  private final LongArrayList reached = new LongArrayList();
  private final IntArrayList parents = new IntArrayList();
  private final Vertex record = new Vertex();
  private final Vertex effect = new Vertex();
  private boolean cutShort;

  public Effects(Graph graph) {
    this.graph = graph;
  }

  /**
   * A record and its first effects. These are its footholds: whatever later comes from one of their
   * actors is after it, however long ago it was.
   */
  public LongArrayList first(long id, int limit) {
    walk(id, limit, 0, unused -> false);
    return reached;
  }

  /**
   * The path to the nearest effect that is a goal; empty if none is among the first few. A step's
   * persistence callback is sought among {@code lookAhead} later records of its actor. With 0,
   * neither that nor a receive that came after its send's excerpt is sought.
   */
  public LongArrayList pathTo(long id, int limit, int lookAhead, Predicate<Vertex> goal) {
    LongArrayList path = new LongArrayList();
    for (int at = walk(id, limit, lookAhead, goal); at >= 0; at = parents.getInt(at)) {
      path.add(reached.getLong(at));
    }
    LongArrays.reverse(path.elements(), 0, path.size());
    return path;
  }

  /** After a walk that found no goal: whether it stopped at its limit. */
  public boolean wasCutShort() {
    return cutShort;
  }

  private int walk(long id, int limit, int lookAhead, Predicate<Vertex> goal) {
    reached.clear();
    parents.clear();
    add(id, -1);
    for (int at = 0; at < reached.size() && graph.load(reached.getLong(at), record); at++) {
      if (goal.test(record)) {
        return at;
      }
      for (long child = record.firstChild;
          reached.size() < limit && graph.loadChild(record, child, effect);
          child = effect.nextSibling) {
        add(child, at);
      }
      if (reached.size() < limit
          && graph.load(record.next, effect)
          && (effect.causeIndex == Stamp.OWN || effect.onStrand || effect.readsResult())) {
        add(effect.id, at);
      }
      if (lookAhead > 0 && reached.size() < limit) {
        addCallbacks(at, lookAhead);
        if (record.kept) {
          addLateChildren(at);
        }
      }
    }
    cutShort = reached.size() >= limit;
    return -1;
  }

  private void addCallbacks(int parent, int lookAhead) {
    long later = record.next;
    for (int left = lookAhead; left > 0 && graph.load(later, effect); left--) {
      if (later != record.next && effect.causeIndex == Stamp.OWN && effect.cause == record.id) {
        add(later, parent);
      }
      later = effect.next;
    }
  }

  private void addLateChildren(int parent) {
    graph.lateChildren(record.id).forEach((long child) -> add(child, parent));
  }

  private void add(long id, int parent) {
    reached.add(id);
    parents.add(parent);
  }
}
