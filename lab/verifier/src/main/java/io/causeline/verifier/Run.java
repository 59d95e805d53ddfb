package io.causeline.verifier;

import io.causeline.truth.ActorKind;
import io.causeline.truth.EventKind;
import io.causeline.truth.NodeLog;
import io.causeline.truth.Schema;
import io.causeline.truth.Surroundings;
import io.causeline.truth.WitnessedLoss;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A whole run as a graph, in columns of 10 bytes an event.
 *
 * <p>Events are numbered node by node and lane by lane, where a lane is an incarnation, a
 * continuation, or a lone root or dead letter. So an actor's own order is the order of the numbers,
 * and needs no edges. Times never decrease along an edge. {@link RunLoader} fills the columns.
 */
final class Run {
  static final int NONE = -1;
  static final int NO_TYPE = (1 << 10) - 1;
  static final char MORE_EFFECTS = 1 << 10;
  static final char HAND_OVER = 1 << 11;
  static final int KIND_SHIFT = 12;
  static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final EventKind[] KINDS = EventKind.values();
  static final int SHAPES = shape(KINDS.length, 0);
  private static final int SENDS = setOf(EventKind.SEND, EventKind.ROOT);
  private static final int OPENERS = ~(SENDS | setOf(EventKind.FAIL, EventKind.STOP));

  final Schema schema;
  final List<NodeLog> nodes;
  final int size;

  /** Each node's first event, and the first of its roots and dead letters, which come last. */
  final int[] nodeFirst;

  final int[] nodeFirstLone;

  /**
   * By node, the time of its log's last record, and of the last receive of a send that it lacks.
   */
  final long[] nodeEnd;

  final AtomicLongArray lastUnlogged;

  private final Map<Integer, Long> firstTimes = new ConcurrentHashMap<>();

  final long startMicros;
  final long endMicros;
  final long clockErrorMicros;
  long longestConfirmation;

  /** By the node's name, where it is known. */
  Map<String, String> services = Map.of();

  Set<Verifier.Write> linkedWrites = Set.of();

  private Map<Verifier.Write, Long> confirmations = Map.of();

  /** Kind, flags, and the message's type or a start's actor kind. */
  final char[] traits;

  /** For a send, one of its receives. For anything else, the event that it receives or resumes. */
  final int[] link;

  final int[] laneFirst;

  /** The incarnation that the lane is, or that set it up. */
  final int[] laneOwner;

  final long[] laneId;

  /** Since the start, unsigned. The high halves are kept only if the run is that long. */
  final int[] timeLow;

  private final int[] timeHigh;

  Marks laneStarts = new Marks(0, event -> false);
  Marks steps = laneStarts;
  Pairs moreEffects = Pairs.NONE;

  /** From an incarnation's last event to the next one's start, and the reverse. */
  Pairs handOvers = Pairs.NONE;

  Pairs takeOvers = Pairs.NONE;
  long messages;
  List<WitnessedLoss> lostMachines = List.of();

  Run(List<NodeLog> nodes, int[] nodeFirst, int lanes, long start, long end, long clockError) {
    this.nodes = nodes;
    this.nodeFirst = nodeFirst;
    schema = nodes.get(0).schema();
    size = nodeFirst[nodes.size()];
    nodeFirstLone = new int[nodes.size()];
    nodeEnd = new long[nodes.size()];
    lastUnlogged = new AtomicLongArray(nodes.size());
    startMicros = start;
    endMicros = end;
    clockErrorMicros = clockError;
    // The first touch of a gigabyte takes seconds on some virtual machines.
    List<int[]> columns = Cores.map(size, 2, any -> new int[size]);
    traits = new char[size];
    link = columns.get(0);
    timeLow = columns.get(1);
    timeHigh = new int[(end - start) >>> Integer.SIZE == 0 ? 0 : size];
    laneFirst = new int[lanes + 1];
    laneOwner = new int[lanes];
    laneId = new long[lanes];
    laneFirst[lanes] = size;
  }

