package io.causeline.engine.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.RuleEdition;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The table must say what {@link Route#bind} says, or nothing. */
class RouteTableTest {
  private static final String[] NUMBERS =
      "0 1 2 3 -2 2.5 -0.5 9223372036854775807 1e30 -1e30"
          .replace("e30", "0".repeat(30))
          .split(" ");
  private static final String[] OTHERS = {"\"x\"", "\"y\"", "true", "null", "2", "2.5"};
  private static final @Nullable Object[] VALUES = {
    0L,
    1L,
    2L,
    3L,
    4L,
    -1L,
    -2L,
    -3L,
    Long.MAX_VALUE,
    Long.MIN_VALUE,
    -Long.MAX_VALUE,
    1L << 32,
    new BigDecimal("2.5"),
    new BigDecimal("2.75"),
    new BigDecimal("-0.25"),
    "x",
    "z",
    true,
    null,
    Values.UNREADABLE
  };

  private final Random random = new Random(1);

  private record Given(List<@Nullable Object> values) implements RecordValues {
    @Override
    public long whole(int place) {
      return get(place) instanceof Long whole ? whole : NOT_WHOLE;
    }

    @Override
    public long code(int place) {
      return Keys.code(get(place));
    }

    @Override
    public @Nullable Object get(int place) {
      return values.get(place);
    }
  }

  @Test
  void itAgreesWithEachRouteOnRandomPatternsAndValues() throws RuleException {
    int decided = 0;
    for (int round = 0; round < 5; round++) {
      RouteTable table = table(IntStream.range(0, 100).mapToObj(any -> pattern()).toList());
      for (int record = 0; record < 600; record++) {
        @Nullable Object[] values = {"main", anyOf(VALUES), anyOf(VALUES), anyOf(VALUES)};
        List<Answer> answers = match(table, values);
        for (int at = 0; at < answers.size(); at++) {
          if (answers.get(at) != Answer.UNKNOWN) {
            assertAgrees(table.routes[at], values, answers.get(at));
            decided++;
          }
        }
      }
    }
    assertThat(decided).isGreaterThan(100_000);
  }

  @Test
  void narrowConditionsAreNotTestedOneByOne() throws RuleException {
    String narrow = "(a: a, b: b, c: \"x\") where a >= %d and a < %d and b %% 7 == 3";
    RouteTable table =
        table(IntStream.range(0, 100).mapToObj(at -> narrow.formatted(at, at + 1)).toList());

    for (Object amount : List.of(70L, new BigDecimal("70.5"))) {
      List<Answer> answers = match(table, new Object[] {"main", amount, 10L, "x"});
      assertThat(answers.remove(70)).isEqualTo(Answer.YES);
      assertThat(answers).containsOnly(Answer.NO);
    }
  }

  @Test
  void aQuotientIsNotTruncated() throws RuleException {
    RouteTable table = table(List.of("(a: a) where a / 2 > 1"));

    assertThat(match(table, new Object[] {"main", 3L, 0L, 0L})).doesNotContain(Answer.NO);
  }

  private static void assertAgrees(Route route, @Nullable Object[] values, Answer answer) {
    @Nullable Object[] bindings = Route.unbound(route.slot.variables);
    if (route.bind(values, bindings) != answer
        || (answer == Answer.YES
            && route.keyHash(bindings) != route.keyHash(new Given(Arrays.asList(values))))) {
      throw new AssertionError(answer + ": " + route.pattern.text() + Arrays.toString(values));
    }
  }

  private static List<Answer> match(RouteTable table, @Nullable Object[] values) {
    long[] possible = new long[table.words];
    long[] undecided = new long[table.words];
    table.match(new Given(Arrays.asList(values)), possible, undecided);
    BitSet may = BitSet.valueOf(possible);
    BitSet unknown = BitSet.valueOf(undecided);
    List<Answer> answers = new ArrayList<>();
    for (int at = 0; at < table.routes.length; at++) {
      answers.add(may.get(at) && unknown.get(at) ? Answer.UNKNOWN : Answer.of(may.get(at)));
    }
    return answers;
  }

  private static RouteTable table(List<String> patterns) throws RuleException {
    String text =
        IntStream.range(0, patterns.size())
            .mapToObj(at -> rule(at, patterns.get(at)))
            .collect(joining("\n"));
    Plan plan = new Plan();
    plan.install(RuleEdition.NONE.next(RuleCompiler.compile("test.rules", text).rules(), 1, 0));
    Shape shape = new Shape("M", List.of("M"), List.of("a", "b", "c"), 1);
    return plan.routeTable(new RecordTypes().of(Role.THREAD, shape, RecordKind.ROOT));
  }

  private static String rule(int number, String pattern) {
    return "rule r%d { when any sends T(a: a, t: t) must be preceded by any sends M%s within 1s }"
        .formatted(number, pattern);
  }

  private String pattern() {
    while (true) {
      String third = oneOf("", "", "", ", c: a", ", absent: d", ", c: " + oneOf(OTHERS));
      String pattern = "(a: a, b: b%s) where %s".formatted(third, condition(2));
      try {
        RuleCompiler.compile("test.rules", rule(0, pattern));
        return pattern;
      } catch (RuleException mixesTypes) {
        // The compiler refuses what can never be evaluated.
      }
    }
  }

  private String condition(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 6)) {
      case 0 -> oneOf("a", "b") + oneOf(" == ", " != ") + oneOf(OTHERS);
      case 1, 2 -> number(1) + oneOf(" == ", " != ", " < ", " <= ", " > ", " >= ") + number(1);
      case 3 -> "not (" + condition(depth - 1) + ")";
      default -> "(" + condition(depth - 1) + oneOf(" and ", " or ") + condition(depth - 1) + ")";
    };
  }

  private String number(int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 3)) {
      case 0 -> oneOf("a", "a", "a", "a", "b", "b", "t");
      case 1 -> oneOf(NUMBERS);
      default -> "(" + number(0) + oneOf(" + ", " - ", " * ", " / ", " % ") + number(0) + ")";
    };
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private @Nullable Object anyOf(@Nullable Object[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
