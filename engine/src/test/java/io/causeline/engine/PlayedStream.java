package io.causeline.engine;

import static java.util.Objects.requireNonNull;

import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.recorder.Context;
import io.causeline.recorder.ElementCauses;
import io.causeline.recorder.ElementRecorder;
import io.causeline.recorder.Recorder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A stream's actor that says which element it acts for, as the agent does. */
final class PlayedStream {
  private final Strand strand;
  private @Nullable Elements elements;
  private ElementCauses ofStep = ElementCauses.UNKNOWN;

  private static final class Elements extends ElementRecorder {
    Elements(Recorder recorder, Context context) {
      super(recorder);
      requireNonNull(context.actor()).elements = this;
      recorder.mark(context);
      begin(context, context.stampId(), context.stampBits());
    }

    void take(ElementCauses causes) {
      actFor(causes);
    }
  }

  PlayedStream(Scene.Node node) {
    strand = node.streamStep();
    beginStages();
  }

  /** Takes a step for a message that brings an element, and returns that one's causes. */
  ElementCauses receives(Sent message) {
    strand.takes(message);
    beginStages();
    return ofStep;
  }

  ElementCauses reads(BiConsumer<Recorder, Context> read) {
    actsFor(ElementCauses.NONE).records(read);
    return requireNonNull(requireNonNull(elements).inHand());
  }

  ElementCauses groups(ElementCauses one, ElementCauses other) {
    return requireNonNull(elements).both(one, other);
  }

  Strand actsFor(ElementCauses element) {
    requireNonNull(elements).take(element);
    return strand;
  }

  private void beginStages() {
    Sent step = strand.records((recorder, context) -> elements = new Elements(recorder, context));
    ofStep = ElementCauses.of(step.id(), step.bits());
  }
}
