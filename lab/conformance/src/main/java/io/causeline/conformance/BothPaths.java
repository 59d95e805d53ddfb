package io.causeline.conformance;

import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs cases with and without the short path for usual triggers, which must change no finding. */
final class BothPaths {
  private static final Map<String, Function<Ledger, Object>> ALL_BUT_GAPS =
      Map.of(
          "reports", ledger -> Json.MAPPER.valueToTree(ledger.reports),
          "counts", ledger -> ledger.counts.byRule(),
          "suspects", ledger -> ledger.cleared);

  /** How often a trigger took the short path where that was allowed, and where it was not. */
  final AtomicLong taken = new AtomicLong();

  final AtomicLong takenThoughOff = new AtomicLong();

  /**
   * A question that the short path saves changes when a slow or lossy network delivers all later
   * messages, and so what comes too late. There the paths may differ, but only if they have sent
   * different numbers of messages, and their gaps show it. So such a case also runs on a prompt
   * network, where they must agree.
   */
  Case.Result run(Case drawn) {
    Case prompt = drawn.without(Twist.SLOW_NETWORK).without(Twist.LOST_MESSAGES);
    Case.Result result = compare(prompt, true);
    List<String> faults = new ArrayList<>(result.faults());
    if (!prompt.equals(drawn)) {
      faults.addAll(compare(drawn, false).faults());
    }
    return new Case.Result(result.outcome(), faults, result.claims());
  }

  private Case.Result compare(Case drawn, boolean isPrompt) {
    var quickRun = new AtomicReference<Monitors>();
    var generalRun = new AtomicReference<Monitors>();
    Case.Result result = drawn.run(true, quickRun::set);
    List<String> faults = new ArrayList<>(result.faults());
    faults.addAll(drawn.run(false, generalRun::set).faults());
    Monitors quick = quickRun.get();
    Monitors general = generalRun.get();
    // A run that has crashed has its fault already.
    if (quick != null && general != null) {
      taken.addAndGet(quick.engine.judgedQuickly());
      takenThoughOff.addAndGet(general.engine.judgedQuickly());
      List<String> parts = differences(quick.ledger, general.ledger, quick.agents.clockError);
      if (isPrompt
          || quick.network.carried() == general.network.carried()
          || !parts.contains("gaps")) {
        parts.forEach(part -> faults.add("the short path changes the " + part));
      }
    }
    return new Case.Result(result.outcome(), faults, result.claims());
  }

  private static List<String> differences(Ledger quick, Ledger general, long clockError) {
    List<String> parts = new ArrayList<>();
    ALL_BUT_GAPS.forEach(
        (part, of) -> {
          if (!of.apply(quick).equals(of.apply(general))) {
            parts.add(part);
          }
        });
    List<Gap> some = List.copyOf(quick.gaps.all());
    List<Gap> others = List.copyOf(general.gaps.all());
    if (some.size() != others.size()
        || !IntStream.range(0, some.size())
            .allMatch(at -> agree(some.get(at), others.get(at), clockError))) {
      parts.add("gaps");
    }
    return parts.stream().sorted().toList();
  }

  /** A silence's end is widened by the clock errors that are known in the turn that closes it. */
  private static boolean agree(Gap one, Gap other, long clockError) {
    Instant end = one.to();
    Instant otherEnd = other.to();
    boolean endsAlike =
        one.id().startsWith(Gap.SILENCE)
            && end != null
            && otherEnd != null
            && Math.abs(Times.micros(end) - Times.micros(otherEnd)) <= 2 * clockError;
    return Json.MAPPER
        .valueToTree(endsAlike ? one.endingAt(otherEnd) : one)
        .equals(Json.MAPPER.valueToTree(other));
  }
}
