package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import org.jspecify.annotations.Nullable;

/**
 * Of a future that is complete, {@code Source.future} makes a source of one fixed element. Whoever
 * completed the future must cause that element all the same.
 */
public final class ReadySources {
  private static final ThreadLocal<@Nullable Object> FUTURE = new ThreadLocal<>();

  /** What has completed the future, and whether the source's maker has made that too. */
  private record Ready(Completion sends, boolean isMakers) {}

  private ReadySources() {}

  /** Notes that the thread makes a source of this future, or with null, has done so. */
  public static void makeFrom(@Nullable Object future) {
    FUTURE.set(future);
    // The element takes the completion along, so a maker that is no stream does not come after it.
    Frame frame = Frames.current().top();
    frame.takeResultFrom(future);
    if (future != null && (StreamStage.running() != null || !hasElement(future))) {
      frame.takeResultFrom(null);
    }
  }

  private static boolean hasElement(Object future) {
    Object result = future instanceof Noted ? Reflect.orNull(Reflect.call(future, "value")) : null;
    return result != null
        && !MessageClasses.isFailure(result)
        && Reflect.callNullable(result, "value") != null;
  }

  /** Notes a new source of one element. */
  public static void made(Holder source) {
    Object future = FUTURE.get();
    if (future != null) {
      Frame maker = Frames.current().top();
      Completion read =
          maker.resultFrom() == future && maker.isRecorded() ? readApart(future) : null;
      Completion sends = Completion.both(read, Outcomes.of(future));
      source.causelineHold(sends == null ? null : new Ready(sends, Waits.isMadeIn(maker, future)));
    }
  }

  /** An ask's reply is still received, as by a callback. */
  private static @Nullable Completion readApart(Object future) {
    Frame reader = Continuation.begin(SetUp.callback());
    try {
      Waits.read(future);
      return reader.continuation.pastUnlessOpen() == null ? reader.pastSoFar() : null;
    } finally {
      Continuation.end(reader);
    }
  }

  /**
   * Notes that its element is taken: by its own stage, by one that runs no substream for it, or as
   * a graph is built, which {@code concat} does. Whoever takes it goes on after the completion.
   */
  public static void take(Holder source) {
    if (source.causelineHeld() instanceof Ready ready) {
      Frame frame = Frames.current().top();
      StreamStage stage = StreamStage.running();
      if (stage == null && ready.isMakers) {
        Waits.join(frame, ready.sends);
      } else {
        Waits.follow(frame, ready.sends);
      }
      if (stage != null) {
        stage.take(stage.actor.inHandAnd(ready.sends));
      }
    }
  }
}
