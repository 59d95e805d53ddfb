package io.causeline.engine.plan;

import io.causeline.rules.Condition;
import io.causeline.rules.Expression;
import io.causeline.rules.Expression.Binary;
import io.causeline.rules.Expression.Operator;
import io.causeline.rules.Term;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part of a pattern that compares one subject with constants, and that every match must pass.
 *
 * @param test its only variable stands for the subject
 */
record Demand(Subject subject, Expression test, List<BigDecimal> constants) {
  private static final Term SUBJECT = new Term.Variable(0);

  static Demand ofLiteral(int place, @Nullable Object literal) {
    return comparing(
        new Subject.Code(place), Operator.EQUAL, new BigDecimal(Subject.Code.CODES.of(literal)));
  }

  static Demand ofEqual(int place, int other) {
    return comparing(new Subject.Unlike(place, other), Operator.EQUAL, BigDecimal.ZERO);
  }

  /** Null unless the condition has this form. {@code places} gives each variable's place. */
  static @Nullable Demand of(Expression condition, IntUnaryOperator places) {
    if (condition instanceof Expression.Not not) {
      return negated(of(not.operand(), places));
    }
    if (!(condition instanceof Binary binary)) {
      return null;
    }
    return switch (binary.operator()) {
      case AND, OR -> joined(binary, of(binary.left(), places), of(binary.right(), places));
      case EQUAL -> ofEquality(binary.left(), binary.right(), places);
      case NOT_EQUAL -> negated(ofEquality(binary.left(), binary.right(), places));
      case LESS, AT_MOST, GREATER, AT_LEAST -> ofNumbers(binary, places);
      default -> null;
    };
  }

  boolean isMetBy(BigDecimal value) {
    return new Condition(test).test(new Object[] {value}) == Condition.Result.TRUE;
  }

  private static @Nullable Demand negated(@Nullable Demand it) {
    return it == null ? null : new Demand(it.subject, new Expression.Not(it.test), it.constants);
  }

  private static @Nullable Demand joined(Binary by, @Nullable Demand one, @Nullable Demand other) {
    if (one == null || other == null || !one.subject.equals(other.subject)) {
      return null;
    }
    return new Demand(
        one.subject,
        new Binary(by.operator(), one.test, other.test),
        Stream.concat(one.constants.stream(), other.constants.stream()).toList());
  }

  private static @Nullable Demand ofEquality(
      Expression left, Expression right, IntUnaryOperator places) {
    if (left instanceof Term.Variable one && right instanceof Term.Variable other) {
      return ofEqual(places.applyAsInt(one.index()), places.applyAsInt(other.index()));
    } else if (left instanceof Term.Variable one && right instanceof Term.Literal literal) {
      return ofLiteral(places.applyAsInt(one.index()), literal.value());
    } else if (left instanceof Term.Literal literal && right instanceof Term.Variable one) {
      return ofLiteral(places.applyAsInt(one.index()), literal.value());
    }
    return ofNumbers(new Binary(Operator.EQUAL, left, right), places);
  }

  private static @Nullable Demand ofNumbers(Binary comparison, IntUnaryOperator places) {
    Operator operator = comparison.operator();
    Subject left = subject(comparison.left(), places);
    Subject right = subject(comparison.right(), places);
    BigDecimal first = constant(comparison.left());
    BigDecimal second = constant(comparison.right());
    if (left != null && second != null) {
      return comparing(left, operator, second);
    } else if (right != null && first != null) {
      return new Demand(
          right, new Binary(operator, new Term.Literal(first), SUBJECT), List.of(first));
    } else if (left != null && right != null) {
      return comparing(
          new Subject.Arithmetic(Operator.SUBTRACT, left, right), operator, BigDecimal.ZERO);
    }
    return null;
  }

  private static Demand comparing(Subject subject, Operator operator, BigDecimal constant) {
    return new Demand(
        subject, new Binary(operator, SUBJECT, new Term.Literal(constant)), List.of(constant));
  }

  /** A negative number is compiled as a subtraction. */
  private static @Nullable BigDecimal constant(Expression number) {
    if (number instanceof Binary minus && minus.operator() == Operator.SUBTRACT) {
      BigDecimal from = constant(minus.left());
      BigDecimal less = constant(minus.right());
      return from == null || less == null ? null : from.subtract(less, MathContext.DECIMAL128);
    }
    return number instanceof Term.Literal literal && literal.value() instanceof Number value
        ? new BigDecimal(value.toString())
        : null;
  }

  private static @Nullable Subject subject(Expression number, IntUnaryOperator places) {
    if (number instanceof Term.Variable variable) {
      return new Subject.Value(places.applyAsInt(variable.index()));
    } else if (number instanceof Term.Literal literal && literal.value() instanceof Long whole) {
      return new Subject.Constant(whole);
    } else if (number instanceof Binary binary) {
      Subject left = subject(binary.left(), places);
      Subject right = subject(binary.right(), places);
      return left == null || right == null
          ? null
          : new Subject.Arithmetic(binary.operator(), left, right);
    }
    return null;
  }
}
