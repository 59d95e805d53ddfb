package io.causeline.rules;

import io.causeline.rules.Expression.Operator;
import io.causeline.rules.syntax.RulesParser.ConditionContext;
import io.causeline.rules.syntax.RulesParser.ConjunctionContext;
import io.causeline.rules.syntax.RulesParser.NegatedContext;
import io.causeline.rules.syntax.RulesParser.ProductContext;
import io.causeline.rules.syntax.RulesParser.SignedContext;
import io.causeline.rules.syntax.RulesParser.SumContext;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;

/** Compiles a {@code where}, and refuses one that no values could make sense of. */
final class ConditionCompiler {
  private enum Type {
    TRUTH("true or false"),
    NUMBER("a number"),
    TEXT("text"),
    NULL("null"),
    HASH("a hashed value"),
    UNKNOWN("any value");

    final String words;

    Type(String words) {
      this.words = words;
    }
  }

  private record Typed(Expression expression, Type type, Token at) {}

  private final Source source;
  private final Scope scope;
  private final Set<Integer> bound;

  /** Only the variables in {@code bound} have a value where the condition is tested. */
  ConditionCompiler(Source source, Scope scope, Set<Integer> bound) {
    this.source = source;
    this.scope = scope;
    this.bound = bound;
  }

  Condition compile(ConditionContext syntax) {
    if (source.tokensOf(syntax).size() > Limits.CONDITION_TOKENS) {
      source.problem(
          syntax, "a condition has more than " + Limits.CONDITION_TOKENS + " words and symbols");
      return new Condition(new Term.Literal(true));
    }
    return new Condition(require(Type.TRUTH, disjunction(syntax)));
  }

  private Typed disjunction(ConditionContext syntax) {
    return fold(syntax.conjunction(), syntax.operators, this::conjunction, Type.TRUTH);
  }

  private Typed conjunction(ConjunctionContext syntax) {
    return fold(syntax.negated(), syntax.operators, this::negated, Type.TRUTH);
  }

  private Typed negated(NegatedContext syntax) {
    Typed result = sum(syntax.sum(0));
    if (syntax.operator != null) {
      result = comparison(syntax.operator, result, sum(syntax.sum(1)));
    }
    for (Token not : syntax.nots) {
      result = new Typed(new Expression.Not(require(Type.TRUTH, result)), Type.TRUTH, not);
    }
    return result;
  }

  private Typed comparison(Token symbol, Typed left, Typed right) {
    Operator operator = operator(symbol);
    boolean equality = operator == Operator.EQUAL || operator == Operator.NOT_EQUAL;
    if (left.type() == Type.HASH || right.type() == Type.HASH) {
      if (!equality || left.type() != right.type()) {
        source.problem(
            symbol, "a hashed value can only be compared with another hashed one, by == or !=");
      }
    } else if (!equality) {
      Type ordered =
          left.type() == Type.TEXT || right.type() == Type.TEXT ? Type.TEXT : Type.NUMBER;
      require(ordered, left);
      require(ordered, right);
    }
    Expression both = new Expression.Binary(operator, left.expression(), right.expression());
    return new Typed(both, Type.TRUTH, left.at());
  }

  private Typed sum(SumContext syntax) {
    return fold(syntax.product(), syntax.operators, this::product, Type.NUMBER);
  }

  private Typed product(ProductContext syntax) {
    return fold(syntax.signed(), syntax.operators, this::signed, Type.NUMBER);
  }

  private Typed signed(SignedContext syntax) {
    Typed operand;
    if (syntax.name() != null) {
      operand = variable(syntax.name().getStart());
    } else if (syntax.literal() != null) {
      operand = literal(syntax.literal().getStart());
    } else {
      operand = disjunction(syntax.condition());
    }
    if (syntax.minus == null) {
      return operand;
    }
    Expression negative =
        new Expression.Binary(
            Operator.SUBTRACT, new Term.Literal(0L), require(Type.NUMBER, operand));
    return new Typed(negative, Type.NUMBER, syntax.minus);
  }

  private Typed variable(Token name) {
    Scope.Variable variable = PatternCompiler.boundVariable(source, scope, bound, name);
    if (variable == null) {
      return new Typed(new Term.Literal(null), Type.UNKNOWN, name);
    }
    Type type = variable.hashed() ? Type.HASH : Type.UNKNOWN;
    return new Typed(new Term.Variable(variable.index()), type, name);
  }

  private static Typed literal(Token token) {
    Object value = Literals.value(token.getText());
    Type type = Type.NULL;
    if (value instanceof Boolean) {
      type = Type.TRUTH;
    } else if (value instanceof Number) {
      type = Type.NUMBER;
    } else if (value instanceof String) {
      type = Type.TEXT;
    }
    return new Typed(new Term.Literal(value), type, token);
  }

  private <T> Typed fold(
      List<T> operands, List<Token> symbols, Function<T, Typed> compile, Type type) {
    Typed result = compile.apply(operands.get(0));
    for (int i = 0; i < symbols.size(); i++) {
      Expression left = require(type, result);
      Expression right = require(type, compile.apply(operands.get(i + 1)));
      Expression both = new Expression.Binary(operator(symbols.get(i)), left, right);
      result = new Typed(both, type, result.at());
    }
    return result;
  }

  private Expression require(Type type, Typed operand) {
    if (operand.type() != type && operand.type() != Type.UNKNOWN) {
      source.problem(
          operand.at(), "this is " + operand.type().words + ", where " + type.words + " is needed");
    }
    return operand.expression();
  }

  private static Operator operator(Token symbol) {
    return switch (symbol.getText()) {
      case "or" -> Operator.OR;
      case "and" -> Operator.AND;
      case "==" -> Operator.EQUAL;
      case "!=" -> Operator.NOT_EQUAL;
      case "<" -> Operator.LESS;
      case "<=" -> Operator.AT_MOST;
      case ">" -> Operator.GREATER;
      case ">=" -> Operator.AT_LEAST;
      case "+" -> Operator.ADD;
      case "-" -> Operator.SUBTRACT;
      case "*" -> Operator.MULTIPLY;
      case "/" -> Operator.DIVIDE;
      default -> Operator.REMAINDER;
    };
  }
}
