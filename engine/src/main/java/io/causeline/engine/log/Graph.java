package io.causeline.engine.log;

import io.causeline.wire.ByteReader;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's view of the records: the step log, and beneath it the excerpts that the key at hand
 * has kept of expired ones. So one search and one chain builder serve old and new events alike.
 */
public final class Graph {
  private final StepLog log;
  private final ByteReader in = new ByteReader(new byte[0]);
  private Long2ObjectOpenHashMap<Fact> kept = new Long2ObjectOpenHashMap<>();

  public Graph(StepLog log) {
    this.log = log;
  }

  public StepLog log() {
    return log;
  }

  public boolean load(long id, Vertex into) {
    boolean inLog = log.load(id, into);
    // Past the horizon a record can outlast its receives, which its excerpt still has.
    return (inLog && into.clock > log.horizon()) || loadKept(id, into) || inLog;
  }

  /** Loads a receive from its sender's list. A list stays in the log or in the excerpts. */
  public boolean loadChild(Vertex sender, long id, Vertex into) {
    return sender.kept ? loadKept(id, into) : log.load(id, into);
  }

  /** Receives that a record's excerpt may lack, such as a long timer's, which came after it. */
  public LongArrayList lateChildren(long id) {
    LongArrayList children = new LongArrayList();
    Vertex at = new Vertex();
    // A page that expired half full is made again, and then has lists for records that it lacks.
    int place = log.place(id);
    long child = place == Records.NOWHERE ? Stamp.NONE : log.records.firstChild(place);
    for (; log.load(child, at); child = at.nextSibling) {
      if (!kept.containsKey(child)) {
        children.add(child);
      }
    }
    NodeLog sender = log.find(Stamp.node(id));
    LongArrayList pairs = sender == null ? LongArrayList.of() : sender.lateChildren;
    for (int pair = 0; pair < pairs.size(); pair += 2) {
      if (pairs.getLong(pair) == id && log.load(pairs.getLong(pair + 1), at)) {
        children.add(at.id);
      }
    }
    return children;
  }

  /** Loads an excerpt's copy, even if the step log still has the record. */
  private boolean loadKept(long id, Vertex into) {
    Fact fact = kept.get(id);
    if (fact != null) {
      into.set(fact.vertex());
    }
    return fact != null;
  }

  public @Nullable Vertex vertex(long id) {
    Vertex vertex = new Vertex();
    return load(id, vertex) ? vertex : null;
  }

  /** A record with no actor's id, which lies in another, for a caller that has no use for it. */
  public @Nullable Fact anonymousFact(long id) {
    Vertex vertex = new Vertex();
    return log.load(id, vertex)
        ? new Fact(vertex, Values.UNREADABLE, values(vertex))
        : keptWhole(id);
  }

  public @Nullable Fact fact(long id) {
    Vertex vertex = new Vertex();
    if (!log.load(id, vertex) || !log.seekActorId(id, in)) {
      return keptWhole(id);
    }
    Object actorId = Values.read(in);
    return new Fact(vertex, actorId, values(vertex));
  }

  private @Nullable Fact keptWhole(long id) {
    Fact fact = kept.get(id);
    return fact == null || fact.isBare() ? null : fact;
  }

  /** The values of a record that is in the step log. */
  public @Nullable Object[] values(Vertex record) {
    @Nullable Object[] values = new Object[shape(record).fields().size()];
    if (values.length > 0 && log.seekValues(record.id, in)) {
      for (int at = 0; at < values.length; at++) {
        values[at] = Values.read(in);
      }
    }
    return values;
  }

  public @Nullable Object actorId(long id) {
    if (log.seekActorId(id, in)) {
      return Values.read(in);
    }
    Fact fact = kept.get(id);
    return fact == null ? Values.UNREADABLE : fact.actorId();
  }

  public Role role(Vertex record) {
    return log.roles.get(record.role);
  }

  public Shape shape(Vertex record) {
    return log.shapes.get(record.shape);
  }

  /** Whether the actor is a sharded entity, or a persistent actor, which is ordered like one. */
  public boolean isEntity(Vertex record) {
    return role(record).outlivesIncarnations();
  }

  /** Adds an excerpt's records, and links them forward among themselves. */
  public void keep(List<Fact> excerpt) {
    List<Vertex> added = new ArrayList<>();
    for (Fact fact : excerpt) {
      Fact known = kept.putIfAbsent(fact.vertex().id, fact);
      if (known == null) {
        added.add(fact.vertex());
      } else if (known.isBare()) {
        kept.put(fact.vertex().id, new Fact(known.vertex(), fact.actorId(), fact.values()));
      }
    }
    for (Vertex record : added) {
      Fact sender = record.receivesMessage() ? kept.get(record.cause) : null;
      if (sender != null) {
        record.nextSibling = sender.vertex().firstChild;
        sender.vertex().firstChild = record.id;
      }
      Fact before = Stamp.isRecord(record.previous) ? kept.get(record.previous) : null;
      if (before != null) {
        before.vertex().next = record.id;
      }
    }
  }

  public void forgetExcerpts() {
    if (!kept.isEmpty()) {
      kept = new Long2ObjectOpenHashMap<>();
    }
  }
}
