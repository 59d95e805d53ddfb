package io.causeline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.simulation.Simulation.Scenario;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** {@code -Dseeds=N} runs more seeds, and {@code -DfirstSeed=S -Dseeds=1} repeats a failure. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final long SEEDS = Long.getLong("seeds", 60);

  @Test
  void keepsThePromisesUnderRandomFaults() {
    assertPasses(SEEDS, Simulation::run);
  }

  @Test
  void soDoesAClusterThatIsCalmWhenTheyCome() {
    // Every other seed, so that four of them fail nodes and overload monitors too.
    assertPasses(
        Math.max(1, SEEDS / 15), seed -> Simulation.run(Simulation.FIRST_CALM_SEED + 2 * seed));
  }

  @ParameterizedTest
  @FieldSource("io.causeline.simulation.Sweep#HARDER")
  void degradesGracefully(Scenario scenario) {
    assertPasses(Math.max(1, SEEDS / Sweep.HARDER_EVERY), seed -> Simulation.run(seed, scenario));
  }

  /** For the seeds that lab/finds lists. */
  @Test
  @EnabledIfSystemProperty(named = "seed", matches = ".+")
  void oneSeed() {
    String scenario = System.getProperty("scenario");
    if (scenario == null) {
      Simulation.run(Long.getLong("seed"));
    } else {
      Simulation.run(Long.getLong("seed"), Scenario.valueOf(scenario));
    }
  }

  private static void assertPasses(long seeds, LongConsumer run) {
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
            .parallel()
            .boxed()
            .flatMap(seed -> failure(seed, run))
            .toList();

    assertThat(failures.size())
        .withFailMessage(
            () ->
                "%d of %d seeds failed:%n%s"
                    .formatted(
                        failures.size(),
                        seeds,
                        String.join("\n", failures.subList(0, Math.min(12, failures.size())))))
        .isZero();
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed : List.of(4L, 7L)) {
      assertThat(Simulation.run(seed)).isEqualTo(Simulation.run(seed));
    }
  }

  private static Stream<String> failure(long seed, LongConsumer run) {
    try {
      run.accept(seed);
      return Stream.empty();
    } catch (AssertionError e) {
      return Stream.of(String.valueOf(e.getMessage()));
    }
  }
}
