package io.causeline.engine.chain;

import io.causeline.engine.host.ChainSize;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.StepNumber;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Event;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.report.Trace;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.TraceFields;
import io.causeline.wire.Values;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns one key's records into events. A report is made from several chains, and again after each
 * answer that it has waited for, so an event that can no longer change is made only once.
 */
final class Descriptions {
  private record Subject(Vertex record, int index, Vertex message) {}

  private final Graph graph;
  private final Map<Subject, Placed> made = new HashMap<>();

  Descriptions(Graph graph) {
    this.graph = graph;
  }

  /**
   * A record's own event, or from index 1 a later send that has no record. Only that send's receive
   * has its {@code message}. It throws while it waits.
   */
  Placed of(Vertex record, int index, Vertex message) {
    var subject = new Subject(record, index, message);
    Placed placed = made.get(subject);
    if (placed != null) {
      return placed;
    }
    Event.Kind kind = index == 0 ? kindOf(record) : Event.Kind.SEND;
    Event event = describe(ChainBuilder.idOf(record.id, index), record, kind, message);
    // An aside may give its line to the send that comes right after it.
    boolean isNext = index == 1 && record.kind() == RecordKind.ASIDE;
    placed = new Placed(isNext ? located(event, record) : event, record, index);
    if (record.step >= 0 && !record.type.isUndecided() && !message.type.isUndecided()) {
      made.put(subject, placed);
      graph.noteKept(ChainSize.EVENT_BYTES);
    }
    return placed;
  }

  private Event describe(String id, Vertex record, Event.Kind kind, Vertex message) {
    Role role = record.type.role;
    Shape shape = message.type.shape;
    boolean thread = role.nature() == Role.Nature.THREAD;
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    @Nullable Object[] values = message.shownValues();
    for (int field = 0; field + 1 < values.length; field++) {
      Object value = values[field + 1];
      if (value != Values.UNREADABLE) {
        fields.put(message.type.fields().get(field), value);
      }
    }
    fields.keySet().removeAll(TraceFields.ALL);
    String name =
        shape != null
            ? shape.name()
            : kind == Event.Kind.SEND && message.kind() == RecordKind.START ? "(spawn)" : null;
    if (CrossingRecord.isWrite(message.type) || CrossingRecord.isAnyRead(message.type)) {
      name = CrossingFields.nameOf(message);
      fields = CrossingFields.of(message);
    }
    if (record.kind() == RecordKind.STOP && message.type.gathersCompletions()) {
      // A parent has gathered the notices of many children.
      name = "(death notice)";
    }
    Event event =
        new Event(
            id,
            kind,
            graph.nameOfNode(record.node()),
            thread
                ? null
                : role.kind()
                    + "/"
                    + (record.actorId() == Values.UNREADABLE ? "?" : record.actorId()),
            thread ? null : role.className(),
            thread ? String.valueOf(record.actorId()) : null,
            thread ? null : StepNumber.of(graph, record),
            record.onStrand
                && record.kind() != RecordKind.ROOT
                && record.kind() != RecordKind.DEAD_LETTER,
            name,
            fields,
            Times.instant(record.clock));
    NodeState node = graph.node(record.node());
    event = node == null ? event : event.deployedAs(node.service(), node.version());
    String path = record.type.role.hasAncestry() ? record.path() : null;
    event = path == null ? event : event.at(path);
    Trace trace = record.id == message.id ? traceOf(record.type, values) : null;
    event = trace == null ? event : event.within(trace);
    return record.id == message.id ? located(event, record) : event;
  }

  /** A record of an older agent may have only the lines of other events, which are left out. */
  private static Event located(Event event, Vertex record) {
    Shape shape = record.type.shape;
    List<String> lines =
        shape != null && shape.source().exact() ? shape.source().lines() : List.of();
    return lines.isEmpty()
        ? event
        : event.from(lines.get(0), lines.size() > 1 ? lines.get(1) : null);
  }

  private static @Nullable Trace traceOf(RecordType type, @Nullable Object[] values) {
    int place = 1 + Collections.indexOfSubList(type.fields(), TraceFields.ALL);
    return place > 0 && values[place + 2] instanceof Boolean sampled
        ? new Trace(String.valueOf(values[place]), String.valueOf(values[place + 1]), sampled)
        : null;
  }

  private static Event.Kind kindOf(Vertex record) {
    EventKind kind = CrossingRecord.isWrite(record.type) ? EventKind.SEND : record.type.event();
    return kind == null ? Event.Kind.RECEIVE : Event.Kind.valueOf(kind.name());
  }
}
