package io.causeline.cli.lab;

import io.causeline.api.Refusal;
import io.causeline.report.Times;
import io.causeline.truth.EventKind;
import io.causeline.truth.MessageType;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Outcome;
import io.causeline.verifier.Sighting;
import io.causeline.verifier.Verdict;
import io.causeline.workload.Script;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Holds a run of the reference rules, in which one node was killed, to limits on what that cost.
 */
final class VerifyLostNode {
  /**
   * Their concurrency clause, or the event that closes their window, needs no order. So no monitor
   * can decide them until the node is known to have stopped.
   */
  private static final Set<String> TOUCHED_BY_ANY_LOSS =
      Set.of("one-yard-per-bay", "picked-up", "billed-as-debited");

  private static final long BATCH_MICROS = 100_000;
  private static final long GONE_MICROS_MAX = 10_000_000;
  private static final double UNCHECKED_SHARE_MAX = 0.001;
  private static final double IN_FLIGHT_SHARE_MIN = 0.9;

  /** Release 0.1.0 reported this share of the violations. */
  private static final double REPORTED_SHARE_TO_BEAT = 268.0 / 422;

  @Option(
      names = "--killed",
      paramLabel = "NODE",
      description = "Also limit what the death of this node, such as sim-7, left undecided.")
  @Nullable String name;

  @Option(
      names = "--removal-seconds",
      paramLabel = "N",
      description = "With --killed: as given to sim. Default: 1.")
  double removalSeconds = 1;

  @Option(
      names = "--gone-at",
      paramLabel = "TIME",
      description = "With --killed: when 'nodes gone' was run. Default: at the node's removal.")
  @Nullable Instant declaredGone;

  @Option(
      names = "--witness-seconds",
      paramLabel = "N",
      description = "With --killed: as given to sim, in place of --gone-at.")
  @Nullable Double witnessSeconds;

  @Option(
      names = "--machine-lost",
      description = "With --killed: its records were lost too, so four rules may give suspects.")
  boolean machineLost;

  private final Map<Long, Flow> flows = new HashMap<>();
  private long killedAt;

  /** What the log shows of one shipment. */
  private static final class Flow {
    long first = Long.MAX_VALUE;
    long last;
    int undelivered;
    boolean onDeadNode;
  }

  /** Prints each figure beside its limit, and returns whether all are kept. */
  boolean check(Truth logs, Claims claims, Outcome outcome, List<Verdict> verdicts) {
    logs.forEachInCausalOrder(this::note);
    Instant lastHeard = Objects.requireNonNull(claims.checkedThrough()).get(name);
    if (killedAt == 0 || lastHeard == null) {
      throw Refusal.badInput("the log or the cluster has no node " + name);
    }
    // The monitors soon forget a dead node's watermark. It is at most one batch before its death.
    long heardAt = Times.micros(lastHeard) - Sighting.medianClusterAhead(claims.sightings());
    long watermark = heardAt <= killedAt ? heardAt : killedAt - BATCH_MICROS;
    long removedAt = killedAt + Math.round(removalSeconds * 1e6);
    long witnessedAt =
        witnessSeconds == null ? removedAt : killedAt + Math.round(witnessSeconds * 1e6);
    long goneAt = declaredGone == null ? witnessedAt : Times.micros(declaredGone);
    if (goneAt - killedAt > Math.max(GONE_MICROS_MAX, removedAt - killedAt)) {
      throw Refusal.badInput("'nodes gone' came over 10 s after the death, which excuses too much");
    }
    var lost = new LostRecords(Objects.requireNonNull(name), watermark, removedAt);
    long exempt = verdicts.stream().filter(verdict -> isExempt(verdict, watermark, goneAt)).count();
    List<Verdict.Violated> planted = planted(verdicts);
    List<Verdict.Violated> decidable =
        planted.stream()
            .filter(it -> !TOUCHED_BY_ANY_LOSS.contains(it.rule()) || it.micros() > goneAt)
            .toList();
    List<Boolean> kept =
        List.of(
            limit(
                "other triggers are unchecked, beside " + exempt + " exempt ones",
                outcome.unchecked() - exempt,
                outcome.triggers() - exempt,
                "at most 0.1%",
                share -> share <= UNCHECKED_SHARE_MAX),
            reported(
                "planted violations in flows in flight, away from the node, are reports",
                planted,
                flow ->
                    flow.first <= killedAt
                        && (flow.last > killedAt || flow.undelivered > 0)
                        && !flow.onDeadNode,
                it -> it.reported() || (machineLost && lost.mayHoldStopOf(it)),
                IN_FLIGHT_SHARE_MIN),
            reported(
                "planted violations in flows begun after the removal are reports",
                decidable,
                flow -> flow.first > removedAt,
                it -> it.reported() || (machineLost && lost.mayHoldEarlierEventOf(it)),
                1),
            limit(
                "violations are reports",
                outcome.reported(),
                outcome.violations(),
                "more than 268 of 422",
                share -> share > REPORTED_SHARE_TO_BEAT));
    return !kept.contains(false);
  }

