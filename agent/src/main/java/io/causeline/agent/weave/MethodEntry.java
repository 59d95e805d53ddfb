package io.causeline.agent.weave;

import java.util.Collections;
import java.util.List;
import java.util.Set;

/** One entry of {@link Hook#method}. */
record MethodEntry(String classEnding, List<String> names, boolean optional) {
  static MethodEntry parse(String entry) {
    int hash = entry.indexOf('#');
    boolean mayLack = entry.endsWith("?");
    String names = entry.substring(hash + 1, entry.length() - (mayLack ? 1 : 0));
    return new MethodEntry(
        entry.substring(0, Math.max(hash, 0)),
        List.of(names.split("\\|", -1)),
        mayLack || entry.startsWith("!"));
  }

  boolean isMissing(String className, Set<String> hooked) {
    return !optional && className.endsWith(classEnding) && Collections.disjoint(names, hooked);
  }
}
