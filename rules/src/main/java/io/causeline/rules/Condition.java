package io.causeline.rules;

import io.causeline.rules.Expression.Operator;
import io.causeline.wire.Texts;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A pattern's {@code where}. Arithmetic is decimal, to 34 digits, so it neither overflows nor
 * truncates a quotient. Values of different types are unequal, but have no order.
 */
public record Condition(Expression expression) {
  /** {@code ERROR} is a type mismatch, a division by zero or an unreadable value. */
  public enum Result {
    TRUE,
    FALSE,
    ERROR
  }

  private static final Object FAILED = new Object();
  private static final MathContext DIGITS = MathContext.DECIMAL128;

  /** The variables that the condition reads. */
  public Set<Integer> variables() {
    Set<Integer> variables = new TreeSet<>();
    collect(expression, variables);
    return variables;
  }

  /** How many operators each test applies. */
  public int operators() {
    return operatorsIn(expression);
  }

  private static int operatorsIn(Expression expression) {
    if (expression instanceof Expression.Binary binary) {
      return 1 + operatorsIn(binary.left()) + operatorsIn(binary.right());
    }
    return expression instanceof Expression.Not not ? 1 + operatorsIn(not.operand()) : 0;
  }

  /** Evaluates with normalised values, indexed as {@link Rule#variables()} is. */
  public Result test(@Nullable Object[] bindings) {
    if (evaluate(expression, bindings) instanceof Boolean truth) {
      return truth ? Result.TRUE : Result.FALSE;
    }
    return Result.ERROR;
  }

  private static void collect(Expression expression, Set<Integer> into) {
    if (expression instanceof Term.Variable variable) {
      into.add(variable.index());
    } else if (expression instanceof Expression.Not not) {
      collect(not.operand(), into);
    } else if (expression instanceof Expression.Binary binary) {
      collect(binary.left(), into);
      collect(binary.right(), into);
    }
  }

  private static @Nullable Object evaluate(Expression expression, @Nullable Object[] bindings) {
    if (expression instanceof Term.Literal literal) {
      return literal.value();
    }
    if (expression instanceof Term.Variable variable) {
      Object value = bindings[variable.index()];
      boolean readable =
          value == null
              || value instanceof Number
              || value instanceof String
              || value instanceof Boolean;
      return readable ? value : FAILED;
    }
    if (expression instanceof Expression.Not not) {
      return evaluate(not.operand(), bindings) instanceof Boolean truth ? !truth : FAILED;
    }
    Expression.Binary binary = (Expression.Binary) expression;
    Object left = evaluate(binary.left(), bindings);
    Object right = evaluate(binary.right(), bindings);
    return switch (binary.operator()) {
      case OR -> connect(true, left, right);
      case AND -> connect(false, left, right);
      case EQUAL -> left == FAILED || right == FAILED ? FAILED : equal(left, right);
      case NOT_EQUAL -> left == FAILED || right == FAILED ? FAILED : !equal(left, right);
      case LESS, AT_MOST, GREATER, AT_LEAST -> order(binary.operator(), left, right);
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER -> calculate(binary.operator(), left, right);
    };
  }

  /** One deciding operand settles it, so {@code n != 0 and a / n > 1} is safe in either order. */
  private static Object connect(Boolean deciding, @Nullable Object left, @Nullable Object right) {
    if (deciding.equals(left) || deciding.equals(right)) {
      return deciding;
    }
    return left instanceof Boolean && right instanceof Boolean ? left : FAILED;
  }

  private static boolean equal(@Nullable Object left, @Nullable Object right) {
    return (left instanceof Number a && right instanceof Number b)
        ? compare(a, b) == 0
        : Objects.equals(left, right);
  }

  private static Object order(Operator operator, @Nullable Object left, @Nullable Object right) {
    int sign;
    if (left instanceof Number a && right instanceof Number b) {
      sign = compare(a, b);
    } else if (left instanceof String a && right instanceof String b) {
      OptionalInt known = Texts.compare(a, b);
      if (known.isEmpty()) {
        return FAILED;
      }
      sign = known.getAsInt();
    } else {
      return FAILED;
    }
    return switch (operator) {
      case LESS -> sign < 0;
      case AT_MOST -> sign <= 0;
      case GREATER -> sign > 0;
      default -> sign >= 0;
    };
  }

  private static Object calculate(
      Operator operator, @Nullable Object left, @Nullable Object right) {
    if (!(left instanceof Number a && right instanceof Number b)) {
      return FAILED;
    }
    try {
      return switch (operator) {
        case ADD -> decimal(a).add(decimal(b), DIGITS);
        case SUBTRACT -> decimal(a).subtract(decimal(b), DIGITS);
        case MULTIPLY -> decimal(a).multiply(decimal(b), DIGITS);
        case DIVIDE -> decimal(a).divide(decimal(b), DIGITS);
        default -> decimal(a).remainder(decimal(b), DIGITS);
      };
    } catch (ArithmeticException undefined) {
      return FAILED;
    }
  }

  private static int compare(Number left, Number right) {
    return left instanceof Long a && right instanceof Long b
        ? Long.compare(a, b)
        : decimal(left).compareTo(decimal(right));
  }

  private static BigDecimal decimal(Number number) {
    return number instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(number.longValue());
  }
}
