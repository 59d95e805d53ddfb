package io.causeline.recorder.shipper.encode;

import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.ring.FoundNames;
import io.causeline.recorder.ring.HalfWrittenSlots;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.RingReader;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Ties;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SavedSegment;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.BatchWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drains one node's ring into batches, and says how far they are complete. All nodes end a batch at
 * the same times, the multiples of {@link #SLICE_MICROS}, so that monitors can check a whole slice.
 */
public final class Encoder {
  public static final long SLICE_MICROS = 100_000;

  private static final int BATCH_BYTES_MAX = 1 << 20;

  /** After a pause, one batch stands for all further slices that are empty. */
  private static final int EMPTY_BATCHES_MAX = 20;

  private final Segment segment;
  private final @Nullable SavedNode saved;
  private final RecordingOrder.Node node;
  private final Consumer<RecordingOrder> application;
  private final MeasuredClock clock;
  private final int batchBytesMax;
  private final Consumer<byte[]> sink;
  private final RingReader ring;
  private final Losses losses;
  private final Ties ties;
  private final FoundNames foundNames;
  private final BatchWriter writer;
  private final RecordCopier copier;

  /** Events may have gone unrecorded since this cluster time. */
  private final long wantedSince;

  private long watermark;
  private long declaredThrough;

  /** Every record with this clock or an earlier one is published. */
  private long completeThrough;

  /** Once so many slots are published, the records are complete through this time. */
  private record Awaited(long count, long time) {}

  private final Deque<Awaited> awaited = new ArrayDeque<>();
  private boolean waitsForHolds = true;

  /**
   * A clock's error holds for every record that is in the ring when it is found, and for the time
   * in which those may truly have been made.
   */
  private record ClockError(int micros, long untilCount, long untilTime) {}

  /** The largest is first, and the first to end. */
  private final Deque<ClockError> clockErrors = new ArrayDeque<>();

  /** The latest assignment, and whether the application has yet to take it up. */
  private int assigned;

  private int assignedVersion;
  private boolean assignedOff;
  private boolean awaitsApplication;

  /** No batch is made until the application has taken up an assignment. */
  private boolean begun;

  private boolean ranUnheard;

  private int planVersion;
  private long planSince;
  private int oldestPlanInBatch = Integer.MAX_VALUE;
  private boolean offInBatch;

  /**
   * Begins a node, whose records are those that are claimed from now on.
   *
   * @param wantedSince the local time since which events may have gone unrecorded
   */
  public Encoder(
      Segment segment,
      RecordingOrder.Follower application,
      Identity identity,
      long trustedFrom,
      MeasuredClock clock,
      long wantedSince,
      int spoolBytes,
      Consumer<byte[]> sink) {
    this.segment = segment;
    saved = SavedSegment.nodeOf(segment);
    this.application = application::follow;
    this.clock = clock;
    batchBytesMax = Math.min(BATCH_BYTES_MAX, spoolBytes / 8);
    this.sink = sink;
    ring = new RingReader(segment);
    losses = new Losses(segment.memory);
    ties = new Ties(segment.memory);
    foundNames = new FoundNames(segment.memory);
    writer = new BatchWriter(identity.node());
    copier = new RecordCopier(identity.node(), segment, ring, writer, losses, clock);
    if (saved != null) {
      saved.begin(identity);
    }
    clock.start(segment);
    watermark = clock.now() - 1;
    this.wantedSince = Math.max(0, watermark - (clock.localNanos() - wantedSince) / 1000);
    declaredThrough = watermark;
    completeThrough = watermark;
    int generation = segment.nextAssignment();
    node =
        new RecordingOrder.Node(
            generation, identity.cluster(), identity.node(), trustedFrom, ring.claimed());
  }

  /** Goes on after a killed sender's latest batch, only to {@link #finishKilled}. */
  public Encoder(
      Segment segment,
      BatchHeader latest,
      SavedNode.Readings readings,
      byte[] tables,
      KeyedHash hash,
      MeasuredClock clock,
      Consumer<byte[]> sink) {
    this.segment = segment;
    saved = SavedSegment.nodeOf(segment);
    this.clock = clock;
    this.sink = sink;
    application = assignment -> {};
    wantedSince = 0;
    batchBytesMax = BATCH_BYTES_MAX;
    ring = new RingReader(segment);
    losses = new Losses(segment.memory);
    ties = new Ties(segment.memory);
    foundNames = new FoundNames(segment.memory);
    writer = new BatchWriter(latest);
    copier = new RecordCopier(latest.node(), segment, ring, writer, losses, clock);
    copier.resume(latest.firstSeq() + latest.records(), readings, tables, hash);
    watermark = latest.watermark();
    declaredThrough = watermark;
    completeThrough = watermark;
    node = readings.assignment().node();
    begun = true;
    planVersion = Math.min(latest.planVersion(), readings.assignment().plan().version());
    oldestPlanInBatch = planVersion;
  }

  /** Call it before the first record. */
  public void setService(@Nullable String service) {
    writer.setService(service);
  }

  /** Tells the application to record under this plan, unless the node is switched off. */
  public void use(CapturePlan plan, KeyedHash hash, boolean off) {
    assigned = segment.nextAssignment();
    assignedVersion = plan.version();
    assignedOff = off;
    awaitsApplication = true;
    offInBatch |= off;
    oldestPlanInBatch = Math.min(oldestPlanInBatch, plan.version());
    RecordingOrder assignment = new RecordingOrder(assigned, node, plan, hash.keyPrint(), off);
    copier.expect(assignment, hash);
    if (saved != null) {
      saved.assign(assignment);
    }
    application.accept(assignment);
    checkApplication();
  }

  private void checkApplication() {
    if (!awaitsApplication || segment.followed() != assigned) {
      return;
    }
    awaitsApplication = false;
    planVersion = assignedVersion;
    planSince = clock.now();
    // What a node has missed while it was switched off is declared as that.
    boolean missed = (!begun || offInBatch) && losses.takeMissed();
    if (!begun && missed) {
      ranUnheard = true;
      writer.notice(
          new Notice.Loss(wantedSince, clock.now(), Notice.Scope.ALL, LossCause.RAN_UNHEARD));
    }
    begun = true;
  }

  /** The time at which the next batch can end. */
  public long sliceEnd() {
    return ((watermark + 1) / SLICE_MICROS + 1) * SLICE_MICROS;
  }

  /** Encodes what is published, and makes a batch of each slice that is complete. */
  public void drain(Yielding yielding) {
    writer.pauseWith(yielding::yieldCore);
    checkApplication();
    // The time first: a record that is claimed after the tail is read has no earlier clock.
    long time = clock.now() - 1;
    long claimed = ring.claimed();
    if (awaited.isEmpty() || awaited.getLast().count() < claimed) {
      awaited.add(new Awaited(claimed, time));
    }
    long complete = completeThrough;
    long published = ring.taken();
    do {
      published = ring.published(published, claimed, yielding);
      while (!awaited.isEmpty() && awaited.getFirst().count() <= published) {
        complete = awaited.removeFirst().time();
      }
    } while (published < claimed && endHold(published, claimed, time));
    // Nothing is known of what an earlier node left in the ring.
    while (ring.taken() < Math.min(published, node.firstSlot())) {
      ring.load(ring.taken() + 1);
      ring.take();
      ring.wipeLater();
      ring.wipe();
    }
    if (begun) {
      completeThrough = Math.max(completeThrough, published == claimed ? time : complete);
      finishSlices(published, yielding);
      copyUntil(published, yielding);
    }
    ring.release();
    if (claimed > RingReader.COUNT_MAX) {
      losses.fromNowOn("it has used up its record ids and must be restarted");
    }
  }

  /** Takes the first slot that is not ready, if it has held the others up too long. */
  private boolean endHold(long count, long claimed, long time) {
    if (!waitsForHolds) {
      return ring.endHold(count);
    }
    double behindIt = Ring.fullness(segment) * (claimed - count) / (claimed - ring.taken());
    return ring.endHold(count, awaited.getFirst().time(), time, behindIt);
  }

  /** From now on, it takes each held record at once. */
  public void stopWaitingForHolds() {
    waitsForHolds = false;
  }

  private void finishSlices(long published, Yielding yielding) {
    for (int empty = 0; sliceEnd() - 1 <= completeThrough; ) {
      long end = sliceEnd();
      long cut = published;
      while (cut > ring.taken() && ring.clockOf(cut - 1) >= end) {
        cut--;
      }
      if (cut == ring.taken() && writer.size() == 0 && ++empty > EMPTY_BATCHES_MAX) {
        end = earliestClock(published) / SLICE_MICROS * SLICE_MICROS;
      }
      copyUntil(cut, yielding);
      watermark = end - 1;
      finishBatch(false);
    }
  }

  /** No record that is yet to be copied has an earlier clock than this. */
  private long earliestClock(long published) {
    long earliest = completeThrough + 1;
    for (long count = ring.taken(); count < published; count++) {
      earliest = Math.min(earliest, ring.clockOf(count));
    }
    return earliest;
  }

  private void copyUntil(long count, Yielding yielding) {
    while (ring.taken() < count) {
      yielding.yieldCore();
      int loaded = ring.load(count);
      copier.fetchActors(loaded);
      for (int record = 0; record < loaded; record++) {
        if (writer.size() >= batchBytesMax || ring.hasMuchToWipe()) {
          finishBatch(false);
        }
        ring.take();
        oldestPlanInBatch = Math.min(oldestPlanInBatch, copier.copy());
      }
    }
  }

  /** Whether it has recorded from the first event that was wanted. */
  public boolean beganInTime() {
    return begun && !ranUnheard;
  }

  /** Whether no thread is in the middle of a record. */
  public boolean isDrained() {
    return ring.taken() == ring.claimed();
  }

  /** Makes a batch of all that has been drained, without waiting for the slice's end. */
  public void finishNow(boolean last) {
    if (!begun) {
      awaitsApplication = true;
      assigned = segment.followed();
      checkApplication();
    }
    if (last && isDrained()) {
      long sureFrom = segment.memory.getVolatile(Segment.OUTCOME_LOST);
      copier.undecided.concludeFrom(sureFrom, Math.max(completeThrough, watermark + 1));
    }
    watermark = completeThrough;
    finishBatch(last);
  }

  /**
   * Makes batches of all that a killed JVM had written. If that is all but what it could still owe,
   * they vouch for the whole time until it had stopped. Otherwise that time is left out, as lost.
   */
  public void finishKilled(long stoppedBy, Yielding yielding) {
    boolean whole =
        begun && !losses.areUndeclared() && HalfWrittenSlots.blank(segment, watermark + 1);
    if (whole) {
      losses.killed(Math.max(stoppedBy, watermark + 1));
    }
    stopWaitingForHolds();
    drain(yielding);
    if (whole) {
      completeThrough = Math.max(completeThrough, Slices.lastMicro(Slices.of(stoppedBy + 1)));
    }
    finishNow(false);
  }

  public void repeat(List<Notice.Peer> dropped) {
    losses.repeat(dropped);
  }

  private void finishBatch(boolean last) {
    if (offInBatch) {
      writer.notice(
          new Notice.Loss(
              declaredThrough + 1, clock.now(), Notice.Scope.ALL, LossCause.SWITCHED_OFF));
    }
    losses.take(declaredThrough + 1, clock::now).forEach(writer::notice);
    ties.take(watermark, last).forEach(writer::notice);
    foundNames.take(watermark).forEach(writer::notice);
    byte[] batch = writer.finish(watermark, takeClockError(), oldestPlanInBatch, last);
    declaredThrough = watermark;
    offInBatch = assignedOff || (offInBatch && awaitsApplication);
    if (watermark >= planSince - 1) {
      oldestPlanInBatch = planVersion;
    }
    if (saved != null) {
      saved.add(batch, ring.position(), copier.tables());
    }
    ring.wipe();
    losses.noteDeclared();
    sink.accept(batch);
  }

  private int takeClockError() {
    int latest = clock.takeError();
    clockErrors.removeIf(error -> error.micros() <= latest);
    clockErrors.add(new ClockError(latest, ring.claimed(), clock.now()));
    int stated = clockErrors.getFirst().micros();
    clockErrors.removeIf(
        error ->
            ring.taken() >= error.untilCount() && watermark + SLICE_MICROS >= error.untilTime());
    return stated;
  }

  public long watermark() {
    return watermark;
  }
}
