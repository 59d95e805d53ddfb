package io.causeline.truth;

import java.nio.ByteBuffer;

/** Reads one node's events in the order written, allocating nothing. For one thread. */
public final class Cursor {
  private static final EventKind[] KINDS = EventKind.values();

  private final NodeLog log;
  private final int[] fieldCounts;
  private final long[] values = new long[Schema.FIELDS_MAX];
  private ByteBuffer chunk;
  private int offset;
  private long next;
  private long position;
  private long index;
  private long micros;
  private long errorMicros;
  private int lanes;
  private int lane = TruthLog.NO_LANE;
  private EventKind kind = EventKind.START;
  private boolean lone;
  private int type;
  private long cause;
  private int owner;

  Cursor(NodeLog log) {
    this.log = log;
    fieldCounts = log.schema().messages().stream().mapToInt(t -> t.fields().size()).toArray();
    chunk = log.chunks[0];
    next = log.firstRecord;
  }

  /** Moves to the next event. At the end, {@link #micros} is the last time that the node ran. */
  public boolean next() {
    while (next < log.size) {
      int tag = tagAt(next);
      if (tag == 0) {
        return false;
      }
      position = next;
      int start = offset - 1;
      micros += get();
      if (tag == Format.CLOCK) {
        errorMicros = get();
        next += offset - start;
      } else {
        readBody(tag);
        next += offset - start;
        index++;
        return true;
      }
    }
    return false;
  }

  /**
   * Reads the event at a {@link #position} seen before. Only {@link #kind}, {@link #type} and
   * {@link #value} are then meaningful, and this cursor can no longer be used with {@link #next}.
   */
  public void reread(long recordPosition) {
    int tag = tagAt(recordPosition);
    get();
    readBody(tag);
  }

  public long position() {
    return position;
  }

  public long id() {
    return EventIds.of(log.number(), index);
  }

  public EventKind kind() {
    return kind;
  }

  public long micros() {
    return micros;
  }

  public long errorMicros() {
    return errorMicros;
  }

  /**
   * Lanes are numbered from 0 as they begin. Roots have none, nor do dead letters that missed no
   * actor.
   */
  public int lane() {
    return lone ? TruthLog.NO_LANE : lane;
  }

  /** The index of a send's message type, a start's actor kind, or a thread's surroundings. */
  public int type() {
    return type;
  }

  /** A send's field; for a start, value 0 is the actor's id. */
  public long value(int field) {
    return values[field];
  }

  /** The event that this one receives or resumes, or {@link EventIds#NONE}. */
  public long cause() {
    return cause;
  }

  /** The lane that set up the continuation that begins here. */
  public int owner() {
    return owner;
  }

  private int tagAt(long at) {
    chunk = log.chunks[(int) (at >>> NodeLog.CHUNK_BITS)];
    offset = (int) (at & ((1 << NodeLog.CHUNK_BITS) - 1));
    return chunk.get(offset++);
  }

  private void readBody(int tag) {
    kind = KINDS[(tag & Format.KIND_MASK) - 1];
    cause = EventIds.NONE;
    lone =
        kind == EventKind.ROOT || (kind == EventKind.DEAD_LETTER && (tag & Format.SAME_LANE) == 0);
    switch (kind) {
      case START -> {
        lane = lanes++;
        type = (int) get();
        values[0] = getSigned();
        readCause();
      }
      case STRAND -> {
        lane = lanes++;
        owner = (int) get() - 1;
        readCause();
      }
      case THREAD -> {
        lane = lanes++;
        type = (int) get();
      }
      case RECEIVE, JOIN, WAIT, ASIDE -> {
        readLane(tag);
        readCause();
      }
      case SEND -> {
        readLane(tag);
        readMessage();
      }
      case ROOT -> readMessage();
      case FAIL, STOP -> readLane(tag);
      case DEAD_LETTER -> readCause();
    }
  }

  private void readLane(int tag) {
    if ((tag & Format.SAME_LANE) == 0) {
      lane = (int) get();
    }
  }

  private void readMessage() {
    type = (int) get();
    for (int i = 0; i < fieldCounts[type]; i++) {
      values[i] = getSigned();
    }
  }

  private void readCause() {
    long where = get();
    if (where == 1) {
      cause = EventIds.of(log.number(), index - get());
    } else if (where > 1) {
      cause = EventIds.of((int) where - 2, get());
    }
  }

  private long getSigned() {
    long folded = get();
    return (folded >>> 1) ^ -(folded & 1);
  }

  private long get() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = chunk.get(offset++);
      value |= (part & 0x7fL) << shift;
      if (part >= 0) {
        return value;
      }
    }
  }
}
