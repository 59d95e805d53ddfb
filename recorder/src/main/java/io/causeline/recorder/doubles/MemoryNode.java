package io.causeline.recorder.doubles;

import io.causeline.recorder.Application;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.fields.AllowedMethods;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.encode.Encoder;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.ForkedSend;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A recorder with no thread and no socket, for tests: it makes a batch whenever it is asked to. */
public final class MemoryNode {
  private static final byte[] HASH_KEY =
      "for tests, and no secret".getBytes(StandardCharsets.UTF_8);

  private KeyedHash hash = new KeyedHash(HASH_KEY);
  private final MeasuredClock clock;
  private final Application application;
  private final Encoder encoder;
  private final Recorder recorder;
  private boolean closed;

  /** Uses the machine's monotonic clock as cluster time. */
  public MemoryNode(int node, CapturePlan plan, Consumer<byte[]> batches) {
    this(node, plan, 1 << 17, System::nanoTime, batches);
  }

  /** Uses the given clock, which must be positive and never fall, as cluster time. */
  public MemoryNode(
      int node, CapturePlan plan, int ringRecords, LongSupplier nanos, Consumer<byte[]> batches) {
    this(1, node, plan, ringRecords, nanos, batches);
  }

  /** In the cluster 0, ids have no secret, as under the agents before 0.8.0. */
  public MemoryNode(
      long cluster,
      int node,
      CapturePlan plan,
      int ringRecords,
      LongSupplier nanos,
      Consumer<byte[]> batches) {
    clock = new MeasuredClock(nanos, 0);
    setClock();
    RecordWriter recordWriter = new RecordWriter();
    recordWriter.methods = AllowedMethods.parse("*");
    Segment segment = Segment.onHeap(ringRecords);
    application = new Application(recordWriter, segment, nanos);
    Identity identity = new Identity("", 0, cluster, node, 0);
    encoder = new Encoder(segment, application, identity, 0, clock, 0, 1 << 30, batches);
    encoder.use(plan, hash, false);
    recorder =
        new Recorder(
            recordWriter,
            new Recorder.Lifecycle() {
              @Override
              public boolean awaitPlan(Duration limit) {
                return true;
              }

              @Override
              public void suspend(boolean suspended) {
                throw new UnsupportedOperationException("a memory node has no sender to suspend");
              }

              @Override
              public void close() {
                finish(true);
              }
            });
  }

  public void forksAre(List<ForkedSend> sends) {
    application.forksAre(sends);
  }

  /** Call it before the first record. */
  public synchronized void setService(String service) {
    encoder.setService(service);
  }

  public Recorder recorder() {
    return recorder;
  }

  public synchronized void use(CapturePlan plan, boolean off) {
    encoder.use(plan, hash, off);
  }

  /** It is as before its first registration, until the next {@link #use}. */
  public void unregister() {
    application.unassign();
  }

  /** From the next {@link #use} on, it sends nothing that the plan hashes. */
  public synchronized void dropHashKey() {
    hash = KeyedHash.NONE;
  }

  /** Does what a monitor's answer does: it ends the growth of the clock's error by drift. */
  public void setClock() {
    setClock(0);
  }

  /** The same, where the monitor's own clock has an error. */
  public synchronized void setClock(int errorMicros) {
    long micros = clock.localNanos() / 1000;
    clock.sample(micros * 1000, micros * 1000, micros, errorMicros);
  }

  /** The same after a freeze, in which cluster time has gone on by so much without its clock. */
  public synchronized void setClockAhead(long micros) {
    long local = clock.localNanos();
    clock.sample(local, local, local / 1000 + micros, 0);
  }

  /** Makes a batch of each slice of time that has ended, as a real sender does. */
  public synchronized void flushWholeSlices() {
    if (!closed) {
      encoder.drain(new Yielding());
    }
  }

  /** Does the same, and then makes a batch of whatever has been recorded since. */
  public void flush() {
    finish(false);
  }

  /** From now on it makes no batch, until {@link #finishKilled}. */
  public synchronized void kill() {
    closed = true;
  }

  /** Does what the sender does that finds it killed. */
  public synchronized void finishKilled() {
    setClock();
    encoder.finishKilled(clock.latestPossible(), new Yielding());
  }

  private synchronized void finish(boolean last) {
    if (!closed) {
      closed = last;
      if (last) {
        encoder.stopWaitingForHolds();
      }
      encoder.drain(new Yielding());
      encoder.finishNow(last);
    }
  }
}
