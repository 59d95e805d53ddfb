package io.causeline.engine.order;

import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Walks the causes relation. It needs no forward side: a record has one cause, or two where a
 * continuation joins.
 */
public final class Causes {
  private final Graph graph;
  private final int budget;
  private final Side walk = new Side(-1);
  private final Vertex from = new Vertex();
  private final Vertex record = new Vertex();
  private final Vertex parent = new Vertex();
  private final IntArrayList overruns = new IntArrayList();
  private final Passage passage;
  private boolean idInDoubt;
  private boolean whole;
  private int found;
  private long work;
  private Obstacle obstacle = Obstacle.NONE;

  public Causes(Graph graph, int budget) {
    this.graph = graph;
    this.budget = budget;
    passage = new Passage(graph);
  }

  public long work() {
    return work;
  }

  /**
   * What has kept searches from an answer since the last call; the latest, if there were several.
   */
  public Obstacle takeObstacle() {
    Obstacle met = obstacle;
    obstacle = Obstacle.NONE;
    return met;
  }

  /** Whether {@code a} causes {@code b}, by way of allowed actors and their own two. */
  public Answer causes(long a, long b, @Nullable Function<Vertex, Answer> through) {
    if (!graph.load(a, from) || !graph.load(b, record)) {
      return Answer.UNKNOWN;
    }
    passage.between(from, record, through);
    walk(budget);
    if (found != Side.NO_VISIT || whole) {
      return Answer.of(found != Side.NO_VISIT);
    }
    boolean expired = from.clock <= graph.log().horizon();
    obstacle =
        walk.size() > budget
            ? Obstacle.BUDGET
            : idInDoubt ? Obstacle.ID : expired ? Obstacle.EXPIRY : Obstacle.NONE;
    return Answer.UNKNOWN;
  }

  /** The records from the cause that was last found to its effect. */
  public LongArrayList path() {
    LongArrayList path = LongArrayList.of(from.id);
    walk.trace(found, path);
    return path;
  }

  /** Adds a record and its nearest causes. */
  public void collect(long id, int limit, LongCollection into) {
    if (graph.load(id, record)) {
      from.id = Stamp.NONE;
      from.clock = 0;
      passage.between(from, record, null);
      walk(limit);
      for (int visit = 0; visit < walk.size(); visit++) {
        into.add(walk.record(visit));
      }
    }
  }

  private void walk(int limit) {
    whole = true;
    idInDoubt = false;
    found = Side.NO_VISIT;
    walk.clear();
    overruns.clear();
    walk.add(record, Side.NO_VISIT);
    expandAll(limit);
    if (found == Side.NO_VISIT) {
      // What set up a task that overran may or may not cause its later sends, so it is tried last.
      for (int at = 0; at < overruns.size() && found == Side.NO_VISIT; at++) {
        graph.load(walk.record(overruns.getInt(at)), record);
        follow(record.cause, false, overruns.getInt(at));
        expandAll(limit);
      }
      whole &= found == Side.NO_VISIT;
      found = Side.NO_VISIT;
    }
    work += walk.size();
  }

  private void expandAll(int limit) {
    while (found == Side.NO_VISIT && !walk.isExhausted()) {
      if (walk.size() > limit) {
        whole = false;
        return;
      }
      int visit = walk.takeNext();
      graph.load(walk.record(visit), record);
      if (record.kind == RecordKind.OVERRUN) {
        overruns.add(visit);
      } else if (record.kind != RecordKind.WAIT || visit == 0) {
        follow(record.cause, record.receivesMessage() && record.causeIndex == 0, visit);
      }
      // What came before a read causes what is sent after it, but not the read itself.
      if (record.readsResult() && visit != 0) {
        follow(record.previous, false, visit);
      }
    }
  }

  /** A send causes only its own receives. What else hangs on it passes through to its step. */
  private void follow(long cause, boolean asItsReceive, int visit) {
    if (cause == Stamp.NONE) {
      return;
    }
    if (!graph.load(cause, parent)) {
      whole &=
          cause != Stamp.UNKNOWN
              && graph.log().isExpired(cause)
              && from.clock > graph.log().horizon();
      return;
    }
    if (parent.clock < from.clock) {
      return;
    }
    if (parent.kind == RecordKind.STEP && graph.role(parent).nature() == Role.Nature.OPAQUE) {
      whole = false;
    } else if (cause == from.id && (asItsReceive || parent.causesWhatFollows())) {
      found = visit;
    } else if (walk.visitOf(cause) == Side.NO_VISIT && isAllowed(parent)) {
      walk.add(parent, visit);
    }
  }

  private boolean isAllowed(Vertex on) {
    Answer admitted = passage.admits(on);
    idInDoubt |= admitted == Answer.UNKNOWN;
    whole &= admitted != Answer.UNKNOWN;
    return admitted == Answer.YES;
  }
}
