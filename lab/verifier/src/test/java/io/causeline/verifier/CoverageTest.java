package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import io.causeline.verifier.Coverage.Span;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Sets the indexed lookup against the definition of a gap, on random gaps of every shape. */
class CoverageTest {
  private static final long START = 1_800_000_000_000_000L;
  private static final int MICROS = 300;
  private static final int VALUES = 6;
  private static final List<String> NODES = List.of("west", "east", "north");
  private static final String RULE =
      """
      rule paid {
        when Dock sends Release(shipment: s, truck: t)
        must be preceded by Payment sends Ack(shipment: s)
      }
      """;

  private final Random random = new Random(1);
  private final Rule rule;
  private final Clause clause;
  private final Run run;
  private long now = START;

  CoverageTest() throws IOException, RuleException {
    rule = RuleCompiler.compile("paid.rules", RULE).rules().get(0);
    clause = rule.clauses().get(0);
    var schema = new Schema();
    MessageType tick = schema.message("Tick", Field.number("count"));
    List<TruthLog> logs = new ArrayList<>();
    for (String node : NODES) {
      logs.add(TruthLog.inMemory(logs.size(), node, schema, () -> now));
    }
    for (; now < START + MICROS; now++) {
      pick(logs).rootSend(tick, now);
    }
    run = RunLoader.load(Truth.of(logs), new Progress(line -> {})).run();
  }

  @Test
  void agreesWithTheDefinition() {
    int covered = 0;
    int unaffected = 0;
    for (int round = 0; round < 200; round++) {
      List<Span> spans = Stream.generate(this::span).limit(round).toList();
      var coverage = new Coverage(run, rule, Hashes.NONE, spans);
      for (int event = 0; event < run.size; event++) {
        var trigger = new Trigger(event, new Object[] {value(), value()}, Answer.YES);
        long tolerance = random.nextInt(3);
        long expected =
            spans.stream()
                .filter(span -> covers(span, trigger, tolerance))
                .mapToLong(Span::seenAt)
                .min()
                .orElse(Window.NEVER);
        assertThat(coverage.seenAt(clause, trigger, tolerance))
            .as("round %d, event %d", round, event)
            .isEqualTo(expected);
        covered += expected == Window.NEVER ? 0 : 1;
        unaffected += expected == Window.NEVER ? 1 : 0;
      }
    }
    assertThat(List.of(covered, unaffected)).allMatch(count -> count > 5_000);
  }

  @Test
  void anOutagesGapExcusesNoNodeThatRanBeforeIt() {
    Gap outage =
        new Gap("g", List.of("paid"), Times.instant(START), null, "", null, null, null, List.of())
            .onlyBeforeJoining();
    var last = new Trigger(run.size - 1, new Object[] {value(), value()}, Answer.YES);
    for (long from : List.of(START, START + MICROS / 2)) {
      var coverage =
          new Coverage(
              run, rule, Hashes.NONE, List.of(new Span(outage, from, now, 1, Window.NEVER)));
      assertThat(coverage.seenAt(clause, last, 0)).isEqualTo(from == START ? 1 : Window.NEVER);
    }
  }

  private boolean covers(Span span, Trigger trigger, long tolerance) {
    Gap gap = span.gap();
    long time = run.time(trigger.event());
    return gap.rules().contains(rule.name())
        && span.from() <= time + tolerance
        && span.to() >= time - tolerance
        && (gap.nodes() == null || gap.nodes().contains(run.nodeName(trigger.event())))
        && (gap.keyRanges() == null || gap.keyRanges().contains(rangeOf(bound(trigger, "s"))))
        && (gap.keys() == null || gap.keys().stream().anyMatch(key -> has(trigger, key)));
  }

  private boolean has(Trigger trigger, Map<String, Object> key) {
    return key.keySet().stream()
        .allMatch(
            name ->
                rule.variables().contains(name)
                    && Objects.equals(text(key.get(name)), text(bound(trigger, name))));
  }

  private @Nullable Object bound(Trigger trigger, String variable) {
    return trigger.bindings()[rule.variables().indexOf(variable)];
  }

  private static @Nullable String text(@Nullable Object value) {
    return Objects.toString(value, null);
  }

  private int rangeOf(@Nullable Object shipment) {
    return Keys.partition(rule.name(), Stream.of(shipment).toList());
  }

  private Span span() {
    long from = START + random.nextInt(MICROS);
    long to = from + random.nextInt(pick(List.of(1, 10, 10, 100)));
    var gap =
        new Gap(
            "g",
            pick(List.of(List.of("paid"), List.of("other", "paid"), List.of("other"))),
            Times.instant(from),
            random.nextInt(20) == 0 ? null : Times.instant(to),
            "a test",
            someOrAbsent(() -> pick(NODES)),
            someOrAbsent(this::key),
            someOrAbsent(() -> rangeOf(value())),
            List.of());
    return Span.of(gap, 0, START + random.nextInt(MICROS));
  }

  private Map<String, Object> key() {
    Map<String, Object> key = new LinkedHashMap<>();
    for (int i = random.nextInt(4); i > 0; i--) {
      Object value = value();
      key.put(
          pick(List.of("s", "s", "t", "t", "unknown")), random.nextBoolean() ? value : text(value));
    }
    return key;
  }

  private @Nullable Object value() {
    long number = random.nextInt(VALUES);
    return number == 0 ? null : number == 1 ? "text" : (Object) number;
  }

  private <T> @Nullable List<T> someOrAbsent(Supplier<T> item) {
    return random.nextBoolean() ? null : Stream.generate(item).limit(random.nextInt(4)).toList();
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
