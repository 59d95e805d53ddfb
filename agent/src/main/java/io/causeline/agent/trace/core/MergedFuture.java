package io.causeline.agent.trace.core;

import io.causeline.recorder.ActorState;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A Scala future that takes part in a {@code flatMap}. Scala merges the future that the callback
 * returns into the result, but the result alone comes after the callback. So each result has an
 * edge to the future that it waits for, and its past is all that lies on the way to the tip, which
 * is the one future that somebody will complete.
 *
 * <p>A loop moves the tip on for ever, and any future on the way may still be held. So the tip
 * remembers a few of those behind it, and shortens their ways as a binary counter carries. Each way
 * then has a number of edges that is logarithmic in the rounds.
 */
final class MergedFuture {
  /** Only futures that wait for each other have a longer way. */
  private static final int EDGES_MAX = 4096;

  /** The callbacks between two futures, the latest first. A complete future needs no {@code to}. */
  private record Edge(
      @Nullable Completion sends, @Nullable MergedFuture to, @Nullable ActorState owner) {}

  /** The oldest of {@code span} futures behind a tip, and those still further behind. */
  private record Behind(MergedFuture oldest, long span, @Nullable Behind further) {
    long total() {
      return further == null ? span : span + further.total();
    }
  }

  /** An {@link Edge}; for a tip, its {@link Completion}, or else what is {@link Behind} it. */
  final AtomicReference<@Nullable Object> state;

  MergedFuture(@Nullable Object state) {
    this.state = new AtomicReference<>(state);
  }

  /** Whether only the future that it waits for completes it. */
  boolean waits() {
    return state.get() instanceof Edge;
  }

  /**
   * Notes that this future, whose callback is ending in the frame, takes the result of another.
   *
   * @param sends the callback's end, if it adds to the past, and the other's completion if known
   * @param inner null if the other is complete
   */
  void waitFor(Frame frame, @Nullable Completion sends, @Nullable MergedFuture inner) {
    ActorState owner = frame.owner();
    Edge rest = inner == null ? null : inner.wayToTip();
    MergedFuture tip = rest == null ? inner : rest.to;
    Completion all = Folds.shorten(Completion.both(rest == null ? null : rest.sends, sends), owner);
    Object old = state.getAndSet(new Edge(all, tip == this ? null : tip, owner));
    Behind behind = old instanceof Behind some ? some : null;
    if (behind != null && sends != null) {
      behind.oldest.dropIfBefore(this, frame);
    }
    if (tip != null && tip != this) {
      tip.remember(carry(new Behind(this, 1, behind)));
    }
  }

  /** Every send that the result of this future, which is complete, came from. */
  @Nullable Completion completion() {
    Edge way = wayToTip();
    MergedFuture tip = way == null ? this : way.to;
    Completion last =
        tip == null
            ? null
            : tip.state.get() instanceof Completion sends ? sends : Completion.UNKNOWN;
    return way == null ? last : Folds.shorten(Completion.both(way.sends, last), way.owner);
  }

  /** Makes the way one edge long. Null if this is the tip. */
  private @Nullable Edge wayToTip() {
    if (!(state.get() instanceof Edge first)) {
      return null;
    }
    Edge way = first;
    for (int left = EDGES_MAX; way.to != null && way.to.state.get() instanceof Edge next; left--) {
      Completion sends = Completion.both(left == 0 ? Completion.UNKNOWN : next.sends, way.sends);
      way = new Edge(Folds.shorten(sends, way.owner), left == 0 ? null : next.to, way.owner);
    }
    if (way.to != first.to) {
      state.compareAndSet(first, way);
    }
    return way;
  }

  /** In a loop, each callback was set up by the one before, and stands for it. */
  private void dropIfBefore(MergedFuture next, Frame callback) {
    if (state.get() instanceof Edge edge
        && edge.to == next
        && edge.sends != null
        && callback.continuation.isSetUpAfter(edge.sends)) {
      state.compareAndSet(edge, new Edge(edge.sends.also, next, edge.owner));
    }
  }

  private static Behind carry(Behind latest) {
    Behind top = latest;
    while (top.further != null && top.further.span <= top.span) {
      Behind older = top.further;
      older.oldest.wayToTip();
      top = new Behind(older.oldest, older.span + top.span, older.further);
    }
    return top;
  }

  /** Of several lines of futures that wait for one tip, it looks after the longest. */
  private void remember(Behind line) {
    MergedFuture tip = this;
    for (int left = EDGES_MAX; tip != null && left > 0; left--) {
      Object old = tip.state.get();
      if (old instanceof Edge edge) {
        tip = edge.to;
      } else if (old instanceof Completion
          || (old instanceof Behind other && other.total() >= line.total())
          || tip.state.compareAndSet(old, line)) {
        return;
      }
    }
  }
}
