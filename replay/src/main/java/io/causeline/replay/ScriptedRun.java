package io.causeline.replay;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Elements;
import io.causeline.wire.EventKind;
import io.causeline.wire.Homes;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a run, told one event at a time in causal order, into the batches that its agents would
 * have sent. All nodes share one exact clock that never goes back, so nothing depends on the
 * machine or the moment, and event ids are the same every time.
 */
final class ScriptedRun {
  private static final long BATCH_MICROS = 100_000;

  /** Names a send as its stamp does. */
  record Cause(long record, int index) {
    static final Cause NONE = new Cause(Stamp.NONE, 0);
    static final Cause UNKNOWN = new Cause(Stamp.UNKNOWN, 0);
  }

  /** One incarnation of an actor, or a thread. */
  private static final class Owner extends Actor {
    final int node;
    final Role role;
    final Object id;
    long step;

    Owner(int node, Role role, Object id) {
      this.node = node;
      this.role = role;
      this.id = id;
    }
  }

  /** Something with an order of its own: an incarnation, or a continuation. */
  static final class Lane {
    private final Owner owner;
    private final boolean strand;
    private long last = Stamp.NONE;
    private long head = Stamp.NONE;
    private int sendsSinceLast;
    private boolean sendsRoots;

    private Lane(Owner owner, boolean strand) {
      this.owner = owner;
      this.strand = strand;
    }

    /** The record that causes what this lane now sends, for an aside to resume. */
    Cause head() {
      return new Cause(head, Stamp.OWN);
    }

    /** Of an actor that has stopped: what those name who find it gone. */
    Cause end() {
      return new Cause(last, 1);
    }
  }

  /** An entity's incarnation that has not stopped. */
  private record Running(int node, String kind, Object id, int home) {}

  private final Set<Running> running = new HashSet<>();
  private final Map<Mark, Shape> marks = new EnumMap<>(Mark.class);
  private final PlanReader reader;
  private final int planVersion;
  private final BatchSink sink;
  private final List<BatchWriter> writers;
  private final List<Owner> threads;
  private long now;
  private long watermark;

  ScriptedRun(CapturePlan plan, int nodes, long startMicros, BatchSink sink) {
    this(plan, Set.of(), nodes, startMicros, sink);
  }

  /** The application's own classes hide their namesakes in the framework. */
  ScriptedRun(
      CapturePlan plan, Set<String> ownClasses, int nodes, long startMicros, BatchSink sink) {
    this.reader = new PlanReader(plan, ownClasses);
    this.planVersion = plan.version();
    this.sink = sink;
    this.writers = IntStream.rangeClosed(1, nodes).mapToObj(BatchWriter::new).toList();
    this.threads =
        IntStream.rangeClosed(1, nodes)
            .mapToObj(n -> new Owner(n, Role.THREAD, "outside"))
            .toList();
    this.now = startMicros;
    this.watermark = startMicros - 1;
  }

  long now() {
    return now;
  }

  /** Moves the clock on. An earlier time is taken as the present, as a hybrid clock takes it. */
  void advanceTo(long micros) {
    // Strides double, so that a day of quiet costs twenty heartbeats.
    long stride = BATCH_MICROS;
    for (; micros > watermark + stride; stride *= 2) {
      flush(watermark + stride, false);
    }
    // A batch is kept for as long as the slice in which it begins, so that must be near its
    // records.
    if (stride > 2 * BATCH_MICROS && micros > watermark + BATCH_MICROS) {
      flush(Slices.firstMicro(Slices.of(micros)) - 1, false);
    }
    now = Math.max(now, micros);
  }

  /** Every node exits cleanly, just after the last event. */
  void end() {
    flush(now + 1, true);
  }

  /** An actor starts; {@code spawn} is {@link Cause#NONE} if nothing spawned it. */
  Lane start(int node, ActorClass actorClass, Object id, Cause spawn) {
    Role role = reader.role(actorClass, id.toString());
    // One actor system runs one incarnation at a time, so a twin has another.
    int system = 0;
    while (actorClass.entity() && !running.add(new Running(node, role.kind(), id, system))) {
      system++;
    }
    Lane lane =
        new Lane(new Owner(node, system == 0 ? role : role.at(Homes.of(0, system)), id), false);
    begin(RecordKind.START, lane, spawn, Stamp.isRecord(spawn.record()) ? Message.SPAWN : null);
    return lane;
  }

  void receive(Lane lane, Cause send, Message message) {
    lane.owner.step++;
    begin(RecordKind.STEP, lane, send, message);
  }

  Cause send(Lane lane, Message message) {
    // A thread sets up a continuation with no record of its own, once it has a record to name.
    if (lane.sendsRoots
        && (lane.last == Stamp.NONE || !message.isBuiltIn() || message.isCrossing())) {
      return new Cause(write(RecordKind.ROOT, lane, lane.head(), message), 0);
    }
    if (message.isCrossing()
        || !reader.shape(message.type(), EventKind.SEND, lane.owner.role).types().isEmpty()) {
      return new Cause(write(RecordKind.SEND, lane, lane.head(), message), 0);
    }
    if (lane.sendsSinceLast == Stamp.INDEX_MAX) {
      write(RecordKind.ASIDE, lane, lane.head(), null);
    }
    return new Cause(lane.last, ++lane.sendsSinceLast);
  }

