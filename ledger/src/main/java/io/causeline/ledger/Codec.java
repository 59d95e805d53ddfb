package io.causeline.ledger;

import io.causeline.report.Json;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Everything that the ledger stores or sends is JSON. */
final class Codec {
  private Codec() {}

  static byte[] write(Object value) {
    try {
      return Json.MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T read(byte[] json, Class<T> type) {
    try {
      return Json.MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
