package io.causeline.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.datatype.jsr310.deser.InstantDeserializer;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * Reads the form of time that nearly every event has. The general parser took two fifths of the
 * time to read a report, which limits how fast a flood can be stored and followed.
 */
final class UtcTimes extends JsonDeserializer<Instant> {
  private static final String FORM = "0000-00-00T00:00:00.000000Z";

  @Override
  public Instant deserialize(JsonParser json, DeserializationContext context) throws IOException {
    String text = json.getText();
    if (!hasForm(text)) {
      return InstantDeserializer.INSTANT.deserialize(json, context);
    }
    try {
      return LocalDateTime.of(
              number(text, 0, 4),
              number(text, 5, 7),
              number(text, 8, 10),
              number(text, 11, 13),
              number(text, 14, 16),
              number(text, 17, 19),
              number(text, 20, 26) * 1_000)
          .toInstant(ZoneOffset.UTC);
    } catch (DateTimeException outOfRange) {
      return InstantDeserializer.INSTANT.deserialize(json, context);
    }
  }

  /** Writes what {@link Instant#toString} would, without the general formatter. */
  static final class Writer extends JsonSerializer<Instant> {
    @Override
    public void serialize(Instant time, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      int micros = time.getNano() / 1_000;
      long second = time.getEpochSecond();
      if (time.getNano() % 1_000 != 0 || micros % 1_000 == 0 || second >>> 37 != 0) {
        json.writeString(time.toString());
        return;
      }
      LocalDateTime parts = LocalDateTime.ofEpochSecond(second, 0, ZoneOffset.UTC);
      char[] text = FORM.toCharArray();
      put(text, 4, parts.getYear());
      put(text, 7, parts.getMonthValue());
      put(text, 10, parts.getDayOfMonth());
      put(text, 13, parts.getHour());
      put(text, 16, parts.getMinute());
      put(text, 19, parts.getSecond());
      put(text, 26, micros);
      json.writeString(text, 0, text.length);
    }

    private static void put(char[] text, int end, int number) {
      for (int at = end - 1, left = number; left > 0; at--, left /= 10) {
        text[at] = (char) ('0' + left % 10);
      }
    }
  }

  private static boolean hasForm(String text) {
    boolean has = text.length() == FORM.length();
    for (int at = 0; has && at < FORM.length(); at++) {
      char found = text.charAt(at);
      has = FORM.charAt(at) == '0' ? found >= '0' && found <= '9' : found == FORM.charAt(at);
    }
    return has;
  }

  private static int number(String text, int from, int to) {
    return Integer.parseInt(text, from, to, 10);
  }
}
