package io.causeline.replay;

import io.causeline.truth.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message of a scripted run, with one value for each field of its type. */
record Message(Type type, List<? extends @Nullable Object> values) {
  static final Message SPAWN = builtIn("spawn");

  /**
   * @param classNames the message's class, then its supertypes; a built-in name is in parentheses
   * @param fields paths, as rules write them
   */
  record Type(List<String> classNames, List<String> fields) {}

  static Message builtIn(String name) {
    return new Message(new Type(List.of("(" + name + ")"), List.of()), List.of());
  }

  /** A write to a crossing always has a record of its own. */
  boolean isCrossing() {
    return type.classNames().contains(MessageType.CROSSING);
  }

  boolean isBuiltIn() {
    return type.classNames().get(0).startsWith("(");
  }
}
