package io.causeline.recorder;

import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Says for which element a stream's actor acts, by records of {@link Mark#ELEMENT}. They are
 * written only if the actor sends, waits or reads, so an element that just passes costs none.
 */
public class ElementRecorder {
  private final Recorder recorder;
  private final RecordWriter recordWriter;

  /** These two are null except between {@link #begin} and {@link #end}. */
  private @Nullable Context context;

  private @Nullable Activity activity;

  /** The running step. Whatever names it, but for an element's record, has unknown causes. */
  private long step;

  private long stepBits;

  private @Nullable ElementCauses inHand;

  /** The causes that {@link #recordedHead} stands for. */
  private ElementCauses recorded = ElementCauses.UNKNOWN;

  private long recordedHead;

  protected ElementRecorder(Recorder recorder) {
    this.recorder = recorder;
    this.recordWriter = recorder.recordWriter;
  }

  /** Call it within the step that has this stamp, before any stage runs. */
  protected final void begin(Context running, long id, long bits) {
    context = running;
    activity =
        running.current().deferred == BuiltIn.FOR_ELEMENT
            ? running.current()
            : recorder.entered(running);
    activity.deferredId = id;
    activity.deferredBits = bits;
    if (step != id) {
      step = id;
      recorded = ElementCauses.UNKNOWN;
      recordedHead = id;
    }
    stepBits = bits;
  }

  protected final void end() {
    actFor(null);
    context = null;
    activity = null;
  }

  /** Gives what the actor does from here on these causes. With null, it acts for no element. */
  protected final void actFor(@Nullable ElementCauses causes) {
    if (activity != null && (causes != null || inHand != null)) {
      inHand = causes;
      if (activity.deferred == null) {
        activity.deferred = BuiltIn.FOR_ELEMENT;
      }
    }
  }

  /** The causes of the element in hand, with whatever has been joined to them; null for none. */
  public final @Nullable ElementCauses inHand() {
    Activity now = activity;
    if (inHand != null && now != null && now.deferred == null && now.head != recordedHead) {
      recorded = new ElementCauses(stampOfHead(now), inHand.doubt);
      recordedHead = now.head;
      inHand = recorded;
    }
    return inHand;
  }

  /** The causes of an element that is made of two. */
  public final ElementCauses both(ElementCauses one, ElementCauses other) {
    ElementCauses both = one.and(other);
    if (both.count() > ElementCauses.KEPT_MAX && context != null) {
      ElementCauses before = inHand();
      actFor(both);
      recorder.entered(context);
      actFor(before);
    }
    return both;
  }

  /** Writes what {@link #actFor} has put off. */
  final void record(Context running, Activity now) {
    ElementCauses causes = inHand == null ? ElementCauses.UNKNOWN : inHand;
    if (causes == recorded && now.head == recordedHead) {
      return;
    }
    long[] stamps = causes.stamps;
    int at = 0;
    if (causes.doubt != null) {
      recordWriter.record(running, now, RecordKind.ASIDE, causes.doubt, step, stepBits);
    } else if (stamps.length > 0 && Stamp.index(stamps[1]) == Stamp.OWN) {
      recordWriter.record(
          running, now, RecordKind.ASIDE, BuiltIn.FOR_ELEMENT, stamps[0], stamps[1]);
      at = 2;
    } else {
      recordWriter.record(running, now, RecordKind.ASIDE, BuiltIn.FOR_ELEMENT, Stamp.NONE, 0);
    }
    for (; at < stamps.length; at += 2) {
      recordWriter.record(
          running, now, RecordKind.JOIN, BuiltIn.FOR_ELEMENT, stamps[at], stamps[at + 1]);
      causes.stamps = stampOfHead(now);
    }
    recorded = causes;
    recordedHead = now.head;
    if (inHand != null && !Stamp.isRecord(now.head)) {
      // A read that is dropped too would leave the head as it is, and so go unnoticed.
      inHand = ElementCauses.UNKNOWN;
    }
  }

  private static long[] stampOfHead(Activity activity) {
    return new long[] {activity.head, Stamp.tick(activity.clock, Stamp.OWN)};
  }
}
