package io.causeline.recorder.ring;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchReader;
import io.causeline.wire.batch.BatchWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PayloadTest {
  private static final List<String> PATTERNS =
      List.of(
          "#",
          "##",
          "-##",
          "a#",
          "#-#",
          "#x#",
          "é-##",
          "order-###",
          "########-####",
          "#".repeat(25),
          "k" + "#".repeat(61),
          "k" + "#".repeat(62));

  /** Each is made like an earlier one, so that it nearly fits that one's template. */
  @Test
  void aBatchHasTheSameValuesAndSizeAsIfTheyWereObjects() {
    Random random = new Random(7);
    var packed = new BatchWriter(1);
    var plain = new BatchWriter(1);
    for (int batch = 1; batch <= 20; batch++) {
      List<Object> ids = Stream.generate(() -> idLikeOthers(random)).limit(1000).toList();
      Payload payload = new Payload();
      ids.forEach(payload::put);
      payload.at = 0;
      ids.forEach(id -> addActor(packed, payload));
      ids.forEach(id -> addActor(plain, id));

      byte[] bytes = packed.finish(batch, 0, 1, false);
      var reader = new BatchReader();
      reader.open(bytes);
      assertThat(
              IntStream.range(0, ids.size())
                  .mapToObj(at -> reader.values().get(reader.idPlace(at))))
          .containsExactlyElementsOf(ids.stream().map(Values::normalize).toList());
      assertThat(bytes.length).isLessThan(plain.finish(batch, 0, 1, false).length * 102 / 100);
    }
  }

  private static Object idLikeOthers(Random random) {
    if (random.nextInt(8) == 0) {
      return random.nextInt(-3, 4) * (1L << random.nextInt(Long.SIZE));
    }
    String letters = random.nextBoolean() ? "019" : random.nextBoolean() ? "01af" : "01afgA-é";
    char[] id = PATTERNS.get(random.nextInt(PATTERNS.size())).toCharArray();
    for (int at = 0; at < id.length; at++) {
      id[at] = id[at] == '#' ? letters.charAt(random.nextInt(letters.length())) : id[at];
    }
    return new String(id);
  }

  private static void addActor(BatchWriter writer, Object id) {
    writer.begin(RecordKind.ROOT, 1, new Actor(), Role.THREAD, id, 0, true, Stamp.NONE);
    writer.cause(Stamp.NONE, 0).message(null);
  }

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
