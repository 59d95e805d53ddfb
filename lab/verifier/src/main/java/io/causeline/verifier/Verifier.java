package io.causeline.verifier;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleSet;
import io.causeline.truth.Truth;
import io.causeline.verifier.RunLoader.Loaded;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Works out every violation from a ground-truth log alone, and holds the monitors to it. */
public final class Verifier {
  /**
   * The application and the agent read their clocks at different moments, and a thread can be
   * descheduled in between.
   */
  public static final Duration DEFAULT_TOLERANCE = Duration.ofMillis(100);

  private static final int MATCHES_GAINED_MAX = 3;

  private final Progress progress;
  private final Desk desk;

  /** Loads the log. {@code tolerance} is added to the error that the log's clocks state. */
  public Verifier(Truth truth, Duration tolerance) {
    this(truth, tolerance, line -> {});
  }

  /** Also tells {@code progressLines} how long each phase took, and how far a slow one has come. */
  public Verifier(Truth truth, Duration tolerance, Consumer<String> progressLines) {
    progress = new Progress(progressLines);
    Loaded loaded = progress.phase("Loading", () -> RunLoader.load(truth, progress));
    Run run = loaded.run();
    Lives lives = progress.phase("Ordering", () -> new Lives(run));
    Horizons horizons = progress.phase("Indexing", () -> new Horizons(run));
    long toleranceMicros = tolerance.toNanos() / 1_000 + 2 * run.clockErrorMicros;
    desk = new Desk(run, loaded.fields(), lives, horizons, toleranceMicros);
  }

  /** A write to a journal or a topic, by its node, from 0, and its time in the log. */
  public record Write(int node, long micros) {}

  /** Says when writes were confirmed. The log has each {@code persists} at its write. */
  public Verifier confirming(Map<Write, Long> times) {
    desk.run().confirm(times);
    return this;
  }

  /** Says which writes the records tie to their reads, though their type may be an exit. */
  public Verifier linking(Set<Write> writes) {
    desk.run().linkedWrites = writes;
    return this;
  }

  /** Says which service each node is, by its name. The log does not. */
  public Verifier serving(Map<String, String> services) {
    desk.run().services = services;
    return this;
  }

  /** The last moment at which any node ran, in microseconds on the log's clock. */
  public long endMicros() {
    return desk.run().endMicros;
  }

  /** For rules that hash nothing. */
  public Outcome check(RuleSet rules, Claims claims) {
    return check(rules, claims, null, null);
  }

  /** {@code verdicts} is called from several threads. */
  public Outcome check(
      RuleSet rules, Claims claims, @Nullable KeyedHash key, @Nullable Consumer<Verdict> verdicts) {
    var kinds = new Kinds(desk.run(), desk.fields(), rules.kinds());
    Desk reading = deskFor(rules, kinds, key);
    var tally = new Tally();
    var timeline = new Timeline(desk.run(), claims);
    tally.leftByLateChecking =
        timeline.gaps.stream()
            .flatMap(span -> span.gap().checkedLate().values().stream())
            .mapToLong(Long::longValue)
            .sum();
    checkStillServed(claims, tally);
    checkClausesExist(rules, timeline.reports, tally);
    for (Rule rule : rules.rules()) {
      tally.rules.add(
          progress.phase(
              "Rule " + rule.name(),
              () ->
                  new RuleAudit(rule, kinds, reading, timeline, tally, progress, verdicts).run()));
    }
    return tally.outcome(desk.run().messages, timeline.gaps.size(), timeline.watched);
  }

  public StoryAudit auditOfStories(RuleSet rules, @Nullable KeyedHash key) {
    return new StoryAudit(deskFor(rules, new Kinds(desk.run(), desk.fields(), rules.kinds()), key));
  }

  private Desk deskFor(RuleSet rules, Kinds kinds, @Nullable KeyedHash key) {
    return desk.with(Hashes.of(kinds, rules.hashing(), key), rules.shown());
  }

  private static void checkClausesExist(RuleSet rules, List<Report> reports, Tally tally) {
    Map<String, Rule> byName = new HashMap<>();
    rules.rules().forEach(rule -> byName.put(rule.name(), rule));
    for (Report report : reports) {
      Rule rule = byName.get(report.rule());
      int clause = rule == null ? 0 : Editions.clauseOf(report, rule);
      if (clause == Editions.FORGOTTEN) {
        tally.doubtful++;
      } else if (rule == null || clause < 1 || clause > rule.clauses().size()) {
        tally.fail(
            Failure.FALSE_REPORT,
            () -> "report " + report.id() + " names an unknown rule or clause: " + report.rule());
      }
    }
  }

  private static void checkStillServed(Claims claims, Tally tally) {
    Map<String, Report> served = new HashMap<>();
    for (Report report : claims.reports()) {
      if (served.put(report.id(), report) != null) {
        tally.fail(Failure.FALSE_REPORT, () -> "two reports have the id " + report.id());
      }
    }
    var blamed = new HashSet<String>();
    List<Report> sighted =
        claims.sightings().stream().map(Sighting::report).filter(Objects::nonNull).toList();
    List<Boolean> stands =
        Cores.map(
            sighted.size(), at -> hasOnlyGrown(sighted.get(at), served.get(sighted.get(at).id())));
    for (int at = 0; at < sighted.size(); at++) {
      Report seen = sighted.get(at);
      if (!stands.get(at) && blamed.add(seen.id())) {
        String fate =
            served.containsKey(seen.id())
                ? " has changed other than by growth"
                : " is no longer served";
        tally.fail(Failure.CHANGED, () -> "report " + seen.id() + fate);
      }
    }
  }

  private static boolean hasOnlyGrown(Report seen, @Nullable Report now) {
    return seen.equals(now)
        || (now != null
            && fixedPart(seen).equals(fixedPart(now))
            && now.matches().containsAll(seen.matches())
            && now.matches().size() <= seen.matches().size() + MATCHES_GAINED_MAX
            && new HashSet<>(now.events()).containsAll(seen.events())
            && new HashSet<>(now.links()).containsAll(seen.links()));
  }

  /** It is read from the JSON, so that a field which reports gain later is fixed too. */
  private static ObjectNode fixedPart(Report report) {
    return Json.MAPPER
        .<ObjectNode>valueToTree(
            report.withChain(report.complete(), List.of(), List.of(), List.of()))
        .remove(List.of("matches", "events", "links"));
  }
}
