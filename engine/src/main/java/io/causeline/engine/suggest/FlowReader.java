package io.causeline.engine.suggest;

import io.causeline.engine.past.RecentRecords;
import io.causeline.engine.past.Spot;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.slice.link.Records;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a sample of flows from decoded slices. It follows only the paths that stay within a flow,
 * so an order that another flow's messages carry by accident is none here.
 */
final class FlowReader {
  /** What one event takes on the heap, with its edges. */
  private static final int EVENT_BYTES = 200;

  private static final int EVENTS_MOST = 600_000;
  private static final int RECORDS_A_WALK = 300;

  /** How far a walk goes back through an actor's own steps, which on a busy one never end. */
  private static final int STEPS_A_WALK = 12;

  private static final int TIES_MOST = 6;
  private static final long NO_KEY = 0;
  private static final int NOT_LOOKED_UP = -2;

  private record Keyed(long id, long clock, long key) {}

  private record Visit(Spot spot, boolean isCause, Set<Stop> stops) {}

  private final String field;
  private final RecentRecords recent;
  private final long eventsMost;
  private final Long2ObjectMap<Flow> flows = new Long2ObjectOpenHashMap<>();
  private final Map<Object, Object> shared = new HashMap<>();
  private final ByteWriter scratch = new ByteWriter();
  private final LongSet visited = new LongOpenHashSet();

  /** A later slice may have earlier records than these. */
  private final Queue<Keyed> pending = new PriorityQueue<>(Comparator.comparingLong(Keyed::clock));

  /** By the number of a record's type, the field's place among its values, or -1. */
  private int[] places = new int[0];

  /** A key is in the sample if so many bits of its hash are 0. */
  private int sampleBits;

  private long events;

  /** How many records had a key that could not be read. */
  long unreadable;

  FlowReader(String field, RecentRecords recent, long heapBytes) {
    this.field = field;
    this.recent = recent;
    eventsMost = Math.min(EVENTS_MOST, heapBytes / EVENT_BYTES);
  }

  /** Call it once all slices have been read. */
  List<Flow> flows() {
    addThrough(Long.MAX_VALUE);
    return flows.values().stream()
        .sorted(Comparator.comparingLong(it -> it.get(0).clock()))
        .toList();
  }

  void read(Records slice) {

    for (int position = 0; position < slice.table.size(); position++) {
      Object value = slice.has(position) ? valueOf(slice, position) : null;
      unreadable += value == Values.UNREADABLE ? 1 : 0;
      long key = keyOf(value);
      if (key != NO_KEY && isSampled(key)) {
        pending.add(new Keyed(slice.id(position), slice.clock(position), key));
      }
    }
    addThrough(Slices.lastMicro(slice.table.pieces[0].header().slice()));
  }

  private void addThrough(long clock) {
    while (!pending.isEmpty() && pending.element().clock <= clock) {
      Keyed next = pending.remove();
      Spot spot = isSampled(next.key) ? recent.find(next.id, null) : null;
      Happening what = spot == null ? null : happeningOf(spot);
      if (spot != null && what != null) {
        add(what, spot, next.key);
      }
    }
  }

  private boolean isSampled(long key) {
    return Long.numberOfLeadingZeros(HashCommon.murmurHash3(key)) >= sampleBits;
  }

  private @Nullable Object valueOf(Records slice, int position) {
    RecordType type = slice.type(position);
    if (type.number >= places.length) {
      int known = places.length;
      places = Arrays.copyOf(places, 2 * type.number);
      Arrays.fill(places, known, places.length, NOT_LOOKED_UP);
    }
    if (places[type.number] == NOT_LOOKED_UP) {
      places[type.number] = type.mark() == Mark.NONE ? type.fields().indexOf(field) : -1;
    }
    return places[type.number] < 0 ? null : slice.field(position, places[type.number]);
  }

  private static long keyOf(@Nullable Object value) {
    return value == null || value == Values.UNREADABLE ? NO_KEY : Keys.code(value);
  }

  /** Sends are left out, since most are not recorded, and each receive stands for one. */
  private @Nullable Happening happeningOf(Spot spot) {
    RecordType type = spot.type();
    String kind = spot.isOfActor() ? type.role.kind() : null;
    String message =
        type.event() == EventKind.PERSIST
            ? Objects.requireNonNull(type.shape).name()
            : spot.received();
    return message == null || type.role.lacksKind()
        ? null
        : once(new Happening(kind, Objects.requireNonNull(type.event()), message));
  }

  private void add(Happening what, Spot spot, long key) {
    Flow flow = flows.computeIfAbsent(key, unused -> new Flow());
    add(what, spot, key, flow, TIES_MOST);
    if (events > eventsMost) {
      sampleBits++;
      flows.keySet().removeIf((long other) -> !isSampled(other));
      events = flows.values().stream().mapToLong(it -> it.events.size()).sum();
    }
  }

