package io.causeline.truth;

import java.util.List;

/** A message's field or an actor's id. The log stores a whole number; this says what it means. */
public record Field(String name, Form form, List<String> texts) {

  /** How a stored number turns back into the application's value. */
  public enum Form {
    NUMBER,
    FLAG,
    PREFIXED,
    ONE_OF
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

  /** Returns a Long, a Boolean or a String. */
  public Object value(long stored) {
    return switch (form) {
      case NUMBER -> stored;
      case FLAG -> stored != 0;
      case PREFIXED -> texts.get(0) + stored;
      case ONE_OF -> texts.get((int) stored);
    };
  }
}
