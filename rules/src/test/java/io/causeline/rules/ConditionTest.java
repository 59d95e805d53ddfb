package io.causeline.rules;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Values;
import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seven + 1 * 2 == 9 and (seven + 1) * 2 == 16  | TRUE
          seven-2-1 == 4 and -seven == 0 - 7            | TRUE
          seven / 2 == 3.5 and seven % 2 == 1           | TRUE
          tenth + 0.2 == 0.3                            | TRUE
          9223372036854775807 + seven > 0               | TRUE
          seven == "7" and seven <= 7.0 and seven >= 7  | TRUE
          seven < 7 or seven > 7 or seven != 7          | FALSE
          not seven == 7 or true and false              | FALSE
          text == "abc" and text < "abd"                | TRUE
          text != seven and nothing == null             | TRUE
          "b\\uD83D" != "b\\uD83E" and "b\\uD83D" > text | TRUE
          "b\\uD83D" < "b\\uD83E"                       | ERROR
          text < seven                                  | ERROR
          text + 1 > 0                                  | ERROR
          nothing > 1                                   | ERROR
          seven                                         | ERROR
          seven / 0 > 1                                 | ERROR
          seven % 0 > 1                                 | ERROR
          unreadable == 1                               | ERROR
          unreadable != unreadable                      | ERROR
          not (unreadable == 1)                         | ERROR
          unreadable == 1 and seven == 7                | ERROR
          unreadable == 1 and seven == 8                | FALSE
          seven / 0 > 1 or seven == 7                   | TRUE
          """)
  void evaluates(String condition, Condition.Result expected) throws RuleException {
    Rule rule =
        Samples.rule(
            "when A sends M(a: seven, b: tenth, c: text, d: nothing, e: unreadable) where "
                + condition
                + " must be preceded by B stops");
    Object[] bindings = {7L, new BigDecimal("0.1"), "abc", null, Values.UNREADABLE};
    assertThat(requireNonNull(rule.patterns().get(0).where()).test(bindings)).isEqualTo(expected);
  }
}
