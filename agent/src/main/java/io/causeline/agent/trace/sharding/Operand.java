package io.causeline.agent.trace.sharding;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.analysis.Value;

/** What is known of a value in code that is followed, and not run. */
sealed interface Operand extends Value {
  @Override
  default int getSize() {
    return 1;
  }

  /** Null unless the value is an object whose very class is known. */
  default @Nullable Class<?> exactClass() {
    return null;
  }

  /**
   * An object that exists.
   *
   * @param isContent whether it lies inside the message, so that the next message has another
   */
  record Real(Object value, boolean isContent) implements Operand {
    @Override
    public Class<?> exactClass() {
      return value.getClass();
    }

    /** The value's own {@code equals} is the application's code. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Real real && real.value == value;
    }

    @Override
    public int hashCode() {
      return value.getClass().hashCode();
    }
  }

  /** A new object of this class. */
  record Made(Class<?> exactClass) implements Operand {}

  /** Null, or any object of this type. */
  record Some(Class<?> type) implements Operand {}

  /** A pair of Scala's. */
  record Pair(Operand second) implements Operand {}

  /** An {@code int} or a {@code boolean}. */
  record Whole(int value) implements Operand {}

  /** Any other number, which takes so many slots. */
  record Primitive(int size) implements Operand {
    @Override
    public int getSize() {
      return size;
    }
  }

  enum Special implements Operand {
    NULL,
    /** The function that a partial function calls where it is not defined. */
    FALLBACK
  }
}
