package io.causeline.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.CapturePlan.By;
import io.causeline.wire.CapturePlan.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A test that should fail must fail, and say why. */
class RuleTestsTest {
  private static final String RULES =
      """
      rule asked { when B sends Do(id: i) must be preceded by A sends Ask(id: i) within 1m }
      rule prompt { when A sends Ask(id: i) must be followed by B("B") sends Do(id: i) within 2 steps }
      """;

  private static List<String> failures(String body) throws RuleException {
    String text = "\uFEFFtest \"t\" {\r\n" + body + " }";
    return RuleTests.run(RuleCompiler.compile("r.rules", RULES), "r.tests", text).get(0).failures();
  }

  @Test
  void objectIsAnyMessage() throws RuleException {
    var rules = RuleCompiler.compile("r.rules", "rule quiet { never A sends Object }");
    String tests = "test \"t\" { A sends Ask(id: 1) expect quiet violated }";

    assertThat(RuleTests.run(rules, "r.tests", tests).get(0).failures()).isEmpty();
  }

  @Test
  void aSimpleNameMeansTheApplicationsClassIfTheFileHasOne() throws RuleException {
    var rules = RuleCompiler.compile("r.rules", "rule quiet { never A sends Done }");
    String ofPekko = "test \"t\" { A sends org.apache.pekko.Done ";
    String alone = ofPekko + "expect quiet violated }";
    String both = ofPekko + "A sends freight.Done expect quiet violated }";

    assertThat(RuleTests.run(rules, "r.tests", alone).get(0).failures()).isEmpty();
    assertThat(RuleTests.run(rules, "r.tests", both).get(0).reports()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/system/sharding/C/vip-*", "/system/sharding/C/*/vip-*"})
  void anEntitysPathMatchesWithItsShardAndWithout(String path) throws RuleException {
    String rule = "actor Vip = path \"" + path + "\" rule stays { never Vip receives Ban }";
    String tests =
        "entity C test \"t\" { outside sends Ban to C(\"vip-1\") expect stays violated }";

    assertThat(
            RuleTests.run(RuleCompiler.compile("r.rules", rule), "r.tests", tests)
                .get(0)
                .failures())
        .isEmpty();
    assertThat(
            new Kind("Vip", By.PATH, path)
                .fits("vip-1", () -> "/system/sharding/C/17/vip-1", List.of()))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A sends Ask(id: 1) to B  B sends Do(id: "1")        expect asked held expect prompt held
          B sends Do(id: 1)  B sends Do(id: 2)                expect asked violated 2 times
          B sends Do(id: null)                                expect asked violated with (i: null)
          A sends Ask(id: 1) to B                             expect asked untriggered expect prompt open
          A sends Ask(id: 1) to B  B takes 2 steps            expect prompt violated
          B sends Do(ref: 1)                                  expect asked unchecked
          A sends Ask(ref: 1) to B  B sends Do(id: 1)         expect asked unchecked
          """)
  void passes(String body) throws RuleException {
    assertThat(failures(body)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          B sends Do(id: 1) expect asked held                               | unexpected: asked clause 1 violated
          B sends Dont(id: 1) expect asked held                             | expected asked held, found no trigger
          A sends Ask(id: 1) to B B sends Do(id: 1) expect asked violated   | 1 time(s), found 0
          B sends Do(id: 1) B sends Do(id: 2) expect asked violated         | 1 time(s), found 2
          B sends Do(id: 1) expect asked violated with (i: 2)               | with {i=2}: 1 time(s), found 0
          A sends Ask(ref: 1) to B B sends Do(id: 1) expect asked held      | unexpected: asked unchecked
          A sends Ask(id: 1) to B expect prompt held                        | found 1 open
          A sends Ask(id: 1) to B B sends Do(id: 1) expect asked untriggered | found 1 held
          """)
  void fails(String body, String why) throws RuleException {
    assertThat(failures(body)).anyMatch(failure -> failure.contains(why));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          A sneds Ask expect asked held                     | 2:3: unexpected 'sneds'; did you mean 'sends'?
          A sends Ask expect askd held                      | 2:20: there is no rule named 'askd'; did you mean
          A sends Ask expect asked hled                     | did you mean 'held'?
          A sends Ask                                       | unexpected '}'
          B receives Ask expect asked held                  | 2:12: no such Ask is on its way
          A sends Ask(id: 1) B receives Ask(id: 2) expect asked held | no such Ask is on its way
          A stops A sends Ask expect asked held             | A has stopped
          A sends Ask A starts expect asked held            | A is running already
          A sends Ask(id: 1, id: 2) expect asked held       | 'id' is given twice
          wait 3 weeks expect asked held                    | unknown unit 'weeks'
          A takes 0 steps expect asked held                 | from 1 to 4001
          expect asked violated clause 2                    | from 1 to 1
          expect asked violated with (j: 1)                 | 'j' is not one of the variables
          """)
  void refusesAMistake(String body, String cause) {
    assertThatThrownBy(() -> failures(body))
        .isInstanceOf(RuleException.class)
        .hasMessageContaining(cause);
  }
}
