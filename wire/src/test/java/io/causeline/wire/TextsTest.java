package io.causeline.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TextsTest {
  private static final String UNITS = "a?…\uFFFD\uD83D\uD83E\uDE00\uDD14";
  private final Random random = new Random(5);

  @Test
  void twoTextsArriveEqualOnlyIfTheyWereAndNeverInTheWrongOrder() {
    for (int round = 0; round < 20_000; round++) {
      String start = "x".repeat(new int[] {0, 0, 62, 254, 300}[random.nextInt(5)]);
      String one = start + ending();
      String other = start + ending();
      assertThat(arrived(one).equals(arrived(other))).isEqualTo(one.equals(other));
      Texts.compare(arrived(one), arrived(other))
          .ifPresent(sign -> assertThat(sign).isEqualTo(Integer.signum(one.compareTo(other))));
    }
  }

  @Test
  void anOrderIsUnknownOnlyIfItRestsOnWhatWasLeftOut() {
    assertThat(order("bo\uD83D", "bo\uD83E")).isEmpty();
    assertThat(order("al\uD83D", "bo\uD83E")).hasValue(-1);
    assertThat(order("bo\uD83D", "bo\uD83D")).hasValue(0);
    assertThat(order("b".repeat(300), "a".repeat(300))).hasValue(1);
    assertThat(order("wait…a", "wait…b")).hasValue(-1);
    assertThat(order("a\uFFFD1", "a\uFFFD2")).hasValue(-1);
  }

  @Test
  void wholeEmojiStayAsTheyAre() {
    assertThat(arrived("al\uD83D\uDE00")).isEqualTo("al\uD83D\uDE00");
  }

  @Test
  void twoLongTextsThatWereMadeToShareAHashDiffer() {
    String start = "x".repeat(300);
    assertThat(arrived(start + "b3351fddd760cfad" + (char) 0x947E))
        .isNotEqualTo(arrived(start + "ec6637a0939126dc" + (char) 0x2FDB));
  }

  @Test
  void anAbridgedTextKeepsTheCodeThatStoredDataHas() {
    String text = "x".repeat(300);
    String stored = "x".repeat(64) + "…" + Long.toHexString(Keys.code(text));

    assertThat(Keys.code(arrived(text))).isEqualTo(Keys.code(stored));
  }

  private static OptionalInt order(String one, String other) {
    return Texts.compare(arrived(one), arrived(other));
  }

  private String ending() {
    StringBuilder text = new StringBuilder();
    random.ints(random.nextInt(4), 0, UNITS.length()).forEach(at -> text.append(UNITS.charAt(at)));
    return text.toString();
  }

  /** It must also equal the same text as a literal, and survive any later trip through UTF-8. */
  private static String arrived(String text) {
    ByteWriter out = new ByteWriter();
    Values.write(out, text);
    String read = (String) requireNonNull(Values.read(new ByteReader(out.toArray())));
    assertThat(read)
        .isEqualTo(Values.normalize(text))
        .isEqualTo(Values.normalize(read))
        .isEqualTo(new String(read.getBytes(UTF_8), UTF_8));
    return read;
  }
}
