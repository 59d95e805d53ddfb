package io.causeline.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.truth.Truth;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule files that measure other shapes must not measure a flood of reports instead. */
class OtherRulesTest {
  private static final Path FILES = Path.of("src/main/resources/io/causeline/workload");

  @ParameterizedTest
  @ValueSource(strings = {"teams.rules", "more-shapes.rules", "sampled.rules", "untuned.rules"})
  void aRunWithNoPlantedBugKeepsThem(String file) throws IOException, RuleException {
    ShuffledRun run = new ShuffledRun(1, new Load(8_000, 8, 0, List.of(), Load.Burst.NONE));
    var verifier = new Verifier(Truth.of(List.of(run.log)), Verifier.DEFAULT_TOLERANCE);
    var rules = RuleCompiler.compile(file, Files.readString(FILES.resolve(file)));

    assertThat(verifier.check(rules, new Claims(List.of(), List.of(), List.of(), false)).rules())
        .filteredOn(rule -> rule.violations() > 0)
        .extracting(rule -> rule.name())
        .isEmpty();
  }
}
