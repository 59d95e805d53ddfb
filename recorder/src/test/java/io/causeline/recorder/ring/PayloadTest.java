package io.causeline.recorder.ring;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.ByteWriter;
import io.causeline.wire.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PayloadTest {
  @Test
  void everyValueComesOutAsItWouldHaveBeenNormalizedAndCanBeSkippedOrWritten() {
    List<@Nullable Object> values =
        new ArrayList<>(
            Arrays.<@Nullable Object>asList(
                null,
                true,
                false,
                'é',
                (byte) -3,
                (short) 4,
                0.1f,
                -0.1,
                Double.NaN,
                "42",
                "-42",
                "042",
                "4-2",
                "-",
                "\ud800",
                new UUID(-1, 2),
                new BigDecimal("1.50"),
                BigInteger.TWO.pow(200),
                DayOfWeek.MONDAY,
                Instant.ofEpochMilli(5),
                new Object(),
                Values.UNREADABLE));
    for (int bits = 0; bits < Long.SIZE; bits++) {
      values.addAll(List.of(1L << bits, (1L << bits) - 1, -(1L << bits), -(1L << bits) - 1));
    }
    for (int length = 0; length < Values.TEXT_MAX + 9; length++) {
      values.addAll(List.of("ÿ".repeat(length), "a".repeat(length) + "€", "9".repeat(length)));
      values.add("7".repeat(length) + "x");
      values.add("abcdefghijklmnopqrstuvwxyzé".repeat(length).substring(0, length));
    }
    Payload payload = new Payload();
    values.forEach(payload::put);

    payload.at = 0;
    for (Object value : values) {
      int start = payload.at;
      payload.skip();
      int end = payload.at;
      payload.at = start;
      assertThat(Values.normalize(payload.take())).isEqualTo(Values.normalize(value));
      assertThat(payload.at).as("the end of %s", value).isEqualTo(end);

      payload.at = start;
      assertThat(written(payload)).as("the bytes of %s", value).isEqualTo(written(value));
      assertThat(payload.at).as("the end of %s, once written", value).isEqualTo(end);
    }
  }

  private static byte[] written(@Nullable Object value) {
    ByteWriter out = new ByteWriter();
    Values.write(out, value);
    return out.toArray();
  }
}
