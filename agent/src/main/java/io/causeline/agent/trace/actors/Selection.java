package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Address;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A selection as it was written. The framework goes on with a new one after each wildcard, and
 * tells of a miss only the rest of the path. So its steps are noted in the frame of its transport.
 *
 * @param anchor the reference from which it starts
 */
public record Selection(Object anchor, Object message) {
  /** A step down the path. A wildcard's has no name. */
  record Step(Selection selection, Object parent, @Nullable String name, @Nullable Step earlier) {
    /**
     * Who is gone in this actor system, if this step has found nobody.
     *
     * @param rest the selection that the framework was following
     * @param restsPath where that one leads
     */
    @Nullable Gone missed(Object rest, Object restsPath) {
      Object parentsPath = Reflect.call(parent, "path");
      if (name == null) {
        Gone children = StoppedActors.findAll(Address.codeOf(parentsPath), firstWildcard(rest));
        return Gone.both(children, belowWildcards());
      }
      Address failed = Address.ofChild(parentsPath, name);
      Address sought = Address.of(restsPath);
      Gone gone = StoppedActors.find(failed);
      if (gone != null && sought.key() != failed.key()) {
        // If an ancestor is gone, so are the actors that were sought.
        List<Object> steps = stepsOf(rest);
        gone =
            Gone.both(
                gone,
                isWildcard(steps.get(steps.size() - 1))
                    ? StoppedActors.findAll(sought.parent(), sought.name())
                    : StoppedActors.find(sought));
      }
      return Gone.both(gone, belowWildcards());
    }

    /** Each of them has ended no later than a child that this step, or a wildcard's, has missed. */
    private @Nullable Gone belowWildcards() {
      List<Object> steps = stepsOf(selection.message);
      if (steps.stream().limit(steps.size() - 1L).noneMatch(Selection::isWildcard)) {
        return null;
      }
      long until = latestEnd();
      for (Step step = earlier; step != null; step = step.earlier) {
        until = step.name == null ? Math.max(until, step.latestEnd()) : until;
      }
      return until == 0 ? null : selection.path().fitting(until);
    }

    private long latestEnd() {
      return StoppedActors.latestEnd(Address.codeOf(Reflect.call(parent, "path")));
    }
  }

  /** Notes that the framework starts on a selection, or on its rest. */
  public static void deliver(Object anchor, Object message) {
    Frame frame = Frames.current().top();
    if (frame.isFrameworks() && !(frame.via instanceof Step step && step.name == null)) {
      frame.via = new Selection(anchor, message);
    }
  }

  /** Notes that a reference is asked for one child, or with no name, for all. */
  public static void step(Object parent, @Nullable String name) {
    Frame frame = Frames.current().top();
    if (frame.via instanceof Selection selection) {
      frame.via = new Step(selection, parent, name, null);
    } else if (frame.via instanceof Step step) {
      frame.via = new Step(step.selection, parent, name, step);
    }
  }

  /** All that it would have selected in earlier actor systems at this one's host and port. */
  @Nullable Gone inEarlierSystems() {
    return path().inEarlierSystems(stepsOf(message).stream().anyMatch(Selection::isWildcard));
  }

  private WholePath path() {
    List<String> steps = stepsOf(message).stream().map(Object::toString).toList();
    return WholePath.of(Reflect.call(anchor, "path")).below(steps);
  }

  private static List<Object> stepsOf(Object message) {
    return Reflect.elements(Reflect.call(message, "elements"));
  }

  private static boolean isWildcard(Object step) {
    return Framework.nameOf(step.getClass()).equals("actor.SelectChildPattern");
  }

  private static String firstWildcard(Object message) {
    return stepsOf(message).stream()
        .filter(Selection::isWildcard)
        .findFirst()
        .orElseThrow()
        .toString();
  }
}
