package io.causeline.rules;

/**
 * A declaration such as {@code actor Saga = name "TX-*"}.
 *
 * @param pattern for a name or path, text in which {@code *} stands for any run of characters; for
 *     a class, its simple, nested or qualified name
 */
public record ActorKind(String name, By by, String pattern) {
  /** What the pattern is compared with. */
  public enum By {
    NAME,
    PATH,
    CLASS
  }
}