  /**
   * The time that windows and gaps go by. It is later for a {@code persists} that is confirmed
   * late.
   */
  long recordedAt(int event) {
    return confirmations.isEmpty() || !isSend(event)
        ? time(event)
        : confirmations.getOrDefault(new Verifier.Write(node(event), time(event)), time(event));
  }

  /** How long after one event another came, which may have read it before it was confirmed. */
  long apart(int earlier, int later, long tolerance) {
    long apart = recordedAt(later) - recordedAt(earlier);
    boolean mayBeRead =
        recordedAt(earlier) > time(earlier) && recordedAt(later) + tolerance >= time(earlier);
    return mayBeRead ? apart : Math.abs(apart);
  }

  void confirm(Map<Verifier.Write, Long> times) {
    confirmations = times;
    times.forEach(
        (write, at) -> longestConfirmation = Math.max(longestConfirmation, at - write.micros()));
  }

  long time(int event) {
    long high = timeHigh.length == 0 ? 0 : (long) timeHigh[event] << Integer.SIZE;
    return startMicros + high + Integer.toUnsignedLong(timeLow[event]);
  }

  void setTime(int event, long micros) {
    timeLow[event] = (int) (micros - startMicros);
    if (timeHigh.length > 0) {
      timeHigh[event] = (int) ((micros - startMicros) >>> Integer.SIZE);
    }
  }

  /** Whether several threads may {@link #raiseTime} at once. */
  boolean hasAtomicTimes() {
    return timeHigh.length == 0;
  }

  /** Moves an event to a time, if that is later than its own. */
  boolean raiseTime(int event, long micros) {
    if (!hasAtomicTimes()) {
      boolean isLater = time(event) < micros;
      setTime(event, Math.max(time(event), micros));
      return isLater;
    }
    while (true) {
      int low = (int) INTS.getVolatile(timeLow, event);
      if (Integer.toUnsignedLong(low) >= micros - startMicros) {
        return false;
      } else if (INTS.compareAndSet(timeLow, event, low, (int) (micros - startMicros))) {
        return true;
      }
    }
  }

  EventKind kind(int event) {
    return KINDS[traits[event] >>> KIND_SHIFT];
  }

  int type(int event) {
    return traits[event] & NO_TYPE;
  }

  /** Kind and type as one number below {@link #SHAPES}, for tables. */
  int shape(int event) {
    return shape(traits[event] >>> KIND_SHIFT, type(event));
  }

  static int shape(int kindOrdinal, int type) {
    return kindOrdinal * (NO_TYPE + 1) + type;
  }

  boolean isSend(int event) {
    return isOneOf(SENDS, event);
  }

  /** Whether this is a write that a chain need not follow. */
  boolean isExit(int event) {
    return isSend(event)
        && schema.messages().get(type(event)).isExit()
        && !linkedWrites.contains(new Verifier.Write(node(event), time(event)));
  }

  boolean isPersists(int event) {
    return isSend(event) && schema.messages().get(type(event)).isPersisted();
  }

  private boolean causesWhatFollows(int event) {
    return opens(event) ? kind(event) != EventKind.WAIT : isPersists(event);
  }

  /** Whether the event begins a stretch of activity, and may have a predecessor in another lane. */
  boolean opens(int event) {
    return isOneOf(OPENERS, event);
  }

  private static int setOf(EventKind one, EventKind other) {
    return 1 << one.ordinal() | 1 << other.ordinal();
  }

  private boolean isOneOf(int kinds, int event) {
    return (kinds >>> (traits[event] >>> KIND_SHIFT) & 1) != 0;
  }

  int node(int event) {
    return Ranges.first(0, nodes.size(), node -> nodeFirst[node + 1] > event);
  }

  /** The time of a node's first event. */
  long firstTime(int node) {
    return firstTimes.computeIfAbsent(
        node,
        any ->
            IntStream.range(nodeFirst[node], nodeFirst[node + 1])
                .mapToLong(this::time)
                .min()
                .orElse(Long.MAX_VALUE));
  }

  String nodeName(int event) {
    return nodes.get(node(event)).name();
  }

  int lane(int event) {
    return laneStarts.countThrough(event) - 1;
  }

  int laneEnd(int lane) {
    return laneFirst[lane + 1];
  }

