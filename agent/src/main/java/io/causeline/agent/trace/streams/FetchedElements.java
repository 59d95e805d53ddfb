package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.fetched.Element;
import io.causeline.recorder.ElementCauses;
import org.jspecify.annotations.Nullable;

/** Records the read of a Kafka record or a journal's event where a stream's stage pushes it. */
public final class FetchedElements {
  private FetchedElements() {}

  /** Notes that the Kafka connector's source is about to push this record. */
  public static void emit(Object record) {
    ElementCauses causes = push(record, null);
    StreamStage source = StreamStage.running();
    if (source != null) {
      source.take(causes);
    }
  }

  /**
   * Notes that a stage pushes this with these causes, and returns those that it goes on with. Only
   * the first read is among them: a later one would leave out whoever has passed the element on.
   */
  public static @Nullable ElementCauses push(Object thing, @Nullable ElementCauses causes) {
    if (!(thing instanceof Holder holder && holder.causelineHeld() instanceof Element element)) {
      return causes;
    }
    Frame frame = Frames.current().top();
    StreamActor actor = StreamActor.running();
    if (actor == null) {
      element.readIn(frame, false);
      return ElementCauses.UNKNOWN;
    }
    ElementCauses before = actor.inHand();
    boolean first = !element.hasBeenRead();
    actor.take(!first ? null : causes != null && causes.isComplete() ? causes : ElementCauses.NONE);
    boolean read = element.readIn(frame, actor.inHand() != null);
    ElementCauses after = !first ? causes : read ? actor.inHandOrUnknown() : ElementCauses.UNKNOWN;
    actor.take(before);
    return after;
  }
}
