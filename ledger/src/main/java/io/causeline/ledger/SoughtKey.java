package io.causeline.ledger;

import io.causeline.wire.Values;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A key that a user has typed, in the normal forms in which values are stored.
 *
 * @param number null unless it can be a number. A time is kept as a number too
 */
public record SoughtKey(String text, @Nullable String number) {
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d{1,3})?");

  public static SoughtKey of(String typed) {
    try {
      Object number =
          NUMBER.matcher(typed).matches() ? new BigDecimal(typed) : Instant.parse(typed);
      return new SoughtKey(normal(typed), normal(number));
    } catch (DateTimeParseException plainText) {
      return new SoughtKey(normal(typed), null);
    }
  }

  private static String normal(Object value) {
    return String.valueOf(Values.normalize(value));
  }

  public boolean is(@Nullable Object stored) {
    String spelt = String.valueOf(stored);
    return spelt.equals(text) || (stored instanceof Number && spelt.equals(number));
  }
}
