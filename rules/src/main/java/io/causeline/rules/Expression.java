package io.causeline.rules;

/** A part of a {@code where} condition. A minus sign compiles to a subtraction from zero. */
public sealed interface Expression permits Term, Expression.Not, Expression.Binary {
  /** Logical negation. */
  record Not(Expression operand) implements Expression {}

  /** An operator between two operands. */
  record Binary(Operator operator, Expression left, Expression right) implements Expression {}

  /** The operators that take two operands. */
  enum Operator {
    OR,
    AND,
    EQUAL,
    NOT_EQUAL,
    LESS,
    AT_MOST,
    GREATER,
    AT_LEAST,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER
  }
}
