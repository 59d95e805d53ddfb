package io.causeline.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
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
