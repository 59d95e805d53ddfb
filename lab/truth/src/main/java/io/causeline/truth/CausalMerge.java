package io.causeline.truth;

import io.causeline.truth.TruthEvent.Incarnation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges node logs by time, holding a node back while its next event's cause is still to come. */
final class CausalMerge {
  private final Map<Integer, Source> sources = new HashMap<>();
  private final PriorityQueue<Source> ready =
      new PriorityQueue<>(
          Comparator.<Source>comparingLong(source -> source.cursor.micros())
              .thenComparingInt(source -> source.log.number()));

  private static final class Life {
    final @Nullable Incarnation actor;
    long steps;

    Life(@Nullable Incarnation actor) {
      this.actor = actor;
    }
  }

  private static final class Source {
    final NodeLog log;
    final Cursor cursor;
    final Cursor sends;
    final List<Life> lanes = new ArrayList<>();
    final List<Source> waiting = new ArrayList<>();
    long[] positions = new long[16];
    int yielded;
    boolean ended;

    Source(NodeLog log) {
      this.log = log;
      cursor = log.cursor();
      sends = log.cursor();
    }
  }

  CausalMerge(List<NodeLog> nodes) {
    for (NodeLog log : nodes) {
      var source = new Source(log);
      sources.put(log.number(), source);
      advance(source);
    }
  }

  void run(Consumer<TruthEvent> consumer) {
    for (Source source = ready.poll(); source != null; source = ready.poll()) {
      long cause = source.cursor.cause();
      Source sender = cause == EventIds.NONE ? null : sources.get(EventIds.node(cause));
      boolean pending = sender != null && sender.yielded < EventIds.index(cause);
      if (sender != null && pending && !sender.ended) {
        sender.waiting.add(source);
        continue;
      }
      consumer.accept(resolve(source, pending ? null : sender));
      if (source.yielded == source.positions.length) {
        source.positions = Arrays.copyOf(source.positions, 2 * source.yielded);
      }
      source.positions[source.yielded++] = source.cursor.position();
      advance(source);
    }
    if (sources.values().stream().anyMatch(source -> !source.ended)) {
      throw new IllegalStateException("The logs are not from one run: their messages form a cycle");
    }
  }

  private void advance(Source source) {
    source.ended = !source.cursor.next();
    if (!source.ended) {
      ready.add(source);
    }
    ready.addAll(source.waiting);
    source.waiting.clear();
  }

  private static TruthEvent resolve(Source source, @Nullable Source sender) {
    Cursor at = source.cursor;
    Schema schema = source.log.schema();
    if (at.kind() == EventKind.START) {
      ActorKind kind = schema.kinds().get(at.type());
      source.lanes.add(new Life(new Incarnation(at.lane(), kind, kind.id().value(at.value(0)))));
    } else if (at.kind() == EventKind.STRAND) {
      source.lanes.add(life(source, at.owner()));
    } else if (at.kind() == EventKind.THREAD) {
      source.lanes.add(new Life(null));
    }
    Life life = life(source, at.lane());
    if (at.kind() == EventKind.RECEIVE) {
      life.steps++;
    }
    Cursor send = at;
    if (sender != null && at.kind() != EventKind.ASIDE) {
      send = sender.sends;
      send.reread(sender.positions[(int) EventIds.index(at.cause()) - 1]);
    }
    MessageType message = null;
    List<Object> values = new ArrayList<>();
    if (send.kind() == EventKind.SEND || send.kind() == EventKind.ROOT) {
      message = schema.messages().get(send.type());
      for (Field field : message.fields()) {
        values.add(field.value(send.value(values.size())));
      }
    }
    if (at.kind() == EventKind.THREAD) {
      values.add(Surroundings.values()[at.type()]);
    }
    long cause = sender == null ? EventIds.NONE : at.cause();
    return new TruthEvent(
        at.id(),
        at.kind(),
        source.log,
        at.micros(),
        at.lane(),
        life.actor,
        life.steps,
        cause,
        message,
        values);
  }

  private static Life life(Source source, int lane) {
    return lane == TruthLog.NO_LANE ? new Life(null) : source.lanes.get(lane);
  }
}
