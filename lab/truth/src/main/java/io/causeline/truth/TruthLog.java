package io.causeline.truth;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * What one run of one node writes about itself. Any thread may call it. When a call returns, its
 * record is in a memory-mapped file and survives the death of the process.
 *
 * <p>A <em>lane</em> is an incarnation of an actor, or a continuation: something with an order of
 * its own. Call {@link #send} just before the message leaves, put the returned id in the message,
 * and call {@link #receive} with it as the step begins. Steps are counted from those calls, so log
 * every step.
 */
public final class TruthLog implements AutoCloseable {
  /** The owner of a continuation that no actor set up. */
  public static final int NO_LANE = -1;

  private static final int WINDOW_BYTES = 8 << 20;

  private final int number;
  private final TruthClock clock;
  private final @Nullable FileChannel file;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;
  private int position;
  private int recordStart;
  private long events;
  private int lanes;
  private int lastLane = NO_LANE;
  private int sameLane;
  private long lastMicros;
  private long statedError;
  private boolean closed;

  private TruthLog(
      @Nullable FileChannel file, int number, String name, Schema schema, TruthClock clock)
      throws IOException {
    if (number < 0 || number >= EventIds.NODES_MAX) {
      throw new IllegalArgumentException("A node's number must be below " + EventIds.NODES_MAX);
    }
    this.file = file;
    this.number = number;
    this.clock = clock;
    var bytes = new ByteArrayOutputStream();
    var header = new DataOutputStream(bytes);
    header.writeInt(number);
    header.writeUTF(name);
    schema.writeTo(header);
    makeRoom(Format.PREAMBLE_BYTES + bytes.size());
    window.putInt(4, Format.VERSION).putInt(8, bytes.size());
    window.put(Format.PREAMBLE_BYTES, bytes.toByteArray());
    VarHandle.releaseFence();
    window.putInt(0, Format.MAGIC);
    position = Format.PREAMBLE_BYTES + bytes.size();
  }

  /**
   * Creates a node's file.
   *
   * @param number unique in the run across all machines; a restarted node needs a new one
   * @param name the name by which the monitors know the node
   */
  public static TruthLog create(
      Path folder, int number, String name, Schema schema, TruthClock clock) throws IOException {
    Path path = Truth.file(Files.createDirectories(folder), number);
    if (Files.exists(path)) {
      throw new IOException(path + " is from an earlier run; give each run a new folder");
    }
    FileChannel file =
        FileChannel.open(
            path, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE);
    return new TruthLog(file, number, name, schema, clock);
  }

  /** A log with no file, to be read back through {@link Truth#of}. */
  public static TruthLog inMemory(int number, String name, Schema schema, TruthClock clock) {
    try {
      return new TruthLog(null, number, name, schema, clock);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An actor or incarnation that no logged send spawned begins. Returns its lane. */
  public int start(ActorKind kind, long id) {
    return start(kind, id, EventIds.NONE);
  }

  /** An actor begins, after its parent sent {@link Schema#SPAWN}. Returns its lane. */
  public synchronized int start(ActorKind kind, long id, long spawn) {
    begin();
    put(kind.index());
    putSigned(id);
    putCause(spawn);
    commit(EventKind.START);
    return newLane();
  }

  /**
   * A step begins. {@code send} is {@link EventIds#NONE} if no log holds the message's send. A
   * listener for dead letters gives the dead letter.
   */
  public synchronized long receive(int lane, long send) {
    return caused(EventKind.RECEIVE, lane, send);
  }

  /** Returns the id for the message to carry. Values beyond the type's fields are ignored. */
  public synchronized long send(int lane, MessageType type, long... values) {
    begin();
    putLane(lane);
    putMessage(type, values);
    return commit(EventKind.SEND);
  }

  /** A send from outside any actor or continuation. */
  public synchronized long rootSend(MessageType type, long... values) {
    begin();
    putMessage(type, values);
    return commit(EventKind.ROOT);
  }

  /**
   * A continuation begins. Returns its lane.
   *
   * @param owner the lane of the actor or continuation that set it up, or {@link #NO_LANE}
   * @param setUp the owner's send of {@link Schema#TIMER} or {@link Schema#CALLBACK}
   */
  public synchronized int continuation(int owner, long setUp) {
    begin();
    put(owner + 1L);
    putCause(setUp);
    commit(EventKind.STRAND);
    return newLane();
  }

  /** A thread's strand begins. Returns its lane, whose sends are roots in one order. */
  public synchronized int thread(Surroundings surroundings) {
    begin();
    put(surroundings.ordinal());
    commit(EventKind.THREAD);
    return newLane();
  }

  /** A lane reads its own future's result: an ask's reply, or a {@link Schema#COMPLETION}. */
  public synchronized long join(int lane, long send) {
    return caused(EventKind.JOIN, lane, send);
  }

  /** A lane reads a result that does not cause what follows: a cached one, or one in a stream. */
  public synchronized long waited(int lane, long send) {
    return caused(EventKind.WAIT, lane, send);
  }

  /**
   * The actor runs outside a step. What it sends from now on is caused by {@code cause}: an earlier
   * receive of its own for a persistence callback, or {@link EventIds#NONE} for a signal.
   */
  public synchronized long aside(int lane, long cause) {
    return caused(EventKind.ASIDE, lane, cause);
  }

  public synchronized long fail(int lane) {
    begin();
    putLane(lane);
    return commit(EventKind.FAIL);
  }

  public synchronized long stop(int lane) {
    begin();
    putLane(lane);
    return commit(EventKind.STOP);
  }

  public synchronized long deadLetter(long send) {
    begin();
    putCause(send);
    return commit(EventKind.DEAD_LETTER);
  }

  /** A message is lost because its recipient has made this stop. It takes up a lane's number. */
  public synchronized long deadLetter(long send, long stop) {
    int lane = thread(Surroundings.DEAD_LETTERS);
    foundGone(lane, stop);
    return caused(EventKind.DEAD_LETTER, lane, send);
  }

  /** A lane learns, with no message, that an actor of this node has made this stop. */
  public synchronized long foundGone(int lane, long stop) {
    return waited(lane, stop);
  }

  /** Marks the time up to which the node ran. Call it only after its last actor has stopped. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    stateClock();
    closed = true;
    if (file != null) {
      file.truncate(windowStart + position).close();
    }
  }

  /** How many bytes of the file are whole records, and so will never change. */
  public synchronized long size() {
    return windowStart + position;
  }

  synchronized ByteBuffer bytesInMemory() {
    return ByteBuffer.wrap(window.array(), 0, position).slice();
  }

  private long caused(EventKind kind, int lane, long cause) {
    begin();
    putLane(lane);
    putCause(cause);
    return commit(kind);
  }

  private int newLane() {
    lastLane = lanes;
    return lanes++;
  }

  private void begin() {
    if (clock.errorMicros() > statedError) {
      stateClock();
    }
    beginRecord();
  }

  private void stateClock() {
    statedError = Math.max(statedError, clock.errorMicros());
    beginRecord();
    put(statedError);
    publish(Format.CLOCK);
  }

  private void beginRecord() {
    if (closed) {
      throw new IllegalStateException("The ground-truth log of node " + number + " is closed");
    }
    if (window.capacity() - position < Format.RECORD_BYTES_MAX) {
      makeRoom(Format.RECORD_BYTES_MAX);
    }
    recordStart = position++;
    sameLane = 0;
    long now = Math.max(lastMicros, clock.micros());
    put(now - lastMicros);
    lastMicros = now;
  }

  private long commit(EventKind kind) {
    publish((kind.ordinal() + 1) | sameLane);
    return EventIds.of(number, ++events);
  }

  /** The tag goes in last, so that a record cut short by a kill reads as the log's end. */
  private void publish(int tag) {
    VarHandle.releaseFence();
    window.put(recordStart, (byte) tag);
  }

  private void makeRoom(int bytes) {
    if (file == null) {
      window = ByteBuffer.allocate(2 * (position + bytes)).put(0, window, 0, position);
      return;
    }
    try {
      windowStart += position;
      position = 0;
      window = file.map(FileChannel.MapMode.READ_WRITE, windowStart, WINDOW_BYTES + (long) bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void putLane(int lane) {
    if (lane == lastLane) {
      sameLane = Format.SAME_LANE;
    } else {
      put(lane);
      lastLane = lane;
    }
  }

  private void putMessage(MessageType type, long[] values) {
    put(type.index());
    for (int i = 0, count = type.fields().size(); i < count; i++) {
      putSigned(values[i]);
    }
  }

  private void putCause(long cause) {
    if (cause == EventIds.NONE) {
      put(0);
    } else if (EventIds.node(cause) == number) {
      put(1);
      put(events - EventIds.index(cause));
    } else {
      put(EventIds.node(cause) + 2L);
      put(EventIds.index(cause));
    }
  }

  private void putSigned(long value) {
    put((value << 1) ^ (value >> 63));
  }

  private void put(long value) {
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      window.put(position++, (byte) (rest | 0x80));
      rest >>>= 7;
    }
    window.put(position++, (byte) rest);
  }
}