  /** The lane of the incarnation that acts in this event, or {@link #NONE}. */
  int life(int event) {
    return laneOwner[lane(event)];
  }

  boolean onStrand(int event) {
    EventKind first = kind(laneFirst[lane(event)]);
    return first == EventKind.STRAND || first == EventKind.THREAD;
  }

  Surroundings surroundings(int event) {
    int first = laneFirst[lane(event)];
    return kind(first) == EventKind.THREAD ? Surroundings.values()[type(first)] : Surroundings.NONE;
  }

  ActorKind actorKind(int life) {
    return schema.kinds().get(type(laneFirst[life]));
  }

  Object actorId(int life) {
    return Fields.normal(actorKind(life).id().value(laneId[life]));
  }

  boolean sameActor(int life, int other) {
    if (life == NONE || other == NONE) {
      return false;
    }
    return life == other
        || (laneId[life] == laneId[other]
            && type(laneFirst[life]) == type(laneFirst[other])
            && actorKind(life).entity());
  }

  /** The step that an event in an incarnation's own order belongs to. */
  int step(int event) {
    return steps.countThrough(event) - steps.countThrough(laneFirst[lane(event)]);
  }

  /** The lane's first event at or after a time, or its end. */
  int firstAt(int lane, long micros) {
    return Ranges.first(laneFirst[lane], laneEnd(lane), event -> time(event) >= micros);
  }

  /** The send of the message that the event sends or receives, or {@link #NONE}. */
  int message(int event) {
    return isSend(event) ? event : link[event] != NONE && isSend(link[event]) ? link[event] : NONE;
  }

  /** The send or the dead letter that the event receives, or {@link #NONE}. */
  int received(int event) {
    int cause = opens(event) ? link[event] : NONE;
    return cause != NONE && (isSend(cause) || kind(cause) == EventKind.DEAD_LETTER) ? cause : NONE;
  }

  /** Whether the lane only carries a message to dead letters. */
  boolean isDeadLetters(int lane) {
    return kind(laneEnd(lane) - 1) == EventKind.DEAD_LETTER;
  }

  /**
   * The receives of a send or a dead letter, the asides that resume a receive, or the waits that
   * find a stop.
   */
  void forEachLinkedFrom(int event, IntConsumer consumer) {
    if (isSend(event) && link[event] != NONE) {
      consumer.accept(link[event]);
    }
    if ((traits[event] & MORE_EFFECTS) != 0) {
      moreEffects.forEachRight(event, consumer);
    }
  }

  /** What follows the event directly, outside its lane's own order. */
  void forEachSuccessor(int event, IntConsumer consumer) {
    forEachLinkedFrom(event, consumer);
    if ((traits[event] & HAND_OVER) != 0) {
      handOvers.forEachRight(event, consumer);
    }
  }

  void forEachPredecessor(int event, IntConsumer consumer) {
    if (opens(event) && link[event] != NONE) {
      consumer.accept(link[event]);
    }
    if ((traits[event] & HAND_OVER) != 0) {
      takeOvers.forEachRight(event, consumer);
    }
  }

  /**
   * The direct causes. A send has several: what began its step or strand, and each join and {@code
   * persists} since.
   */
  void forEachCause(int event, IntConsumer consumer) {
    if (opens(event)) {
      if (link[event] != NONE) {
        consumer.accept(link[event]);
      }
    } else if (kind(event) != EventKind.ROOT) {
      int earlier = event;
      do {
        do {
          earlier--;
        } while (!causesWhatFollows(earlier));
        consumer.accept(earlier);
      } while (kind(earlier) == EventKind.JOIN || isPersists(earlier));
    }
  }

  void forEachEffect(int event, IntConsumer consumer) {
    forEachLinkedFrom(event, consumer);
    int end = causesWhatFollows(event) ? laneEnd(lane(event)) : event;
    for (int later = event + 1; later < end; later++) {
      if (!opens(later)) {
        consumer.accept(later);
      } else if (kind(later) != EventKind.JOIN && kind(later) != EventKind.WAIT) {
        return;
      }
    }
  }
}
