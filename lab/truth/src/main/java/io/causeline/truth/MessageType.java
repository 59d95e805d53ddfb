package io.causeline.truth;

import java.util.List;

/**
 * A class of message, declared in a {@link Schema}.
 *
 * @param className as {@link Class#getName} gives it, or a built-in name in parentheses
 * @param supertypes the names of the classes and interfaces by which a rule may also name it
 * @param fields named as a rule names them, with dots for nesting
 */
public record MessageType(
    int index, String className, List<String> supertypes, List<Field> fields) {

  /** Among the supertypes, it says that each send of this type stands for a confirmed write. */
  public static final String PERSISTED = "(persisted)";

  /** Likewise for a message that a step left unhandled. Nobody receives either kind of send. */
  public static final String UNHANDLED = "(unhandled)";

  /**
   * Among the supertypes, it says that the type goes through a journal's query, a topic or a call.
   * Its readers join it, even if it is persisted.
   */
  public static final String CROSSING = "(crossing)";

  /** Likewise for a crossing whose records may not show what was read, or what a read caused. */
  public static final String EXIT = "(exit)";

  /** The name of the one crossing whose read begins no request. */
  public static final String RESPONSE = "(HTTP response)";

  public boolean isExit() {
    return supertypes.contains(EXIT);
  }

  public boolean isCrossing() {
    return supertypes.contains(CROSSING);
  }

  public boolean isPersisted() {
    return supertypes.contains(PERSISTED);
  }

  public boolean isUnhandled() {
    return supertypes.contains(UNHANDLED);
  }

  public String simpleName() {
    return className.substring(
        Math.max(className.lastIndexOf('.'), className.lastIndexOf('$')) + 1);
  }

  public boolean builtIn() {
    return className.startsWith("(");
  }
}
