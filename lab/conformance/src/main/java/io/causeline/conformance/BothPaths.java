package io.causeline.conformance;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Runs cases with and without the short path for usual triggers, which must change no finding. */
final class BothPaths {
  /** How often a trigger took the short path where that was allowed, and where it was not. */
  final AtomicLong taken = new AtomicLong();

  final AtomicLong takenThoughOff = new AtomicLong();

  /**
   * A question that the short path saves changes when a slow or lossy network delivers all later
   * messages, and so what comes too late. So both paths must pass the verifier there, and agree on
   * a network that is neither.
   */
  Case.Result run(Case drawn) {
    Case prompt = drawn.without(Twist.SLOW_NETWORK).without(Twist.LOST_MESSAGES);
    Case.Result result = compare(prompt);
    List<String> faults = new ArrayList<>(result.faults());
    if (!prompt.equals(drawn)) {
      faults.addAll(drawn.run(true, monitors -> {}).faults());
      faults.addAll(drawn.run(false, monitors -> {}).faults());
    }
    return new Case.Result(result.outcome(), faults, result.claims());
  }

  private Case.Result compare(Case drawn) {
    List<Object> quick = new ArrayList<>();
    List<Object> general = new ArrayList<>();
    Case.Result result = drawn.run(true, monitors -> note(monitors, quick, taken));
    List<String> faults = new ArrayList<>(result.faults());
    faults.addAll(drawn.run(false, monitors -> note(monitors, general, takenThoughOff)).faults());
    List<String> parts = List.of("reports", "gaps", "counts", "suspects");
    for (int at = 0; at < parts.size(); at++) {
      if (quick.isEmpty() || general.isEmpty() || !quick.get(at).equals(general.get(at))) {
        faults.add("the short path changes the " + parts.get(at));
      }
    }
    return new Case.Result(result.outcome(), faults, result.claims());
  }

  private static void note(Monitors monitors, List<Object> findings, AtomicLong judgedQuickly) {
    judgedQuickly.addAndGet(monitors.engine.judgedQuickly());
    Ledger ledger = monitors.ledger;
    findings.add(Json.MAPPER.valueToTree(ledger.reports));
    findings.add(ledger.gaps.all().stream().map(BothPaths::comparable).toList());
    findings.add(ledger.counts.byRule());
    findings.add(ledger.cleared);
  }

  /** A silence's end is widened by the clock errors that are known in the turn that closes it. */
  private static ObjectNode comparable(Gap gap) {
    ObjectNode tree = Json.MAPPER.valueToTree(gap);
    return gap.id().startsWith(Gap.SILENCE) ? tree.put("to", gap.to() != null) : tree;
  }
}
