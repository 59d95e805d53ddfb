package io.causeline.verifier;

import io.causeline.truth.Cursor;
import io.causeline.truth.EventIds;
import io.causeline.truth.EventKind;
import io.causeline.truth.NodeLog;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds a {@link Run}. Reading a log again is cheaper than memory, so it reads each four times: to
 * size the lanes, to number the events, to link them, and to take their times and fields.
 */
final class RunLoader {
  private static final int EVENTS_MAX = Integer.MAX_VALUE - 64;
  private static final int HEAP_BYTES_PER_EVENT = 16;

  private final Run run;
  private final Progress progress;
  private final List<Survey> surveys;
  private final int[] nodeFirstLane;
  private final Int2IntOpenHashMap nodeByNumber = new Int2IntOpenHashMap();

  /** What the logs hold. The run is ready once {@link Lives} has ordered its incarnations. */
  record Loaded(Run run, Fields fields) {}

  private interface Reader {
    void accept(int node, Cursor at, int event);
  }

  /** What a first reading of one log shows. */
  private static final class Survey {
    final IntArrayList laneSizes = new IntArrayList();
    final Payloads.Extents extents;
    final long end;
    final long clockError;
    long start = Long.MAX_VALUE;
    long events;
    int lone;

    Survey(NodeLog log) {
      extents = new Payloads.Extents(log.schema().messages());
      Cursor cursor = log.cursor();
      while (cursor.next()) {
        start = Math.min(start, cursor.micros());
        events++;
        if (cursor.kind() == EventKind.SEND || cursor.kind() == EventKind.ROOT) {
          extents.include(cursor);
        }
        if (cursor.lane() == TruthLog.NO_LANE) {
          lone++;
        } else if (cursor.lane() == laneSizes.size()) {
          laneSizes.add(1);
        } else {
          laneSizes.elements()[cursor.lane()]++;
        }
      }
      end = cursor.micros();
      clockError = cursor.errorMicros();
    }
  }

  private RunLoader(Truth truth, Progress progress) {
    this.progress = progress;
    List<NodeLog> nodes = truth.nodes();
    long bytes = nodes.stream().mapToLong(NodeLog::size).sum();
    surveys = progress.map("reading 1 of 4", bytes, nodes, Survey::new);
    long events = surveys.stream().mapToLong(survey -> survey.events).sum();
    if (events * HEAP_BYTES_PER_EVENT > Runtime.getRuntime().maxMemory()) {
      throw new CannotVerify(
          "The logs need a heap of at least %d MiB, and this JVM has %d MiB"
              .formatted(
                  (events * HEAP_BYTES_PER_EVENT) >> 20, Runtime.getRuntime().maxMemory() >> 20));
    }
    if (events > EVENTS_MAX) {
      throw new CannotVerify("The logs are over the limit of " + EVENTS_MAX + " events");
    }
    if (Math.max(truth.schema().messages().size(), truth.schema().kinds().size()) > Run.NO_TYPE) {
      throw new CannotVerify("The logs are over the limit of " + Run.NO_TYPE + " types or kinds");
    }
    int[] nodeFirst = new int[nodes.size() + 1];
    nodeFirstLane = new int[nodes.size() + 1];
    for (int node = 0; node < nodes.size(); node++) {
      Survey survey = surveys.get(node);
      nodeByNumber.put(nodes.get(node).number(), node);
      nodeFirst[node + 1] = nodeFirst[node] + (int) survey.events;
      nodeFirstLane[node + 1] = nodeFirstLane[node] + survey.laneSizes.size() + survey.lone;
    }
    long end = surveys.stream().mapToLong(survey -> survey.end).max().orElseThrow();
    long start = surveys.stream().mapToLong(survey -> survey.start).reduce(end, Math::min);
    long error = surveys.stream().mapToLong(survey -> survey.clockError).max().orElseThrow();
    run = new Run(nodes, nodeFirst, nodeFirstLane[nodes.size()], start, end, error);
    run.lostMachines = truth.lostMachines();
    Arrays.setAll(run.nodeEnd, node -> surveys.get(node).end);
  }

  static Loaded load(Truth truth, Progress progress) {
    return new RunLoader(truth, progress).load();
  }

  private Loaded load() {
    IntStream.range(0, run.nodes.size()).forEach(this::layOutLanes);
    // Until the last reading, this column maps an event's place in its file to its number.
    int[] numbers = run.timeLow;
    readAll(2, (node, at, event) -> numbers[place(node, at.id())] = event);
    readAll(3, (node, at, event) -> fill(node, at, event, numbers));
    var payloads = new Payloads(run, surveys.stream().map(survey -> survey.extents).toList());
    readAll(
        4,
        (node, at, event) -> {
          run.setTime(event, at.micros());
          if (run.isSend(event)) {
            payloads.store(event, at);
          }
        });
    run.laneStarts = new Marks(run.size, this::beginsLane);
    run.steps = new Marks(run.size, event -> run.kind(event) == EventKind.RECEIVE);
    run.moreEffects = Pairs.sorted(Ranges.map(run.size, this::linkBack));
    for (long pair : run.moreEffects.packed()) {
      run.traits[Pairs.left(pair)] |= Run.MORE_EFFECTS;
    }
    run.messages =
        Ranges.map(run.size, (from, to) -> IntStream.range(from, to).filter(run::isSend).count())
            .stream()
            .reduce(0L, Long::sum);
    return new Loaded(run, new Fields(run, payloads));
  }

