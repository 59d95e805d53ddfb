package io.causeline.wire.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import io.causeline.wire.WireException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Records come back as they were written, and a damaged batch is refused or keeps the rules. */
class ColumnsTest {
  private static final int CASES = Integer.getInteger("fuzz.cases", 20_000);

  private final BatchReader reader = new BatchReader();

  @Test
  void everySortOfRecordComesBack() {
    for (int seed = 0; seed < CASES / 1_000; seed++) {
      var records = new RandomRecords(seed, seed % 2 == 0 ? 12 : RecordKind.values().length);
      for (int size : new int[] {1, 64, 0, 700, 2, 3, 129, 65}) {
        assertThat(read(records.batch(size))).isEqualTo(records.written);
      }
    }
  }

  @Test
  void soDoThoseThatAnEarlierReleaseWrote() throws IOException {
    var records = new RandomRecords(1, 12);
    records.batch(50);
    records.batch(200);

    List<String> written =
        records.written.stream()
            .map(it -> it.replace("], fields=", ", " + Shape.NO_COLLECTIONS + "], fields="))
            // An abridged text had no second hash then.
            .map(it -> it.replaceAll("(…[0-9a-f]+)/[0-9a-f]{32}", "$1"))
            .toList();

    assertThat(read(ofFormat3())).hasSize(200).isEqualTo(written);
  }

  @Test
  void aValueIsFoundWithNoRecordDecoded() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      byte[] batch = seed == 0 ? ofFormat3() : new RandomRecords(seed, 12).batch(30 * seed);
      Set<Long> codes = new HashSet<>();
      for (int at = reader.open(batch).records() - 1; at >= 0; at--) {
        Shape shape = reader.shape(at);
        codes.add(reader.values().code(reader.idPlace(reader.actor(at))));
        for (int field = 0; shape != null && field < shape.fields().size(); field++) {
          codes.add(reader.values().code(reader.fieldsPlace(at) + field));
        }
      }

