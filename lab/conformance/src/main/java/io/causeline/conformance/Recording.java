package io.causeline.conformance;

import io.causeline.replay.TruthPlayer;
import io.causeline.truth.Truth;
import io.causeline.verifier.Verifier;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The records that faultless agents would make of a run, decoded so that faults can be added. */
final class Recording {
  /** By node, from 0. */
  final List<List<Entry>> nodes = new ArrayList<>();

  /** Just after the run's last event, which may have no record. */
  long lastWatermark;

  final Map<Verifier.Write, Long> confirmations = new HashMap<>();

  /** The writes to journals and topics that the records tie to all their reads. */
  final Set<Verifier.Write> linked = new HashSet<>();

  private final List<BatchReader> readers = new ArrayList<>();
  private final Map<Object, Object> interned = new HashMap<>();
  private final Map<List<Object>, Who> threads = new HashMap<>();

  /** Whose record it is. */
  record Who(Actor actor, Role role, Object id) {}

  /** One record. The mutable parts are what faults change. */
  static final class Entry {
    RecordKind kind;
    final Who who;
    final long step;
    final boolean onStrand;
    long previous;
    long cause;
    int causeIndex;
    @Nullable Shape shape;
    final List<@Nullable Object> values = new ArrayList<>();
    long clock;

    /** What the recorder said. */
    long news;

    boolean provisional;

    /** Its id as sent, or {@link Stamp#UNKNOWN} if it is dropped. */
    long sentAs;

    Entry(RecordKind kind, Who who, long step, boolean onStrand, @Nullable Shape shape) {
      this.who = who;
      this.step = step;
      this.shape = shape;
      this.kind = kind;
      this.onStrand = onStrand;
    }

    Entry(BatchReader reader, int at, Who who, @Nullable Shape shape) {
      this(reader.kind(at), who, reader.step(at), reader.onStrand(at), shape);
      previous = reader.previous(at);
      cause = reader.cause(at);
      causeIndex = reader.causeIndex(at);
      clock = reader.clock(at);
      news = reader.news(at);
    }
  }

  Recording(Truth truth, CapturePlan plan, boolean forgetsEnds) {
    for (int i = 0; i < truth.nodes().size(); i++) {
      nodes.add(new ArrayList<>());
      readers.add(new BatchReader());
    }
    TruthPlayer.play(
        truth,
        plan,
        forgetsEnds,
        (batches, watermark) -> {
          lastWatermark = watermark;
          for (int node = 0; node < batches.size(); node++) {
            read(node, batches.get(node));
          }
        });
    var news = new News(this, EarlyStamps.NONE);
    for (Entry entry : nodes.stream().flatMap(List::stream).toList()) {
      if (entry.news < news.before(entry)) {
        throw new IllegalStateException("a step's news leaves out something that its actor heard");
      }
    }
  }

  Entry entry(long record) {
    return nodes.get(Stamp.node(record) - 1).get((int) Stamp.seq(record));
  }

  /** Puts each node's entries in another order, which gives them other ids. */
  void reorder(List<List<Entry>> byNode) {
    Map<Entry, Long> ids = new HashMap<>();
    for (int node = 0; node < byNode.size(); node++) {
      for (int seq = 0; seq < byNode.get(node).size(); seq++) {
        ids.put(byNode.get(node).get(seq), Stamp.record(node + 1, seq));
      }
    }
    LongUnaryOperator renamed =
        id -> Stamp.isRecord(id) ? Objects.requireNonNull(ids.get(entry(id))) : id;
    for (Entry entry : ids.keySet()) {
      entry.previous = renamed.applyAsLong(entry.previous);
      entry.cause = renamed.applyAsLong(entry.cause);
    }
    nodes.clear();
    nodes.addAll(byNode);
  }

  private void read(int node, byte[] batch) {
    BatchReader reader = readers.get(node);
    int count = reader.open(batch).records();
    for (int at = 0; at < count; at++) {
      int first = reader.definedAt(reader.actor(at));
      Who who = first == at ? define(node, reader, at) : entry(reader.record(first)).who;
      Shape read = reader.shape(at);
      Shape shape = read == null ? null : intern(read);
      var entry = new Entry(reader, at, who, shape);
      for (int field = 0; shape != null && field < shape.fields().size(); field++) {
        entry.values.add(reader.values().get(reader.fieldsPlace(at) + field));
      }
      nodes.get(node).add(entry);
    }
  }

  /**
   * Each epoch defines its actors afresh. A record's order or its cause leads to the earlier one.
   */
  private Who define(int node, BatchReader reader, int at) {
    if (Stamp.isRecord(reader.previous(at))) {
      return entry(reader.previous(at)).who;
    }
    Shape shape = reader.shape(at);
    if (reader.kind(at) == RecordKind.STRAND
        && (shape == null || shape.mark() != Mark.NAME_FREED)) {
      return entry(reader.cause(at)).who;
    }
    Object id = Objects.requireNonNull(reader.values().get(reader.idPlace(reader.actor(at))));
    var who = new Who(new Actor(), intern(reader.role(at)), id);
    return reader.kind(at) == RecordKind.START
        ? who
        : threads.computeIfAbsent(List.of(node, id), thread -> who);
  }

  @SuppressWarnings("unchecked") // Each value is its own key.
  private <T> T intern(T value) {
    return (T) interned.computeIfAbsent(value, first -> first);
  }
}
