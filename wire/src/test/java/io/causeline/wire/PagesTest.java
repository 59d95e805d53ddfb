package io.causeline.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.wire.batch.Definitions;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PagesTest {
  private static final long[] WORDS = LongStream.range(0, 20_000).map(n -> n * n * n).toArray();
  private static final byte[] BLOB = new ByteWriter().words(WORDS, 0, WORDS.length).toArray();

  @Test
  void pagesHoldWhatOneArrayWould() {
    Pages pages = write(ByteWriter.paged()).blob(Pages.copyOf(BLOB)).int8(7).toPages();

    assertThat(pages.toArray()).isEqualTo(write(new ByteWriter()).blob(BLOB).int8(7).toArray());
    assertThat(pages.arrays()).allMatch(page -> page.length <= Pages.PAGE_BYTES);
  }

  @Test
  void aValueIsReadWhereverAPageEndsInIt() {
    byte[] bytes =
        new ByteWriter().varint(-1).int64(5).text("ab").text("cd").blob(new byte[3]).toArray();
    for (int cut = 0; cut <= bytes.length; cut++) {
      Pages pages = Pages.copyOf(bytes, 0, cut).plus(new Pages(List.of(new byte[0])));
      ByteReader in = new ByteReader(pages.plus(Pages.copyOf(bytes, cut, bytes.length)));

      assertThat(in.varint()).isEqualTo(-1);
      assertThat(in.int64()).isEqualTo(5);
      assertThat(in.text()).isEqualTo("ab");
      Definitions<String> known = new Definitions<>(one -> new String(one.bytes(), UTF_8));
      assertThat(known.get(known.read(in))).isEqualTo("cd");
      assertThat(in.pages(in.count()).toArray()).isEqualTo(new byte[3]);
      assertThat(in.remaining()).isZero();
      assertThatThrownBy(in::int8).isInstanceOf(WireException.class);
    }
  }

  @Test
  void wordsAreReadAcrossManyPages() {
    long[] read = new long[WORDS.length];

    new ByteReader(Pages.copyOf(BLOB)).words(read, 0, read.length);

    assertThat(read).isEqualTo(WORDS);
  }

  private static ByteWriter write(ByteWriter out) {
    LongStream.of(WORDS).forEach(out::varint);
    return out.words(WORDS, 0, WORDS.length);
  }
}