  Cause rootSend(int node, Message message) {
    return new Cause(write(RecordKind.ROOT, threadLane(node), Cause.NONE, message), 0);
  }

  /** A continuation begins; {@code owner} is null if no actor set it up. */
  Lane strand(int node, @Nullable Lane owner, Cause setUp, Message message) {
    Lane lane = owner == null ? threadLane(node) : new Lane(owner.owner, true);
    begin(RecordKind.STRAND, lane, setUp, message);
    return lane;
  }

  /** A thread's strand begins. It has no record until it sends or waits. */
  Lane thread(int node) {
    Lane lane = threadLane(node);
    lane.sendsRoots = true;
    return lane;
  }

  void join(Lane lane, Cause send, Message message) {
    begin(RecordKind.JOIN, lane, send, message);
  }

  /** The lane reads a result that comes before what follows, but does not cause it. */
  void waited(Lane lane, Cause send, Message message) {
    write(RecordKind.WAIT, lane, send, message);
  }

  /** The actor runs outside a step, resuming an earlier record of its own, or none. */
  void aside(Lane lane, Cause resumed) {
    begin(RecordKind.ASIDE, lane, resumed, null);
  }

  /** The actor persists a message, which causes what it does next, or leaves one unhandled. */
  Cause note(Lane lane, EventKind event, Message message) {
    if (message.isCrossing()
        || !reader.shape(message.type(), event, lane.owner.role).types().isEmpty()) {
      long record = write(RecordKind.SEND, event, lane, lane.head(), message);
      lane.head = event == EventKind.PERSIST ? record : lane.head;
      return new Cause(record, 0);
    }
    return Cause.NONE;
  }

  void fail(Lane lane) {
    write(RecordKind.FAIL, lane, lane.head(), null);
  }

  void stop(Lane lane) {
    Owner owner = lane.owner;
    running.remove(new Running(owner.node, owner.role.kind(), owner.id, owner.role.home()));
    write(RecordKind.STOP, lane, lane.head(), null);
  }

  /** Ends a thread's strand. Returns what a listener receives. */
  Cause deadLetter(Lane thread, Cause send, Message message) {
    return new Cause(write(RecordKind.DEAD_LETTER, thread, send, message), 0);
  }

  /** Writes a built-in record, with a value for each of its mark's fields. */
  void mark(RecordKind kind, Lane lane, Cause cause, Mark mark, Object... values) {
    BatchWriter writer = open(kind, lane, cause);
    writer.message(marks.computeIfAbsent(mark, Mark::newShape));
    for (Object value : values) {
      writer.value(value);
    }
  }

  private Lane threadLane(int node) {
    return new Lane(threads.get(node - 1), true);
  }

  /** Writes a record that causes whatever the lane sends next. */
  private void begin(RecordKind kind, Lane lane, Cause cause, @Nullable Message message) {
    lane.head = write(kind, lane, cause, message);
  }

  private long write(RecordKind kind, Lane lane, Cause cause, @Nullable Message message) {
    return write(kind, kind.event(), lane, cause, message);
  }

  private long write(
      RecordKind kind,
      @Nullable EventKind event,
      Lane lane,
      Cause cause,
      @Nullable Message message) {
    Owner owner = lane.owner;
    BatchWriter writer = open(kind, lane, cause);
    if (message == null) {
      writer.message(null);
    } else {
      Shape shape = reader.shape(message.type(), event, owner.role);
      writer.message(event == null || event == kind.event() ? shape : shape.standingFor(event));
      for (String field : shape.fields()) {
        int at = message.type().fields().indexOf(field);
        Object value = at < 0 ? Values.UNREADABLE : message.values().get(at);
        writer.value(value instanceof List<?> all ? new Elements(new ArrayList<>(all)) : value);
      }
    }
    if (writer.size() > BatchHeader.BATCH_BYTES_MAX / 4) {
      flush(now - 1, false);
    }
    return lane.last;
  }

  private BatchWriter open(RecordKind kind, Lane lane, Cause cause) {
    Owner owner = lane.owner;
    BatchWriter writer = writers.get(owner.node - 1);
    lane.last =
        writer.begin(kind, now, owner, owner.role, owner.id, owner.step, lane.strand, lane.last);
    lane.sendsSinceLast = 0;
    return writer.cause(cause.record(), cause.index());
  }

  private void flush(long through, boolean last) {
    watermark = through;
    List<byte[]> batches = new ArrayList<>();
    writers.forEach(writer -> batches.add(writer.finish(through, 0, planVersion, last)));
    sink.accept(batches, through);
  }
}
