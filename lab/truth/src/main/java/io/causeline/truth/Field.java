package io.causeline.truth;

import java.math.BigDecimal;
import java.util.List;

/** A message's field or an actor's id. The log stores a whole number; this says what it means. */
public record Field(String name, Form form, List<String> texts) {

  /** How a stored number turns back into the application's value. */
  public enum Form {
    NUMBER,
    FLAG,
    PREFIXED,
    ONE_OF,
    SCALED,
    SCALED_TEXT,
    DIGITS
  }

  public static Field number(String name) {
    return new Field(name, Form.NUMBER, List.of());
  }

  /** A boolean, logged as 0 or 1. */
  public static Field flag(String name) {
    return new Field(name, Form.FLAG, List.of());
  }

  /** Text such as "T-9", logged as 9. */
  public static Field prefixed(String name, String prefix) {
    return new Field(name, Form.PREFIXED, List.of(prefix));
  }

  /** One of a few strings or enum names, logged as its position among them. */
  public static Field oneOf(String name, String... texts) {
    return new Field(name, Form.ONE_OF, List.of(texts));
  }

  /** The number {@code first + n * step}, logged as n. It may be a fraction, or of any width. */
  public static Field scaled(String name, String first, String step) {
    return new Field(name, Form.SCALED, List.of(first, step));
  }

  /** The digits of such a number, as text. */
  public static Field scaledText(String name, String first, String step) {
    return new Field(name, Form.SCALED_TEXT, List.of(first, step));
  }

  /** A collection of up to 18 numbers from 0 to 9, logged as their digits after a 1. */
  public static Field digits(String name) {
    return new Field(name, Form.DIGITS, List.of());
  }

  /** Returns a Long, a BigDecimal, a Boolean, a String or a List. */
  public Object value(long stored) {
    return switch (form) {
      case NUMBER -> stored;
      case FLAG -> stored != 0;
      case PREFIXED -> texts.get(0) + stored;
      case ONE_OF -> texts.get((int) stored);
      case SCALED -> scale(stored);
      case SCALED_TEXT -> scale(stored).toPlainString();
      case DIGITS -> Long.toString(stored).chars().skip(1).mapToObj(it -> (long) it - '0').toList();
    };
  }

  private BigDecimal scale(long stored) {
    return new BigDecimal(texts.get(1))
        .multiply(BigDecimal.valueOf(stored))
        .add(new BigDecimal(texts.get(0)));
  }
}
