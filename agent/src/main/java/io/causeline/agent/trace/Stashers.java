package io.causeline.agent.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;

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
    String file = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream in = type.getResourceAsStream(file)) {
      return in != null && new String(in.readAllBytes(), ISO_8859_1).contains("withStash");
    } catch (IOException unreadable) {
      return false;
    }
  }
}
