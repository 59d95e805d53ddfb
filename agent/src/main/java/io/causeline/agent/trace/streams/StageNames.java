package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.recorder.ElementCauses;
import java.util.List;

/** Lets a report name the stage that has hidden an element's causes. */
final class StageNames {
  /** Each request passes these, and begins a chain of its own. A name would only cost records. */
  private static final List<String> TRANSPORT =
      List.of("http.impl.engine.", "stream.impl.io.Tcp", "stream.impl.io.IncomingConnection");

  private static final ClassFacts<ElementCauses> BEHIND = ClassFacts.from(StageNames::of);

  private StageNames() {}

  static ElementCauses behind(Object logic) {
    return BEHIND.get(logic.getClass());
  }

  /** A stage's logic is mostly a nameless class inside the one that its users know. */
  private static ElementCauses of(Class<?> logic) {
    if (Framework.startsWithAny(Framework.nameOf(logic), TRANSPORT)) {
      return ElementCauses.UNKNOWN;
    }
    String named = logic.getName().replaceFirst("(\\$+(anon|\\d)\\w*)+$", "");
    return ElementCauses.unknownBehind(
        named.substring(Math.max(named.lastIndexOf('.'), named.lastIndexOf('$')) + 1));
  }
}