      assertThat(codes).allMatch(code -> reader.holds(batch, code) && !reader.holds(batch, ~code));
    }
  }

  @Test
  void aColumnHoldsNumbersOfAnyWidthAndSign() {
    Random dice = new Random(1);
    Column column = new Column();
    for (int round = 0; round < 5_000; round++) {
      int usual = dice.nextInt(64);
      int rare = dice.nextInt(64);
      int oneIn = 1 + dice.nextInt(40);
      long sign = dice.nextBoolean() ? -1 : Long.MAX_VALUE;
      long[] numbers = new long[dice.nextInt(200)];
      Arrays.setAll(
          numbers, at -> (dice.nextLong() & sign) >> (dice.nextInt(oneIn) == 0 ? rare : usual));
      Arrays.stream(numbers).forEach(column::add);
      ByteWriter out = new ByteWriter();
      column.pack(out);
      ByteReader in = new ByteReader(out.int64(0).toArray());

      assertThat(Arrays.copyOf(new Column().unpack(in, 200), numbers.length)).isEqualTo(numbers);
      assertThat(in.remaining()).isEqualTo(Column.SLACK);
      Column.skip(in.reset(in.bytes(), 0));
      assertThat(in.remaining()).as("after skipping it").isEqualTo(Column.SLACK);
    }
  }

  @Test
  void aWiderNumberBeyondAColumnsEndIsRefused() {
    // Eight numbers of no bits, of which one is wider: the one at place 9.
    byte[] packed = new ByteWriter().raw(new byte[] {8, 0, 0, 1, 1, 9, 1}, 0, 7).int64(0).toArray();

    assertThatThrownBy(() -> new Column().unpack(new ByteReader(packed), 8))
        .hasMessage("a column is malformed");
  }

  @Test
  void recordsThatTakeNoBitsAreRead() {
    assertThat(read(steps(5_000, false))).hasSize(5_000);
  }

  @Test
  void anIdTakesLittleMoreThanItsDigits() {
    assertThat(steps(1_000, true)).hasSizeLessThan(17_000);
  }

  private static byte[] steps(int count, boolean ofNewActors) {
    Random dice = new Random(1);
    BatchWriter writer = new BatchWriter(1);
    for (int left = count; left > 0; left--) {
      String id = ofNewActors ? "order-" + new UUID(dice.nextLong(), dice.nextLong()) : "";
      writer.begin(RecordKind.STEP, 5, new Actor(), Role.THREAD, id, 1, false, Stamp.NONE);
      writer.cause(Stamp.NONE, 0).message(null);
    }
    return writer.finish(9, 0, 1, false);
  }

  @Test
  void aDamagedBatchIsRefusedOrKeepsTheRules() throws IOException {
    var records = new RandomRecords(3, 12);
    List<byte[]> seeds = List.of(ofFormat3(), records.batch(6), records.batch(300));
    Random dice = new Random(1);
    int refused = 0;
    for (int round = 0; round < CASES; round++) {
      byte[] seed = seeds.get(round % seeds.size());
      byte[] damaged =
          Arrays.copyOf(seed, round % 8 == 0 ? 1 + dice.nextInt(seed.length) : seed.length);
      int at = dice.nextInt(damaged.length);
      if (round % 5 == 0) {
        Arrays.fill(damaged, at, Math.min(damaged.length, at + dice.nextInt(11)), (byte) -1);
      } else {
        damaged[at] ^= (byte) (1 << dice.nextInt(8));
      }
      try {
        requireRules(reader.open(damaged));
      } catch (WireException expected) {
        refused++;
      }
    }

    assertThat(refused).isStrictlyBetween(CASES / 10, CASES);
    assertThat(read(seeds.get(2))).as("by the same reader").isEqualTo(records.written);
  }

  private void requireRules(BatchHeader header) {
    for (int at = 0; at < header.records(); at++) {
      long id = reader.record(at);
      long cause = reader.cause(at);
      boolean far = cause > 0 && Stamp.node(cause) > 0 && Stamp.node(cause) != header.node();
      Shape shape = reader.shape(at);
      reader.values().get(reader.idPlace(reader.actor(at)));
      reader.values().get(reader.fieldsPlace(at) + (shape == null ? 0 : shape.fields().size()) - 1);
      if (reader.clock(at) < 1
          || reader.clock(at) > header.latest()
          || !mayPrecede(reader.previous(at), id)
          || (far ? reader.causeIndex(at) == Stamp.OWN : !mayPrecede(cause, id))
          || reader.causeIndex(at) >>> 12 != 0
          || !reader.role(at).equals(reader.role(reader.definedAt(reader.actor(at))))) {
        throw new AssertionError("record " + at + " is impossible");
      }
    }
  }

  private static boolean mayPrecede(long earlier, long id) {
    return earlier == Stamp.NONE
        || earlier == Stamp.UNKNOWN
        || (earlier < id && Stamp.node(earlier) == Stamp.node(id));
  }

  private static byte[] ofFormat3() throws IOException {
    try (InputStream in = ColumnsTest.class.getResourceAsStream("/format-3.batch")) {
      return Objects.requireNonNull(in).readAllBytes();
    }
  }

  private List<String> read(byte[] batch) {
    List<String> records = new ArrayList<>();
    int count = reader.open(batch).records();
    for (int at = 0; at < count; at++) {
      Shape shape = reader.shape(at);
      List<String> values = new ArrayList<>(List.of(value(reader.idPlace(reader.actor(at)))));
      for (int field = 0; shape != null && field < shape.fields().size(); field++) {
        values.add(value(reader.fieldsPlace(at) + field));
      }
      records.add(
          Arrays.asList(
                  reader.record(at),
                  reader.kind(at),
                  reader.clock(at),
                  reader.role(at),
                  reader.identity(reader.actor(at)),
                  reader.step(at),
                  reader.onStrand(at),
                  reader.previous(at),
                  shape)
              + " by %d.%d ".formatted(reader.cause(at), reader.causeIndex(at))
              + values);
    }
    return records;
  }

  private String value(int place) {
    BatchValues values = reader.values();
    ByteWriter copy = new ByteWriter();
    values.copy(place, copy);
    ByteReader in = new ByteReader(copy.toArray());
    assertThat(Values.read(in)).isEqualTo(values.get(place));
    assertThat(in.remaining()).isZero();
    return values.get(place) + "#" + values.code(place);
  }
}