  /** An effect can have its cause's clock, and that cause must still come first. */
  private void add(Happening what, Spot spot, long key, Flow flow, int tiesLeft) {
    for (int left = tiesLeft;
        flow.events.size() < Flow.EVENTS_MOST && !flow.has(spot.id());
        left--) {
      var walk = new Walk(flow, key, spot);
      Flow.Event event = walk.toEvent(what);
      if (walk.tie == null || left == 0) {
        flow.events.add(event);
        events++;
      } else {
        add(Objects.requireNonNull(happeningOf(walk.tie)), walk.tie, key, flow, left - 1);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private <T> T once(T value) {
    return (T) shared.computeIfAbsent(value, first -> first);
  }

  /** Goes back from a new event until it meets the flow's earlier ones, causes first. */
  private final class Walk {
    private final Flow flow;
    private final long key;
    private final Spot end;
    private final long endsActor;
    private final long begunAt;
    private final ArrayDeque<Visit> due = new ArrayDeque<>();
    private final List<Flow.Edge> edges = new ArrayList<>(2);
    private long after;
    private long causes;
    private long linked;
    private boolean isBlind;

    /** An earlier event of the flow that has the same clock, and has not been added yet. */
    private @Nullable Spot tie;

    private int stepsLeft = STEPS_A_WALK;

    Walk(Flow flow, long key, Spot end) {
      this.flow = flow;
      this.key = key;
      this.end = end;
      endsActor = actorOf(end);
      begunAt = flow.events.isEmpty() ? end.clock() : flow.get(0).clock();
    }

    Flow.Event toEvent(Happening what) {
      visited.clear();
      due.add(new Visit(end, true, Set.of()));
      for (int left = RECORDS_A_WALK; left > 0 && !due.isEmpty(); left--) {
        visit(due.removeFirst());
      }
      return new Flow.Event(
          what,
          end.id(),
          end.clock(),
          endsActor,
          stopOf(end),
          isInActorsOrder(end),
          List.copyOf(edges),
          after,
          causes,
          isBlind || due.stream().anyMatch(Visit::isCause));
    }

    private void visit(Visit visit) {
      Spot spot = visit.spot;
      long actor = spot.isOfActor() ? actorOf(spot) : 0;
      boolean isInOrder = isInActorsOrder(spot);
      for (int at = flow.events.size() - 1; at >= 0; at--) {
        Flow.Event event = flow.get(at);
        if (event.id() == spot.id()) {
          link(at, visit);
          return;
        } else if (isInOrder
            && event.isInActorsOrder()
            && event.actor() == actor
            && (event.clock() < spot.clock()
                || (event.clock() == spot.clock() && event.id() < spot.id()))) {
          link(at, new Visit(spot, false, visit.stops));
          isInOrder = false;
        }
      }
      Stop stop = actor == endsActor ? null : stopOf(spot);
      Set<Stop> stops = visit.stops;
      if (stop != null && !stops.contains(stop)) {
        stops =
            once(
                Stream.concat(stops.stream(), Stream.of(stop))
                    .collect(Collectors.toUnmodifiableSet()));
      }
      RecordType type = spot.type();
      boolean onlyOrders =
          type.kind == RecordKind.WAIT || type.kind == RecordKind.OVERRUN || type.hidesCauses();
      if (type.readsResult() || !isInActorsOrder(spot) || stepsLeft-- > 0) {
        follow(spot.previous(), spot, visit.isCause && type.readsResult(), stops);
      }
      follow(spot.cause(), spot, visit.isCause && !onlyOrders, stops);
    }

    private void follow(long id, Spot from, boolean isCause, Set<Stop> stops) {
      // A record is visited again if it turns out to be a cause.
      if (id == Stamp.NONE || visited.contains(id) || !visited.add(isCause ? id : ~id)) {
        return;
      }
      Spot spot = recent.find(id, from);
      if (spot == null) {
        int known = flow.placeOf(id);
        if (known >= 0) {
          link(known, new Visit(from, isCause, stops));
        }
        isBlind |= isCause && known < 0 && after == 0 && !flow.events.isEmpty();
        return;
      }
      long itsKey = keyOf(valueOf(spot.records(), spot.position()));
      if (itsKey == key
          && spot.clock() == end.clock()
          && !flow.has(id)
          && happeningOf(spot) != null) {
        tie = spot;
      } else if (spot.clock() >= begunAt && (isCause || itsKey == NO_KEY || itsKey == key)) {
        if (isCause) {
          due.addFirst(new Visit(spot, true, stops));
        } else {
          due.addLast(new Visit(spot, false, stops));
        }
      }
    }

    private void link(int at, Visit visit) {
      Flow.Event event = flow.get(at);
      after |= 1L << at | event.after();
      causes |= visit.isCause ? 1L << at | event.causes() : 0;
      if ((linked & 1L << at) == 0) {
        linked |= 1L << at;
        Set<Stop> others =
            visit.stops.stream()
                .filter(it -> !it.equals(event.stop()))
                .collect(Collectors.toUnmodifiableSet());
        edges.add(once(new Flow.Edge(at, others)));
      }
    }

    private @Nullable Stop stopOf(Spot spot) {
      return spot.isOfActor()
          ? once(new Stop(spot.type().role.kind(), spot.records().idCode(spot.position()) == key))
          : null;
    }
  }

  private static boolean isInActorsOrder(Spot spot) {
    return spot.isOfActor() && !spot.records().onStrand(spot.position());
  }

  private long actorOf(Spot spot) {
    return spot.records().vertex(spot.position(), scratch).actor;
  }
}
