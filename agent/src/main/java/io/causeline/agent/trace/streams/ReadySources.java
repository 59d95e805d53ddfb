package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * Of a future that is complete, {@code Source.future} makes a source of one fixed element. Whoever
 * completed the future must cause that element all the same.
 */
public final class ReadySources {
  private static final ThreadLocal<@Nullable Object> FUTURE = new ThreadLocal<>();

  private ReadySources() {}

  /** Notes that the thread makes a source of this future, or with null, has done so. */
  public static void makeFrom(@Nullable Object future) {
    FUTURE.set(future);
  }

  /** Notes a new source of one element. */
  public static void made(Holder source) {
    Object future = FUTURE.get();
    if (future != null) {
      source.causelineHold(Outcomes.of(future));
    }
  }

  /** Notes that its element is taken: by its own stage, or by one that runs no substream for it. */
  public static void take(Holder source) {
    if (source.causelineHeld() instanceof Completion sends) {
      StreamStage stage = StreamStage.running();
      if (stage != null) {
        stage.take(stage.actor.inHandAnd(sends));
      }
    }
  }
}
