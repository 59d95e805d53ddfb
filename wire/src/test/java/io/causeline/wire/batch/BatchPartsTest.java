package io.causeline.wire.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The parts of a batch that are read a word at a time, or only once for many batches. */
class BatchPartsTest {
  private static final Role DOCK =
      new Role("Dock", List.of("Dock"), "a.Dock", Role.Nature.ENTITY, 3);
  private static final List<String> ALPHABETS =
      List.of("0123456789", "01234567890-", "0123456789abcdef", "0123456789abcdef-", "019afgé");

  private final Random random = new Random(1);
  private final BatchWriter writer = new BatchWriter(7);
  private final BatchReader reader = new BatchReader();
  private long now;

  @Test
  void valuesKeepTheirCodesAndArePackedAsTheyAreWritten() {
    var shape = new Shape("Release", List.of("Release"), List.of("a", "b", "c"), 3);
    List<List<Object>> rows =
        Stream.generate(() -> Stream.generate(this::value).limit(4).toList()).limit(2_000).toList();
    for (List<Object> row : rows) {
      writer.begin(RecordKind.STEP, ++now, new Actor(), DOCK, row.get(0), 1, false, Stamp.NONE);
      writer.cause(Stamp.NONE, 0).message(shape);
      row.subList(1, 4).forEach(writer::value);
    }
    reader.open(writer.finish(now, 0, 3, false));

    var packed = new WordWriter();
    for (int at = 0; at < rows.size(); at++) {
      packed.clear();
      boolean idIsField =
          reader.values().pack(reader.idPlace(at), reader.fieldsPlace(at), 3, packed);
      List<Object> values = rows.get(at).stream().map(Values::normalize).toList();
      var written = new ByteWriter();
      for (int field = 0; field < 4; field++) {
        Object value = values.get(field);
        Values.write(written, field == 0 && idIsField ? values.lastIndexOf(value) : value);
        assertThat(reader.values().code(reader.idPlace(at) + field))
            .as("%s", value)
            .isEqualTo(Keys.code(value));
      }
      long[] expected = new long[(written.size() + 7) / 8];
      new ByteReader(written.int64(0).toArray()).words(expected, 0, expected.length);
      assertThat(Arrays.copyOf(packed.words(), packed.wordCount())).isEqualTo(expected);
    }
  }

  @Test
  void aLargeLegendMostlyGrowsAtItsEndAndAnyBatchCanStillBeReadAlone() {
    List<Shape> shapes =
        IntStream.range(0, 40)
            .mapToObj(at -> new Shape("Message" + at, List.of("Message" + at), List.of(), 3))
            .toList();
    byte[] last = {-1};
    int grown = 0;
    for (int round = 0; round < shapes.size(); round++) {
      List<RecordKind> kinds = new ArrayList<>();
      for (Shape shape : shapes) {
        RecordKind kind = kinds.size() == round ? RecordKind.SEND : RecordKind.STEP;
        kinds.add(kind);
        writer.begin(kind, ++now, new Actor(), DOCK, 1, 1, false, Stamp.NONE);
        writer.cause(Stamp.NONE, 0).message(shape);
      }
      byte[] batch = writer.finish(now, 0, 3, false);
      for (BatchReader each : List.of(reader, new BatchReader())) {
        each.open(batch);
        assertThat(IntStream.range(0, shapes.size()).mapToObj(each::shape)).isEqualTo(shapes);
        assertThat(IntStream.range(0, shapes.size()).mapToObj(each::kind)).isEqualTo(kinds);
      }
      var in = new ByteReader(batch);
      BatchHeader.read(in);
      byte[] legend = in.blob();
      grown += Arrays.mismatch(last, legend) == last.length ? 1 : 0;
      last = legend;
    }
    assertThat(grown).isBetween(30, 38);
  }

  private Object value() {
    if (random.nextBoolean()) {
      return random.nextLong() >> random.nextInt(Long.SIZE);
    }
    String alphabet = ALPHABETS.get(random.nextInt(ALPHABETS.size()));
    int[] letters =
        random.ints(random.nextInt(40), 0, alphabet.length()).map(alphabet::charAt).toArray();
    return new String(letters, 0, letters.length);
  }
}
