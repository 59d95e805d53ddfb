package io.causeline.engine.order;

import io.causeline.engine.protocol.Fate;
import io.causeline.engine.protocol.Vertex;
import org.jspecify.annotations.Nullable;

/** Finds the step that a record's actor had reached. See {@link Vertex#step}. */
public final class StepNumber {
  private record OutcomeOf(long tentative) {}

  private StepNumber() {}

  /** Null if that is unknown. It throws while it waits. */
  public static @Nullable Long of(Graph graph, Vertex record) {
    if (record.step >= 0) {
      return record.step;
    } else if (record.step == Vertex.UNKNOWN_STEP) {
      return null;
    }
    // The outcome lies after the continuation's record, however long ago the step began.
    var tentative =
        new Vertex(record.id + record.step, record.clock, record.type, false, record.actor);
    Fate fate = graph.coverage.fates().of(tentative.id);
    if (fate != null && fate.isOpen()) {
      graph.noteUndecidedInChain(fate.clock());
      return null;
    }
    Vertex outcome =
        FateFinder.outcomeIn(
            graph.resume(new OutcomeOf(tentative.id), () -> FateFinder.search(graph, tentative)));
    return outcome == null ? null : outcome.step;
  }
}
