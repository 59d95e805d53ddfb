package io.causeline.recorder;

import io.causeline.wire.Actor;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchWriter;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import java.util.Objects;
import java.util.function.Consumer;

/** Drains one registration's ring into batches, and says how far they are complete. */
final class Encoder {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int RELEASE_EVERY = 256;
  private static final int GIVE_WAY_EVERY = 16;

  /** Leaves room for what is recorded while the sender notices. */
  private static final long SEQ_MAX = (1L << 40) - (1L << 30);

  private final Scribe scribe;
  private final Registration node;
  private final int epochBytesMax;
  private final Consumer<byte[]> sink;
  private final BatchWriter writer;
  private long head;
  private long watermark;
  private long declaredThrough;
  private int epochBytes;

  /** A clock's error holds for every record in the ring, however many batches those become. */
  private int clockError;

  private boolean caughtUp;

  /** Once the head reaches this position, the watermark may move to this time. */
  private long awaitedTail;

  private long awaitedTime;
  private int planVersion;
  private int oldestPlanInBatch = Integer.MAX_VALUE;
  private boolean off;
  private boolean offInBatch;

  Encoder(Scribe scribe, Registration node, int epochBytesMax, Consumer<byte[]> sink) {
    this.scribe = scribe;
    this.node = node;
    this.epochBytesMax = epochBytesMax;
    this.sink = sink;
    writer = new BatchWriter(node.node());
    node.clock().start();
    watermark = node.clock().now() - 1;
    declaredThrough = watermark;
    awaitedTime = watermark;
    scribe.register(node);
  }

  /** Records under this plan from now on, unless the node is switched off. */
  void use(CapturePlan plan, KeyedHash hash, boolean switchedOff) {
    planVersion = plan.version();
    oldestPlanInBatch = Math.min(oldestPlanInBatch, planVersion);
    off = switchedOff;
    offInBatch |= off;
    scribe.use(off || exhausted() ? null : new Recording(node, new Catalog(plan, hash)));
  }

  /** Owns up to anything that happened before the first plan, which came this long too late. */
  void confessStart(long lateNanos) {
    if (scribe.losses.takeMissed()) {
      long now = node.clock().now();
      long from = Math.max(0, now - lateNanos / 1000 - 1);
      writer.notice(
          new Notice.Loss(from, now, Notice.Scope.ALL, "it ran before it reached a monitor"));
    }
  }

  /** Encodes what is published, and returns how many records that was. */
  int drain(Courtesy courtesy) {
    Ring ring = node.ring();
    // The time first: a record that is claimed after the tail is read has no earlier clock.
    long time = node.clock().now() - 1;
    long tail = ring.tail();
    if (Ring.seq(head) >= Ring.seq(awaitedTail)) {
      awaitedTail = tail;
      awaitedTime = time;
    }
    caughtUp = false;
    int count = 0;
    for (int slot; head != tail && (slot = ring.published(head)) >= 0; ) {
      if (count % GIVE_WAY_EVERY == 0) {
        courtesy.giveWay();
      }
      if (count % Ring.FETCH_AHEAD == 0) {
        ring.fetchActors(head, tail);
      }
      Reading reading = ring.reading(slot);
      encode(ring, slot, reading);
      head = Ring.after(head, reading.fields().length);
      if (++count % RELEASE_EVERY == 0) {
        ring.release(head);
      }
      if (writer.size() >= BATCH_BYTES) {
        finishBatch(false);
      }
    }
    ring.release(head);
    caughtUp = head == tail;
    if (caughtUp) {
      watermark = Math.max(watermark, time);
    } else if (Ring.seq(head) >= Ring.seq(awaitedTail)) {
      watermark = Math.max(watermark, awaitedTime);
    }
    if (exhausted()) {
      scribe.use(null);
      scribe.losses.fromNowOn("it has used up its record ids and must be restarted");
    }
    return count;
  }

  private boolean exhausted() {
    return Ring.seq(head) > SEQ_MAX;
  }

  /** Whether no thread is in the middle of a record. */
  boolean isDrained() {
    return head == node.ring().tail();
  }

  void finishBatch(boolean last) {
    if (offInBatch) {
      long to = node.clock().now();
      writer.notice(
          new Notice.Loss(declaredThrough + 1, to, Notice.Scope.ALL, "it was switched off"));
    }
    scribe.losses.take(declaredThrough + 1, node.clock()).forEach(writer::notice);
    int error = Math.max(clockError, node.clock().takeError());
    clockError = caughtUp ? 0 : error;
    byte[] batch = writer.finish(watermark, error, oldestPlanInBatch, last);
    declaredThrough = watermark;
    offInBatch = off;
    oldestPlanInBatch = planVersion;
    // A spool drops whole epochs, so an epoch must be well under its size.
    epochBytes = BatchHeader.read(batch).startsEpoch() ? batch.length : epochBytes + batch.length;
    if (epochBytes > epochBytesMax) {
      writer.startEpoch();
    }
    sink.accept(batch);
  }

  long watermark() {
    return watermark;
  }

  private void encode(Ring ring, int slot, Reading reading) {
    if (ring.abandoned(slot)) {
      encodePlaceholder();
      return;
    }
    RoleReader role = reading.role();
    oldestPlanInBatch = Math.min(oldestPlanInBatch, role.catalog.plan.version());
    KeyedHash hash = role.catalog.hash;
    ActorState actor = ring.takeActor(slot);
    actor.useWriter(node.generation());
    long tick = ring.tick(slot);
    long record =
        writer.begin(
            ring.kind(slot),
            Stamp.clock(tick),
            actor,
            role.role,
            switch (role.idForm) {
              case CLEAR -> actor.id;
              case HASHED -> Objects.requireNonNull(hash.of(actor.id));
              case WITHHELD -> Values.UNREADABLE;
            },
            ring.step(slot),
            ring.onStrand(slot),
            ring.previous(slot));
    int index = Stamp.index(tick);
    writer.cause(possibleCause(ring.cause(slot), index, record), index).message(reading.shape());
    boolean[] hashed = reading.hashed();
    for (int field = 0; field < hashed.length; field++) {
      int at = ring.valueSlot(head, field);
      if (hashed[field]) {
        writer.value(hash.of(ring.values.take(at)));
      } else if (ring.values.isWhole(at)) {
        writer.value(ring.values.whole(at));
      } else {
        writer.value(ring.values.take(at));
      }
    }
  }

  /** A stamp comes from outside, and one that cannot be right must not spoil the batch. */
  private long possibleCause(long cause, int index, long record) {
    if (!Stamp.isRecord(cause)) {
      return cause;
    }
    boolean possible =
        Stamp.node(cause) == node.node()
            ? cause < record
            : Stamp.node(cause) != 0 && index != Stamp.OWN;
    return possible ? cause : Stamp.UNKNOWN;
  }

  /** Fills the seq of a record whose thread ran out of stack. */
  private void encodePlaceholder() {
    scribe.losses.once("a thread ran out of stack while it recorded");
    long clock = node.clock().now();
    writer.begin(RecordKind.ASIDE, clock, new Actor(), Role.THREAD, "", 0, true, Stamp.UNKNOWN);
    writer.cause(Stamp.UNKNOWN, 0).message(null);
  }
}
