package io.causeline.agent.streams;

import static io.causeline.recorder.ElementCauses.UNKNOWN;

import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.services.Loaders;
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

  /**
   * Returns the causes of the group that is given out.
   *
   * @param complete whether it has no causes but its elements
   */
  ElementCauses close(boolean complete) {
    if (earlier == null || !StreamSources.holdsPending(logic)) {
      includeLatest();
    }
    ElementCauses all = Objects.requireNonNullElse(earlier, UNKNOWN);
    earlier = null;
    return complete ? all : actor.both(all, UNKNOWN);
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
      Object deciders = Loaders.frameworksObject(logic.getClass(), "stream.Supervision");
      Object stopping = Reflect.call(deciders, "stoppingDecider");
      supervised =
          Reflect.elements(Reflect.call(logic, "attributes", "attributeList")).stream()
              .filter(it -> it.getClass().getName().endsWith("$SupervisionStrategy"))
              .limit(1)
              .anyMatch(strategy -> Reflect.call(strategy, "decider") != stopping);
    }
    return supervised;
  }
}
