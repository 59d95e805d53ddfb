package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

class MistakesTest {
  private static final String RULE =
      "rule r { when A sends M(x: x) %s must be preceded by B stops }";

  /** In each case, {@code ^} marks where the message must point. */
  @ParameterizedTest
  @CsvFileSource(resources = "/mistakes.txt", delimiterString = "=>", quoteCharacter = '`')
  void namesThePlaceAndTheCause(String marked, String cause) {
    assertThatThrownBy(() -> Samples.compile("# first line\n" + marked.replace("^", "")))
        .isInstanceOf(RuleException.class)
        .hasMessageStartingWith("test.rules:2:" + (marked.indexOf('^') + 1) + ": ")
        .hasMessageContaining(cause);
  }

  static Stream<Arguments> pastALimit() {
    return Stream.of(
        Arguments.of("larger than 256 KiB", "#".repeat(300_000)),
        Arguments.of("nest more than 32", RULE.formatted("where " + "(".repeat(100_000))),
        Arguments.of("more than 256 words", RULE.formatted("where " + "not ".repeat(50_000) + "x")),
        Arguments.of("more than 256 words", RULE.formatted("where x" + " or x".repeat(40_000))),
        Arguments.of("256 characters", RULE.formatted("where x > " + "9".repeat(100_000))),
        Arguments.of("16 alternatives", RULE.formatted("or A(x) stops ".repeat(10_000))),
        Arguments.of("8 events in a sequence", RULE.formatted("then A stops ".repeat(10_000))),
        Arguments.of("32 clauses", RULE.formatted("must cause A stops within 1s ".repeat(5_000))),
        Arguments.of("more than 200 rules", RULE.formatted("").repeat(3_000)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("pastALimit")
  void refusesInputPastALimit(String cause, String text) {
    assertThatThrownBy(() -> Samples.compile(text))
        .isInstanceOf(RuleException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void reportsSeveralMistakesAtOnceInTheirOrder() {
    String text = RULE.formatted("where y") + "\n" + RULE.formatted("where z");
    assertThatThrownBy(() -> Samples.compile(text))
        .isInstanceOfSatisfying(
            RuleException.class,
            e -> assertThat(e.problems()).extracting(p -> p.line()).containsExactly(1, 2, 2));
  }

  @Test
  void namesAnEncodingThatItCannotRead(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("a.rules"), "show a", StandardCharsets.UTF_16);
    assertThatThrownBy(() -> RuleCompiler.compile(file)).hasMessageContaining("save it as UTF-8");
  }
}