  private void readAll(int reading, Reader reader) {
    List<Integer> nodes = IntStream.range(0, run.nodes.size()).boxed().toList();
    progress.map(
        "reading " + reading + " of 4",
        run.size,
        nodes,
        node -> {
          read(node, reader);
          return true;
        });
  }

  private void layOutLanes(int node) {
    IntArrayList sizes = surveys.get(node).laneSizes;
    int lane = nodeFirstLane[node];
    int event = run.nodeFirst[node];
    for (int i = 0; i < sizes.size(); i++) {
      run.laneFirst[lane++] = event;
      event += sizes.getInt(i);
    }
    run.nodeFirstLone[node] = event;
    for (; lane < nodeFirstLane[node + 1]; lane++) {
      run.laneFirst[lane] = event++;
      run.laneOwner[lane] = Run.NONE;
    }
  }

  private void read(int node, Reader reader) {
    int[] next = new int[surveys.get(node).laneSizes.size()];
    System.arraycopy(run.laneFirst, nodeFirstLane[node], next, 0, next.length);
    int nextLone = run.nodeFirstLone[node];
    Cursor cursor = run.nodes.get(node).cursor();
    // Counted, since a log that is still being written grows between readings.
    for (long left = surveys.get(node).events; left > 0 && cursor.next(); left--) {
      int lane = cursor.lane();
      reader.accept(node, cursor, lane == TruthLog.NO_LANE ? nextLone++ : next[lane]++);
    }
  }

  private int place(int node, long id) {
    return run.nodeFirst[node] + (int) EventIds.index(id) - 1;
  }

  private void fill(int node, Cursor at, int event, int[] numbers) {
    EventKind kind = at.kind();
    boolean typed =
        kind == EventKind.SEND
            || kind == EventKind.ROOT
            || kind == EventKind.START
            || kind == EventKind.THREAD;
    run.traits[event] =
        (char) (kind.ordinal() << Run.KIND_SHIFT | (typed ? at.type() : Run.NO_TYPE));
    run.link[event] = Run.NONE;
    if (at.cause() != EventIds.NONE) {
      int sender = nodeByNumber.getOrDefault(EventIds.node(at.cause()), Run.NONE);
      if (sender != Run.NONE && EventIds.index(at.cause()) <= surveys.get(sender).events) {
        run.link[event] = numbers[place(sender, at.cause())];
      } else if (sender != Run.NONE) {
        run.lastUnlogged.accumulateAndGet(sender, at.micros(), Math::max);
      }
    }
    int firstLane = nodeFirstLane[node];
    int lane = firstLane + at.lane();
    if (kind == EventKind.START) {
      run.laneOwner[lane] = lane;
      run.laneId[lane] = at.value(0);
    } else if (kind == EventKind.THREAD) {
      run.laneOwner[lane] = Run.NONE;
    } else if (kind == EventKind.STRAND) {
      run.laneOwner[lane] =
          at.owner() == TruthLog.NO_LANE ? Run.NONE : run.laneOwner[firstLane + at.owner()];
    }
  }

  private boolean beginsLane(int event) {
    return switch (run.kind(event)) {
      case START, STRAND, THREAD, ROOT -> true;
      case DEAD_LETTER -> event >= run.nodeFirstLone[run.node(event)];
      default -> false;
    };
  }

  /** Gives receives their sends' types, and sends a receive. Returns the links that do not fit. */
  private LongArrayList linkBack(int from, int to) {
    var more = new LongArrayList();
    for (int event = from; event < to; event++) {
      int cause = run.opens(event) ? run.link[event] : Run.NONE;
      if (cause == Run.NONE) {
        continue;
      }
      EventKind kind = run.kind(event);
      boolean possible =
          switch (run.kind(cause)) {
            case SEND, ROOT -> kind != EventKind.ASIDE;
            case STOP -> kind == EventKind.WAIT;
            case DEAD_LETTER -> kind == EventKind.RECEIVE;
            default -> kind == EventKind.ASIDE;
          };
      if (!possible) {
        throw new CannotVerify(
            "The log of " + run.nodeName(event) + " has a " + kind + " of a " + run.kind(cause));
      }
      if (run.isSend(cause) && kind != EventKind.START) {
        run.traits[event] = (char) (kind.ordinal() << Run.KIND_SHIFT | run.type(cause));
      }
      if (!run.isSend(cause) || !Run.INTS.compareAndSet(run.link, cause, Run.NONE, event)) {
        more.add(Pairs.pack(cause, event));
      }
    }
    return more;
  }
}
