package io.causeline.agent.trace;

import io.causeline.recorder.base.Privileged;
import java.util.Map;
import java.util.Optional;

/** The framework's wrappers that programs spell by another class's name. */
public final class Spellings {
  private static final Map<String, String> SPELLINGS =
      Map.of(
          "pattern.StatusReply", "pattern.StatusReply$Success$",
          "actor.typed.internal.pubsub.TopicImpl$Publish", "actor.typed.pubsub.Topic$Publish$");

  private static final ClassFacts<Optional<Class<?>>> SPELLED =
      ClassFacts.from(Spellings::spelling);

  private Spellings() {}

  /** The class by whose name programs know this one, if that is another. */
  public static Optional<Class<?>> of(Class<?> type) {
    return SPELLED.get(type);
  }

  static boolean hasOtherSpelling(Class<?> type) {
    return SPELLINGS.containsKey(Framework.nameOf(type));
  }

  private static Optional<Class<?>> spelling(Class<?> type) {
    String name = Framework.nameOf(type);
    String other = SPELLINGS.get(name);
    if (other == null) {
      return Optional.empty();
    }
    return Privileged.get(
        () -> {
          try {
            return Optional.of(
                Class.forName(type.getName().replace(name, other), false, type.getClassLoader()));
          } catch (ClassNotFoundException notInThisVersion) {
            return Optional.empty();
          }
        });
  }
}
