package io.causeline.rules.classes;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The values that a field can be read as, in their normal form.
 *
 * @param what those values in words
 * @param constants the names among them, for a hint
 */
public record Holds(String what, Predicate<@Nullable Object> admits, Set<String> constants) {
  static final Holds ANYTHING = new Holds("anything", value -> true, Set.of());

  private static final int CONSTANTS_SHOWN = 8;
  private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  /** Null unless this is one of the plain types that agents know by name. */
  static @Nullable Holds ofPlain(String type) {
    return switch (type) {
      case "boolean", "java.lang.Boolean" ->
          of("true or false, with no quotes", value -> value instanceof Boolean);
      case "byte", "java.lang.Byte" -> whole(Byte.MIN_VALUE, Byte.MAX_VALUE);
      case "short", "java.lang.Short" -> whole(Short.MIN_VALUE, Short.MAX_VALUE);
      case "int", "java.lang.Integer" -> whole(Integer.MIN_VALUE, Integer.MAX_VALUE);
      case "long", "java.lang.Long" -> of("a whole number of 64 bits", Long.class::isInstance);
      case "java.math.BigInteger", "scala.math.BigInt" -> of("a whole number", Holds::isWhole);
      case "float", "double", "java.lang.Float", "java.lang.Double" ->
          of("a number", it -> it instanceof Number || NOT_FINITE.contains(String.valueOf(it)));
      case "java.math.BigDecimal", "scala.math.BigDecimal" ->
          of("a number", Number.class::isInstance);
      case "java.time.Instant", "java.time.Duration" ->
          of("a number of milliseconds", Number.class::isInstance);
      case "java.lang.String" -> of("text", value -> value instanceof String || isWhole(value));
      case "char", "java.lang.Character" -> spelt("one character", "(?s).");
      case "java.util.UUID" ->
          spelt("a UUID in lower case", "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
      case "java.time.LocalDate" -> spelt("a date such as \"2026-01-31\"", "\\d{4}-\\d\\d-\\d\\d");
      default -> null;
    };
  }

  static Holds oneOf(Collection<String> names) {
    Set<String> sorted = new TreeSet<>(names);
    String shown = String.join(", ", sorted.stream().limit(CONSTANTS_SHOWN).toList());
    String what = "one of " + shown + (sorted.size() > CONSTANTS_SHOWN ? " and more" : "");
    // The class file of a name with symbols spells it otherwise, so such a literal is let through.
    boolean encoded = sorted.stream().anyMatch(name -> name.matches("\\p{Ll}.*|.*\\$.*"));
    return new Holds(
        what,
        value ->
            value != null
                && !(value instanceof Boolean)
                && (sorted.contains(value.toString())
                    || (encoded && !value.toString().matches("\\w*"))),
        sorted);
  }

  Holds orNull() {
    return new Holds(what, admits.or(value -> value == null), constants);
  }

  public Holds or(Holds other) {
    Set<String> both = new HashSet<>(constants);
    both.addAll(other.constants);
    String words = what.contains(other.what) ? what : what + ", or " + other.what;
    return new Holds(words, admits.or(other.admits), both);
  }

  private static Holds of(String what, Predicate<@Nullable Object> admits) {
    return new Holds(what, admits, Set.of());
  }

  private static Holds whole(long least, long most) {
    return of(
        "a whole number from " + least + " to " + most,
        value -> value instanceof Long whole && whole >= least && whole <= most);
  }

  private static Holds spelt(String what, String pattern) {
    return of(what, value -> value != null && value.toString().matches(pattern));
  }

  private static boolean isWhole(@Nullable Object value) {
    return value instanceof Long || (value instanceof BigDecimal number && number.scale() <= 0);
  }
}
