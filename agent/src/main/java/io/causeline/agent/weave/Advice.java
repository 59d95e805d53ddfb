package io.causeline.agent.weave;

import static java.lang.annotation.ElementType.METHOD;
import static java.lang.annotation.ElementType.PARAMETER;
import static java.lang.annotation.RetentionPolicy.RUNTIME;

import java.lang.annotation.Retention;
import java.lang.annotation.Target;

/**
 * The marks on a hook's static methods and their parameters. A hooked method calls them, and
 * whatever they throw becomes a loss instead of reaching the application. Values are cast or boxed
 * to the types that the hook declares.
 */
public final class Advice {
  private Advice() {}

  /** Runs before the hooked method's own code. */
  @Retention(RUNTIME)
  @Target(METHOD)
  public @interface OnMethodEnter {
    /**
     * The argument that the result replaces, unless it is null. Of a result that is an array, the
     * first element does.
     */
    int replacesArgument() default -1;
  }

  /** Runs when the hooked method returns. A hook may inherit it. */
  @Retention(RUNTIME)
  @Target(METHOD)
  public @interface OnMethodExit {
    /** Whether it also runs when the method throws. A constructor cannot be hooked so. */
    boolean onThrow() default false;

    /** Whether the result replaces the method's own, unless it is null. */
    boolean replacesResult() default false;
  }

  /** The method's receiver; null in a static method. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface This {}

  /** An argument as the method's own code first saw it, counted from 0. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface Argument {
    int value();
  }

  /** All arguments, in a new array of objects. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface AllArguments {}

  /** A field that the hooked class itself declares. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface FieldValue {
    String value();
  }

  /** A field that it may inherit, read on entry. The parameter has exactly the field's type. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface InheritedField {
    String value();
  }

  /** The hooked method's name. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface MethodName {}

  /** The names of its parameters' classes, in parentheses and joined by commas. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface Signature {}

  /** What the hook's entry returned; null or 0 if it threw. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface Enter {}

  /** What the hooked method returns; null or 0 if it returns nothing or threw. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface Return {}

  /** What the hooked method threw, if it did. */
  @Retention(RUNTIME)
  @Target(PARAMETER)
  public @interface Thrown {}
}
