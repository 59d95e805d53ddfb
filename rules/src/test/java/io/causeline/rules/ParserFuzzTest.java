package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.CapturePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import org.junit.jupiter.api.Test;

/** Damages a good file at random. {@code -Dfuzz.cases=N -Dfuzz.seed=S} runs more, or others. */
class ParserFuzzTest {
  private static final int CASES = Integer.getInteger("fuzz.cases", 10_000);
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final List<String> ODD =
      List.of(
          "hash field shipment",
          "hash actor Payment",
          "dead letter",
          "starts",
          "then",
          "cause",
          "not",
          "null",
          "-",
          "0",
          "1.5",
          "99999999999999999999",
          "\"\"",
          "\"\\u0000\"",
          "\\",
          "\0",
          "\uD83D",
          "é",
          "🚚",
          "$",
          "()",
          ".",
          "#",
          "%",
          "/ 0",
          "and s",
          "where s ==");

  @Test
  void everyInputCompilesOrIsRefusedWithAPlace() throws RuleException {
    String sample = SourceText.read(Samples.FREIGHT).replaceAll("#.*", "");
    List<String> words =
        java.util.regex.Pattern.compile("\"[^\"]*\"|[\\w-]+|[!>]=|\\S|\n")
            .matcher(sample)
            .results()
            .map(MatchResult::group)
            .toList();
    Random random = new Random(SEED);
    int compiled = 0;
    for (int i = 0; i < CASES; i++) {
      String text = damage(words, random);
      try {
        checkUsable(Samples.compile(text));
        compiled++;
      } catch (RuleException refusal) {
        assertThat(refusal.problems()).as(text).isNotEmpty();
        for (RuleException.Problem problem : refusal.problems()) {
          assertThat(problem.line()).as(text).isBetween(1, text.split("\n", -1).length);
          assertThat(problem.column()).as(text).isPositive();
        }
      } catch (RuntimeException crash) {
        throw new AssertionError("case " + i + " of seed " + SEED + ":\n" + text, crash);
      }
    }
    assertThat(compiled).as("cases that get past every check").isGreaterThan(CASES / 50);
  }

  private static String damage(List<String> good, Random random) {
    List<String> words = new ArrayList<>(good);
    for (int left = 1 + random.nextInt(2); left > 0; left--) {
      int at = random.nextInt(words.size());
      int from = random.nextInt(good.size() - 8);
      switch (random.nextInt(5)) {
        case 0 -> words.remove(at);
        case 1 -> words.set(at, good.get(from));
        case 2 -> words.addAll(at, good.subList(from, from + 1 + random.nextInt(8)));
        case 3 -> words.add(at, ODD.get(random.nextInt(ODD.size())));
        default -> words.set(at, ODD.get(random.nextInt(ODD.size())));
      }
    }
    return String.join(" ", words);
  }

  private static void checkUsable(RuleSet rules) {
    CapturePlan plan = rules.capturePlan(1);
    assertThat(CapturePlan.decode(plan.encode()).captures()).hasSameSizeAs(plan.captures());
    assertThat(Explanation.plan(rules)).isNotEmpty();
    assertThat(Explanation.warnings(rules)).doesNotContainNull();
    for (Rule rule : rules.rules()) {
      for (Clause clause : rule.clauses()) {
        assertThat(rule.trigger().alwaysBound().containsAll(clause.indexKey())).isTrue();
        assertThat(clause.target().alwaysBound().containsAll(clause.indexKey())).isTrue();
      }
    }
  }
}
