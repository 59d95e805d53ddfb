package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.UNKNOWN;

import io.causeline.agent.trace.Carrier;
import io.causeline.recorder.ElementCauses;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The causes of the elements in one of a stage's buffers, in the same order. */
public final class BufferedElements {
  /** Marks the buffer of a stage that is not followed. */
  private static final Object IGNORED = new Object();

  private final StreamStage stage;
  private final ArrayDeque<ElementCauses> causes = new ArrayDeque<>();

  private BufferedElements(StreamStage stage) {
    this.stage = stage;
    stage.buffer = this;
  }

  /** Notes that an element goes into a buffer that has so many. */
  public static void add(StreamPart buffer, @Nullable Object element, long used) {
    if (buffer.causelineFollowed() == null) {
      StreamStage owner = StreamStage.running();
      buffer.causelineFollowed(owner == null ? IGNORED : new BufferedElements(owner));
    }
    if (buffer.causelineFollowed() instanceof BufferedElements known) {
      known.keepLatest(used);
      known.causes.add(known.stage.causesOfBuffered(element));
      if (known.stage.result != null && element instanceof Carrier) {
        known.stage.result.reserveIn(known);
      }
    }
  }

  /** The same for the running stage's only buffer, which has no added field. */
  public static void addToOwn(long used) {
    StreamStage stage = StreamStage.running();
    if (stage != null) {
      BufferedElements own = stage.buffer == null ? new BufferedElements(stage) : stage.buffer;
      own.keepLatest(used);
      own.causes.add(stage.causesOfBuffered(null));
    }
  }

  public static void removeFromOwn(long left) {
    StreamStage stage = StreamStage.running();
    if (stage != null && stage.buffer != null) {
      stage.buffer.remove(null, left);
    }
  }

  /** Notes that the first has come out, and has left so many. */
  public void remove(@Nullable Object element, long left) {
    keepLatest(left + 1);
    ElementCauses first = causes.size() > left ? causes.remove() : UNKNOWN;
    StreamActor actor = stage.actor;
    if (actor.stage == stage) {
      if (stage.result != null && element instanceof Carrier) {
        stage.result.takePlace();
      }
      stage.takeFromBuffer(
          stage.result != null && element instanceof Carrier place
              ? stage.withResult(first, place)
              : first);
    }
  }

  /** Notes a look at the first of so many. */
  public void peek(long used) {
    if (stage.pushesFromBuffer() && used > 0) {
      stage.take(causes.size() == used ? causes.peek() : UNKNOWN);
    }
  }

  /** Notes that an overflow has dropped the newest. */
  public void dropLast() {
    if (!causes.isEmpty()) {
      stage.skip(causes.removeLast());
    }
  }

  /** Notes that the stage's end may overtake all that are here. */
  void keepForEnd() {
    causes.forEach(stage.end::keep);
  }

  boolean isEmpty() {
    return causes.isEmpty();
  }

  void replaceLast(ElementCauses more) {
    causes.pollLast();
    causes.add(more);
  }

  /** A buffer that overflows may drop its oldest elements, or all. */
  private void keepLatest(long count) {
    while (causes.size() > count) {
      stage.skip(causes.remove());
    }
  }
}
