package io.causeline.rules;

import io.causeline.wire.Values;
import java.math.BigDecimal;
import org.apache.commons.text.StringEscapeUtils;
import org.jspecify.annotations.Nullable;

/** Turns the text of a well-formed literal into its value. */
public final class Literals {
  private Literals() {}

  /** The normalised value of a number, quoted text, {@code true}, {@code false} or {@code null}. */
  public static @Nullable Object value(String literal) {
    return switch (literal) {
      case "null" -> null;
      case "true", "false" -> Boolean.valueOf(literal);
      default -> Values.normalize(literal.startsWith("\"") ? text(literal) : number(literal));
    };
  }

  /** Quoted text without its quotes and escapes; a bare name as it is. */
  public static String text(String literal) {
    return literal.startsWith("\"")
        ? StringEscapeUtils.unescapeJava(literal.substring(1, literal.length() - 1))
        : literal;
  }

  public static BigDecimal number(String literal) {
    return new BigDecimal(literal.replace("_", ""));
  }
}
