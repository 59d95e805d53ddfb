package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.UNKNOWN;

import io.causeline.recorder.ElementCauses;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The causes of the elements that a stage is gathering into one. */
final class ElementGroup {
  private final StreamActor actor;
  private final Object logic;

  /** The latest is kept apart, since it may not fit, and then begins the next group. */
  private @Nullable ElementCauses latest;

  private @Nullable ElementCauses earlier;

  /** Whether it may drop elements after a failure; null until that matters. */
  private @Nullable Boolean supervised;

  ElementGroup(StreamActor actor, Object logic) {
    this.actor = actor;
    this.logic = logic;
  }

  void add(ElementCauses causes) {
    includeLatest();
    latest = causes;
  }

  /** After {@link #close}, that of the element which begins the next group, if there is one. */
  @Nullable ElementCauses latest() {
    return latest;
  }

  /** The stage's function may have waited for more causes while it had that element in hand. */
  void updateLatest(@Nullable ElementCauses inHand) {
    if (latest != null && inHand != null) {
      latest = inHand;
    }
  }

  /** Those of the elements that it has gathered so far. */
  ElementCauses unsent() {
    ElementCauses all = Objects.requireNonNullElse(earlier, ElementCauses.NONE);
    return latest == null ? all : actor.both(all, latest);
  }

  /** Returns the causes of the group that is given out. */
  ElementCauses close() {
    if (earlier == null || !StreamSources.holdsPending(logic)) {
      includeLatest();
    }
    ElementCauses all = Objects.requireNonNullElse(earlier, UNKNOWN);
    earlier = null;
    return all;
  }

  private void includeLatest() {
    if (earlier == null) {
      earlier = latest;
    } else if (latest != null && latest != earlier) {
      earlier = isSupervised() ? UNKNOWN : actor.both(earlier, latest);
    }
    latest = null;
  }

  private boolean isSupervised() {
    if (supervised == null) {
      supervised = StreamSources.isSupervised(logic);
    }
    return supervised;
  }
}
