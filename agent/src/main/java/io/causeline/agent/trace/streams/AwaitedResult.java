package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.UNKNOWN;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.recorder.ElementCauses;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The futures that a stage such as {@code mapAsync} has found complete in its running handler. The
 * one whose result it gives out causes that element, whoever made the future.
 */
public final class AwaitedResult {
  private final StreamActor actor;

  /** The latest that was read, and that the element in hand has not made. */
  private @Nullable Object future;

  /** Whether there were more of those, from which the result may have been copied. */
  private boolean readOthers;

  /** The buffer in which it has just made a place for the result. */
  private @Nullable BufferedElements reserved;

  /** Whether all that was read is among the causes of a place in a buffer. */
  private boolean placed;

  AwaitedResult(StreamActor actor) {
    this.actor = actor;
  }

  void forget() {
    future = null;
    readOthers = false;
    reserved = null;
    placed = false;
  }

  /**
   * Notes that a place comes out of its buffer. It has its own causes, and none of a later one's.
   */
  void takePlace() {
    if (placed) {
      forget();
    }
  }

  void reserveIn(BufferedElements buffer) {
    reserved = buffer;
    placed = false;
  }

  /**
   * Notes a read.
   *
   * @param joined whether it is among the causes in hand already
   */
  public void read(Object complete, boolean joined) {
    if (future != complete) {
      readOthers |= future != null;
      future = joined ? null : complete;
      placed = false;
    }
    if (reserved != null) {
      reserved.replaceLast(causes(true));
      placed = true;
      reserved = null;
    }
  }

  /** Notes that the place gets this result. Pekko 2 reads a future before it makes the place. */
  public void fill(@Nullable Object result) {
    if (reserved != null && future != null && valueOf(future) == MessageClasses.valueOf(result)) {
      read(future, false);
    }
  }

  /** The causes in hand, and those of the result that has been read, if there is one. */
  ElementCauses causesSoFar() {
    return causes(true);
  }

  ElementCauses causesOf(@Nullable Object element) {
    return causes(
        future != null
            && (valueOf(future) == MessageClasses.valueOf(element) || holdsResult(element)));
  }

  /** A stage that flattens sources buffers a complete future's result in one of these. */
  private static boolean holdsResult(@Nullable Object element) {
    return element != null
        && Framework.nameOf(element.getClass()).endsWith("$InflightCompletedFutureSource");
  }

  private static @Nullable Object valueOf(Object future) {
    if (!(future instanceof AtomicReference<?>)) {
      // These stages take their results from Scala's promises alone.
      return null;
    }
    Frame frame = Frames.current().top();
    frame.takeResultFrom(future);
    try {
      return MessageClasses.valueOf(Reflect.orNull(Reflect.call(future, "value")));
    } finally {
      frame.takeResultFrom(null);
    }
  }

  private ElementCauses causes(boolean isItsResult) {
    ElementCauses all = actor.inHandAnd(future != null && isItsResult ? Outcomes.of(future) : null);
    return readOthers || (future != null && !isItsResult) ? actor.both(all, UNKNOWN) : all;
  }
}
