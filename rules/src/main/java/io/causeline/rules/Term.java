package io.causeline.rules;

import org.jspecify.annotations.Nullable;

/** What a field or an actor's id must equal. */
public sealed interface Term extends Expression {
  /** An index into {@link Rule#variables()}. */
  record Variable(int index) implements Term {}

  /** A normalised value: a Long, BigDecimal, String, Boolean or null. */
  record Literal(@Nullable Object value) implements Term {}
}
