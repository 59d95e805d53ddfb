package io.causeline.recorder;

import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.ring.Payload;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.SharedClock;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/** Puts an actor's records in the slots of a {@link Ring}. */
public final class Slots {
  private Slots() {}

  /**
   * Records one event, and returns its seq or {@link Ring#FULL}. The last quarter of the ring is
   * kept for events that rules name, and for amendments. The activity's clock is brought forward
   * either way.
   *
   * @param reading null for an amendment
   */
  @ForceInline
  public static long write(
      Ring ring,
      RecordKind kind,
      Activity activity,
      ActorState actor,
      @Nullable Reading reading,
      Payload payload,
      long cause,
      int causeIndex,
      SharedClock clock) {
    long stepsBefore = actor.step;
    long position = ring.claim(payload, reading == null || reading.watched());
    if (position == Ring.FULL) {
      activity.clock = Math.max(activity.clock, clock.now());
      return Ring.FULL;
    }
    try {
      // A step is counted after its record, and taken back before its outcome. So a continuation
      // that sees it on both sides of its claim lies between the two, where the sender knows of it.
      long step = Math.min(stepsBefore, actor.step) + (kind == RecordKind.STEP ? 1 : 0);
      long header = fill(ring, position, actor, step, cause, activity.latest, payload);
      header |= (reading == null ? 0 : reading.headerBits()) | kind.ordinal();
      header |= payload.isDated ? Ring.DATED : 0;
      activity.clock = clock.notBefore(activity.clock);
      long tick = Stamp.tick(activity.clock, causeIndex);
      ring.publish(position, tick, header | (activity.onStrand ? Ring.ON_STRAND : 0));
    } catch (StackOverflowError e) {
      synchronized (ring.unfilled) {
        ring.unfilled.positions[ring.unfilled.count] = position;
        ring.unfilled.words[ring.unfilled.count++] = payload.at;
      }
      ring.abandonUnfilled();
      throw e;
    }
    if (payload.defines && reading != null) {
      reading.noteKnownToSender();
    }
    return ring.seqOf(position);
  }

  /** As {@link Ring#fill}. */
  @ForceInline
  static long fill(
      Ring ring,
      long position,
      ActorState actor,
      long step,
      long cause,
      long before,
      Payload payload) {
    long first = actor.firstSeq(ring.generation, ring.seqOf(position));
    return ring.fill(position, first, step, cause, before, payload);
  }
}