  private void note(TruthEvent event) {
    boolean onDeadNode = event.node().name().equals(name);
    killedAt = onDeadNode ? event.micros() : killedAt;
    MessageType type = event.message();
    for (int field = 0; type != null && field < type.fields().size(); field++) {
      if (type.fields().get(field).name().equals("shipment")) {
        Flow flow =
            flows.computeIfAbsent(
                Script.flowOf((Long) event.values().get(field)), first -> new Flow());
        flow.first = Math.min(flow.first, event.micros());
        flow.last = Math.max(flow.last, event.micros());
        flow.undelivered +=
            event.kind() == EventKind.SEND || event.kind() == EventKind.ROOT ? 1 : -1;
        flow.onDeadNode |= onDeadNode;
      }
    }
  }

  private static boolean isExempt(Verdict verdict, long watermark, long goneAt) {
    return verdict instanceof Verdict.Unchecked match
        && TOUCHED_BY_ANY_LOSS.contains(match.rule())
        && match.listedByKey()
        && match.micros() <= goneAt
        && match.openUntil() >= watermark;
  }

  /**
   * A lost message can break a rule in a flow that also has a bug. Such a violation counts as
   * planted only if that bug breaks that rule in a flow that lost nothing.
   */
  private List<Verdict.Violated> planted(List<Verdict> verdicts) {
    List<Verdict.Violated> inBugs =
        verdicts.stream()
            .filter(Verdict.Violated.class::isInstance)
            .map(Verdict.Violated.class::cast)
            .filter(violation -> script(violation).outcome() == Script.Outcome.BUG)
            .toList();
    Function<Verdict, List<Object>> kind =
        violation -> List.of(script(violation), violation.rule());
    Set<List<Object>> kinds =
        inBugs.stream()
            .filter(violation -> flow(violation).undelivered == 0)
            .map(kind)
            .collect(Collectors.toSet());
    return inBugs.stream().filter(violation -> kinds.contains(kind.apply(violation))).toList();
  }

  /**
   * A bay that is sold twice is also granted to a made-up shipment, and has the real one's number.
   */
  private static long shipment(Verdict verdict) {
    long shipment = (Long) Objects.requireNonNull(verdict.bindings().get("s"));
    return Script.isPhantom(shipment)
        ? (Long) Objects.requireNonNull(verdict.bindings().get("b"))
        : shipment;
  }

  private static Script script(Verdict verdict) {
    return Script.of(shipment(verdict));
  }

  private Flow flow(Verdict verdict) {
    return Objects.requireNonNull(flows.get(Script.flowOf(shipment(verdict))));
  }

  private boolean reported(
      String what,
      List<Verdict.Violated> planted,
      Predicate<Flow> chosen,
      Predicate<Verdict.Violated> told,
      double least) {
    List<Verdict.Violated> these =
        planted.stream().filter(violation -> chosen.test(flow(violation))).toList();
    these.stream()
        .filter(told.negate())
        .limit(10)
        .forEach(
            it ->
                System.err.printf(
                    "Not reported: %s of %s, %s%n", it.rule(), script(it), it.hangsOn()));
    return limit(
        what,
        these.stream().filter(told).count(),
        these.size(),
        "at least " + Math.round(100 * least) + "%",
        share -> share >= least);
  }

  /** A share of nothing keeps no limit, because the run then shows nothing. */
  private static boolean limit(
      String what, long part, long whole, String wanted, DoublePredicate test) {
    boolean kept = whole > 0 && test.test((double) part / whole);
    System.err.printf(
        Locale.ROOT,
        "%s: %,d of %,d %s; wanted %s%n",
        kept ? "Kept" : "BROKEN",
        part,
        whole,
        what,
        wanted);
    return kept;
  }
}
