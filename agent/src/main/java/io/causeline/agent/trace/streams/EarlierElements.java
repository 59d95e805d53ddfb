package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.NONE;

import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.ElementCauses;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the elements that never reached a stage which ends before its input does, as {@code take}
 * and {@code Sink.head} do. They cause the stream's result too, but each lies in the {@link
 * StreamEnd} of the stage that dropped it, and no end has brought it down.
 *
 * <p>So this walks upstream, once for each such end. What a stage had dropped when it gave out the
 * last element is a cause. Where stages read ahead, or streams meet, that moment is not known, and
 * whatever else was dropped makes the causes incomplete.
 */
final class EarlierElements {
  private static final ElementCauses UNSURE = ElementCauses.unknownBehind("dropped elements");

  /** What is known of the last element's way from a stage to the end. */
  private enum Way {
    /** It is the latest that the stage has given out. */
    LATEST,
    /** It came from that stage. */
    SOME,
    UNKNOWN
  }

  private final StreamActor actor;
  private final Set<StreamStage> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private ElementCauses sure;
  private ElementCauses possible = NONE;
  private int dropping;
  private boolean metSubstream;

  private EarlierElements(StreamStage ending, ElementCauses known) {
    actor = ending.actor;
    sure = known;
    seen.add(ending);
    dropping = ending.end.hasLeftOut() ? 1 : 0;
  }

  /**
   * These causes of a stage's end, and the elements that were dropped on the way to it. An input
   * that has ended has brought its own.
   *
   * @param forElement whether it ends the whole stream for the element that it has just taken
   */
  static ElementCauses add(ElementCauses known, StreamStage ending, boolean forElement) {
    EarlierElements walk = null;
    int inlets = inletsOf(ending);
    for (int at = 0; at < inlets; at++) {
      if (!ending.hasTakenEndOf(input(ending, at))) {
        walk = walk == null ? new EarlierElements(ending, known) : walk;
        walk.visit(input(ending, at), forElement && inlets == 1 ? Way.LATEST : Way.UNKNOWN);
      }
    }
    return walk == null ? known : walk.result();
  }

  private ElementCauses result() {
    boolean lacksSome = !sure.includes(possible) || (metSubstream && actor.dropping > dropping);
    return lacksSome ? actor.both(sure, UNSURE) : sure;
  }

  private static int inletsOf(StreamStage stage) {
    return (int) Reflect.callLong(stage.logic, "inCount");
  }

  private static StreamPart.Connection input(StreamStage stage, int inlet) {
    return (StreamPart.Connection) ((Object[]) Reflect.call(stage.logic, "portToConn"))[inlet];
  }

  private void visitInputs(StreamStage stage, Way way) {
    int inlets = inletsOf(stage);
    for (int at = 0; at < inlets; at++) {
      visit(input(stage, at), inlets > 1 ? Way.UNKNOWN : way);
    }
  }

  private void visit(StreamPart.Connection input, Way way) {
    if (StreamPart.followed(input.causelineUpstream()) instanceof StreamStage upstream) {
      boolean hasLater = way == Way.LATEST && input.causelineFollowed() != null;
      visit(upstream, hasLater ? Way.SOME : way);
    } else {
      // It is of no known kind, or it has ended and Pekko 2 has let go of it.
      possible =
          actor.both(possible, input.causelineEnd() instanceof ElementCauses end ? end : UNSURE);
    }
  }

  private void visit(StreamStage stage, Way way) {
    if (!seen.add(stage)) {
      return;
    }
    StreamEnd end = stage.end;
    dropping += end.hasLeftOut() ? 1 : 0;
    ElementCauses before = NONE;
    if (way != Way.UNKNOWN && !stage.overlaps()) {
      before = way == Way.LATEST ? end.beforeLatest() : end.beforeFirst();
      sure = actor.both(sure, before);
    }
    if (stage.folds() || (way == Way.LATEST && end.hasReleasedLatest())) {
      // That element stands for all of its input.
      return;
    }
    ElementCauses leftOut = stage.leftOut(way != Way.UNKNOWN);
    if (leftOut != before) {
      possible = actor.both(possible, leftOut);
    }
    metSubstream |= stage.takesFromSubstreams();
    if (StageKind.isSubstreamsSource(stage.logic)) {
      visitParent(StreamSources.stageBehind(stage.logic));
    }
    visitInputs(stage, way == Way.LATEST && stage.hasReadAhead() ? Way.SOME : way);
  }

  /** What the stage that feeds a substream has dropped itself belongs to its other substreams. */
  private void visitParent(@Nullable StreamStage parent) {
    if (parent != null && parent.actor == actor) {
      visitInputs(parent, Way.UNKNOWN);
    } else if (parent == null || parent.actor.dropping > 0) {
      possible = actor.both(possible, UNSURE);
    }
  }
}
