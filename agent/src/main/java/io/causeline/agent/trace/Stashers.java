package io.causeline.agent.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * A typed actor may make its stash in the very step that fills it, which is too late to hold that
 * step's record back. Its class file shows whether it is likely to.
 */
final class Stashers {
  private static final ClassFacts<Boolean> NAMES_IT = ClassFacts.from(Stashers::namesWithStash);

  private Stashers() {}

  static boolean mayMakeStash(Class<?> behavior) {
    return !Framework.owns(behavior) && NAMES_IT.get(behavior);
  }

  private static boolean namesWithStash(Class<?> type) {
    return new String(ClassFiles.of(type), ISO_8859_1).contains("withStash");
  }
}
