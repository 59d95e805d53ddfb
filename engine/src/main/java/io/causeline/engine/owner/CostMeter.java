package io.causeline.engine.owner;

import io.causeline.engine.judge.ClauseAllowances;
import io.causeline.engine.judge.budget.SearchCosts;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.report.RuleCost;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Says what each rule costs a key owner. One visit of a key serves all its rules, and timing each
 * would cost more than judging it. So only searches and chains are timed, and the rest of the
 * processor's time is divided by a sample of the events. State is divided by a sample of the rows.
 */
final class CostMeter {
  private static final int ROWS_SAMPLED = 200;

  /** A sample reads each row's length, so it is taken less often the more keys there are. */
  private static final long MICROS_PER_KEY = 1_000;

  /** The latest sample of one partition's rows. */
  private static final class StateSample {
    final SlotShares bytes = new SlotShares();
    long takenAt;
    int keys;
  }

  private final Plan plan;
  private final ClauseAllowances limits;
  private final LongSupplier processorMicros;
  private final Map<Integer, StateSample> states = new HashMap<>();
  private long processorMicrosTaken;

  CostMeter(Plan plan, ClauseAllowances limits, LongSupplier processorMicros) {
    this.plan = plan;
    this.limits = limits;
    this.processorMicros = processorMicros;
    processorMicrosTaken = processorMicros.getAsLong();
  }

  /** For each rule that is on: its time and questions since the last call, and its state now. */
  Map<String, RuleCost> take(
      Collection<Partition> partitions, Collection<SlotShares> eventSamples, long now) {
    Map<String, Double> searches = new HashMap<>();
    Map<String, Long> questions = new HashMap<>();
    for (Check check : plan.checks()) {
      SearchCosts costs = limits.searchCosts(check);
      searches.merge(check.rule.name(), (double) costs.takeMicros(), Double::sum);
      questions.merge(check.rule.name(), costs.takeQuestions(), Long::sum);
    }
    Map<String, Double> events = new HashMap<>();
    for (SlotShares sample : eventSamples) {
      sample.addTo(events, plan);
      sample.clear();
    }
    Map<String, Double> state = new HashMap<>();
    partitions.forEach(partition -> stateOf(partition, now).addTo(state, plan));
    long spent = Math.max(0, processorMicros.getAsLong() - processorMicrosTaken);
    processorMicrosTaken += spent;
    // A search's stopwatch runs on while its thread waits for a processor.
    double searching = Math.min((double) spent, sum(searches));
    scale(searches, searching);
    scale(events, (double) spent - searching);
    Map<String, RuleCost> costs = new HashMap<>();
    questions.forEach(
        (rule, asked) -> {
          double micros = searches.getOrDefault(rule, 0.0) + events.getOrDefault(rule, 0.0);
          double bytes = state.getOrDefault(rule, 0.0);
          costs.put(rule, new RuleCost(Math.round(micros), Math.round(bytes), asked));
        });
    return costs;
  }

  private SlotShares stateOf(Partition partition, long now) {
    StateSample sample = states.computeIfAbsent(partition.number, unused -> new StateSample());
    Rows rows = partition.pass.rows;
    if (now - sample.takenAt >= Math.min(sample.keys, rows.size()) * MICROS_PER_KEY) {
      sample.takenAt = now;
      sample.keys = rows.size();
      sample.bytes.clear();
      rows.sample(ROWS_SAMPLED, (row, words) -> add(row, words, sample.bytes));
    }
    return sample.bytes;
  }

  private static void add(Row row, long standsForWords, SlotShares bytes) {
    row.parse();
    double bytesPerWord = (double) standsForWords * Long.BYTES / row.length;
    for (int number = 0; number < row.cellCount; number++) {
      int cell = row.cellAt(number);
      bytes.add(row.words, cell, Cell.length(row.words[cell]) * bytesPerWord);
    }
  }

  private static void scale(Map<String, Double> shares, double total) {
    double sum = sum(shares);
    shares.replaceAll((rule, share) -> sum == 0 ? 0 : total * share / sum);
  }

  private static double sum(Map<String, Double> shares) {
    return shares.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
