package io.causeline.engine.trial;

import io.causeline.engine.Engine;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.partition.Counts;
import io.causeline.engine.past.Keepers;
import io.causeline.engine.past.PastRecords;
import io.causeline.engine.past.Stretch;
import io.causeline.engine.past.Window;
import io.causeline.engine.trial.Recorded.Fit;
import io.causeline.report.Outage;
import io.causeline.report.Times;
import io.causeline.report.study.Tried;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleSet;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Keys;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges one file's rules on the records of one window. One thread uses it, and waits. */
public final class RuleTrial {
  /** Triggers may look this far beyond a short window, and beyond a long one its length. */
  private static final long MARGIN_LEAST = 60_000_000;

  /** Checking trails the records by the clocks' error, and by the wait for steps. */
  private static final long SLACK = 2 * Timing.RETRY;

  private static final int SLICES_A_TURN = 10;

  /** So many of a rule's violations are grouped by their chains. The rest are only counted. */
  private static final int CHAINS_USUAL = 300;

  private static final int SUSPECTS_MOST = 20;

  private final RuleSet file;
  private final Recorded recorded;
  private final Keepers keepers;
  private final TrialRoom room;
  private final PastRecords records;
  private final TrialFindings findings;
  private final List<String> notes = new ArrayList<>();
  private int chains = CHAINS_USUAL;

  public RuleTrial(RuleSet file, Recorded recorded, Keepers keepers, TrialRoom room) {
    this.file = file;
    this.recorded = recorded;
    this.keepers = keepers;
    this.room = room;
    records = new PastRecords(keepers, room.heapBytes());
    findings = new TrialFindings(room.groupOf(), room.findingsBytes());
  }

  /** For a caller that needs counts and an example, and no groups. */
  public RuleTrial withFewChains() {
    chains = 3;
    return this;
  }

  /** The earliest time whose records a trial of this window may read. */
  public static long readsFrom(Window window) {
    return Math.max(0, window.from() - 2 * Math.max(MARGIN_LEAST, window.micros()));
  }

  public Tried run(Window asked) {
    return run(asked, Math.max(MARGIN_LEAST, asked.micros()));
  }

  /** Triggers look beyond either end of the window for {@code marginMost} at most. */
  public Tried run(Window asked, long marginMost) {
    long keptFrom = records.keptFrom();
    long kept = records.earliest(keptFrom);
    // Nothing is left to say what a node that retention has deleted had lost.
    long earliest = Math.max(kept, keepers.situation().forgottenNodes().lastEnd() + 1);
    if (earliest > Math.max(kept, asked.from())) {
      notes.add("Retention has deleted nodes that ran until " + Times.instant(earliest) + ".");
    }
    Window window = asked.notBefore(earliest);
    Map<String, Tried.OfRule> results = new LinkedHashMap<>();
    List<Fit> fits = new ArrayList<>();
    boolean isPast = window.to() <= recorded.installed.knownAt() + Timing.RETRY;
    for (Rule rule : file.rules()) {
      Fit fit = recorded.fit(rule, file, isPast);
      String why =
          !fit.lacks().isEmpty()
              ? String.join("; ", fit.lacks())
              : earliest >= window.to()
                  ? kept >= window.to()
                      ? "no monitor keeps a record of this time"
                      : "retention has deleted nodes that ran in this time"
                  : "agents have recorded all that it needs only since "
                      + Times.instant(fit.since().time());
      results.put(rule.name(), Tried.OfRule.unjudged(rule.name(), why));
      if (fit.lacks().isEmpty() && Math.max(earliest, fit.since().time()) < window.to()) {
        fits.add(fit);
      }
    }
    long messages = 0;
    long to = window.to();
    if (!fits.isEmpty()) {
      var names = new TriedNames(recorded, fits);
      Window read = around(window, fits, marginMost).notBefore(earliest);
      Engine engine;
      try (var helpers = new Helpers(room.executor())) {
        engine = judge(fits, names, window, read, helpers);
      }
      to = Math.min(to, Math.max(window.from(), findings.checkedThrough()));
      messages = engine.messages();
      // The catalog may have lacked the last moments, and those that triggers looked ahead to.
      recorded.readCatalogAgain();
      for (Fit fit : fits) {
        var judged = new Window(Math.max(window.from(), fit.since().time()), to);
        List<String> lacks = recorded.fit(fit.rule(), file, isPast).lacks();
        lacks = lacks.isEmpty() ? names.lacks(fit.rule(), file) : lacks;
        results.put(fit.rule().name(), resultOf(fit, lacks, engine, judged));
      }
    }
    return new Tried(
        Times.instant(window.from()),
        Times.instant(to),
        keptFrom == Long.MAX_VALUE ? null : Times.instant(keptFrom),
        messages,
        List.copyOf(results.values()),
        notes);
  }

  private Engine judge(
      List<Fit> fits, TriedNames names, Window window, Window read, Helpers helpers) {
    long start = read.from();
    Situation situation = keepers.situation();
    EngineConfig config =
        room.engineConfig(situation.roster().stream().filter(it -> !it.hasEnded()).count());
    boolean needsEveryStep = fits.stream().anyMatch(RuleTrial::needsUnwatchedRecords);
    var pieces =
        new BorrowedPieces(
            records,
            room.batchBytes(),
            new BatchRing(room.batches()),
            needsEveryStep ? RuleTrial::withWiderLosses : it -> it);
    config.executor = helpers;
    config.naming = names;
    config.doubtsUnheardRaces = true;
    config.reportGetsChain = new ChainQuota(chains);
    config.suspectGetsChain = new ChainQuota(Math.min(chains, SUSPECTS_MOST));
    config.slicesWithTriggers =
        slice -> slice >= Slices.of(window.from()) && slice <= Slices.of(window.to());
    config.pastSlices = pieces::describe;
    var engine = new Engine(config);
    engine.install(edition(fits, window));

    IntStream.range(0, Keys.PARTITIONS).forEach(partition -> engine.stored(partition, start));
    // An engine goes back to the first node's start by itself, if that is near.
    long firstJoin = PastRecords.firstJoin(situation);
    long first =
        Slices.of(
            firstJoin >= start - config.searchMicros / 4 ? Math.min(firstJoin, start) : start);
    long last =
        Math.max(
            Slices.of(window.to()), Math.min(Slices.of(read.to()), situation.lastWholeSlice()));

    for (Stretch stretch : records.inTurn(first, last, room.executor())) {
      situation = keepers.situation();
      if (situation.rules().version() != recorded.installed.rules().version()
          && Slices.lastMicro(stretch.last()) >= recorded.installed.knownAt()) {
        notes.add("The trial ends early, since the installed rules have changed.");
        break;
      }
      pieces.lend(stretch, engine);
      List<Outage> unheard = unheardTimes(situation).all();
      for (long slice = stretch.first - 1; slice < stretch.last(); ) {
        slice = Math.min(slice + SLICES_A_TURN, stretch.last());
        long time = Math.max(start, Slices.lastMicro(slice));
        engine.follow(situation, unheard, time);
        do {
          keepers.awaitTurn();
          findings.add(engine.advance(), time);
        } while (helpers.awaitAny());
        keepers.reached(time);
      }
      if (findings.checkedThrough() > window.to()
          && fits.stream().allMatch(it -> openOf(it.rule().name(), engine) == 0)) {
        break;
      }
      pieces.forgetBefore(
          Slices.of(findings.checkedThrough() - 4 * config.searchMicros - 6 * Timing.PROMISE));
    }
    List<String> rules = fits.stream().map(it -> it.rule().name()).toList();
    unheardTimes(keepers.situation()).gaps(rules).forEach(findings::add);
    findings.finish();
    return engine;
  }

  /** Each rule is taken to have been installed as soon as agents recorded what it needs. */
  private RuleEdition edition(List<Fit> fits, Window window) {
    List<InstalledRule> on = new ArrayList<>();
    for (Fit fit : fits) {
      long from = Math.max(window.from(), fit.since().time());
      on.add(new InstalledRule(fit.rule(), on.size() + 1, fit.since().version(), from));
    }
    RuleEdition live = recorded.installed.rules();
    return new RuleEdition(live.version(), on, List.of(), List.of(), 0, live.keySecret());
  }

  /** The time that the window's triggers may need. */
  private static Window around(Window window, List<Fit> fits, long most) {
    long lookBack = 0;
    for (Rule rule : fits.stream().map(Fit::rule).toList()) {
      for (Clause clause : rule.clauses()) {
        boolean isBounded = rule.history() == null && clause.withinMicros() != Clause.NONE;
        long own = clause.relation().forward() ? 0 : clause.withinMicros();
        own = Math.max(own, rule.lookBackMicros(0));
        lookBack = Math.max(lookBack, isBounded ? own : Clause.FOREVER);
      }
    }
    long reach = fits.stream().mapToLong(it -> it.rule().reachMicros()).max().orElse(0);
    return new Window(
        window.from() - Math.min(lookBack, most) - SLACK,
        window.to() + Math.min(reach, most) + SLACK);
  }

  private static boolean needsUnwatchedRecords(Fit fit) {
    return !fit.unwatched().isEmpty()
        || fit.rule().clauses().stream().anyMatch(it -> it.withinSteps() != Clause.NONE);
  }

  /** A loss of "only records that no rule names" may hide the very ones that these rules name. */
  private static BatchHeader withWiderLosses(BatchHeader header) {
    return header.notices().isEmpty()
        ? header
        : header.withNotices(
            header.notices().stream()
                .map(
                    it ->
                        it instanceof Notice.Loss loss && loss.scope() != Notice.Scope.PEER
                            ? new Notice.Loss(
                                loss.from(), loss.to(), Notice.Scope.ALL, loss.cause())
                            : it)
                .toList());
  }

  private UnheardTimes unheardTimes(Situation situation) {
    return new UnheardTimes(situation.outages(), recorded.installed.testimony().unheardJvms());
  }

  private static long openOf(String rule, Engine engine) {
    return engine.counted(rule, Counts.Kind.TRIGGERS)
        - Stream.of(Counts.Kind.HELD, Counts.Kind.VIOLATED, Counts.Kind.UNCHECKED)
            .mapToLong(kind -> engine.counted(rule, kind))
            .sum();
  }

  private Tried.OfRule resultOf(Fit fit, List<String> lacks, Engine engine, Window judged) {
    String rule = fit.rule().name();
    if (judged.micros() <= 0 || engine.messages() == 0) {
      return Tried.OfRule.unjudged(rule, "no message of this time is recorded");
    } else if (!lacks.isEmpty()) {
      return Tried.OfRule.unjudged(rule, String.join("; ", lacks));
    }
    long triggers = engine.counted(rule, Counts.Kind.TRIGGERS);
    long held = engine.counted(rule, Counts.Kind.HELD);
    long violated = engine.counted(rule, Counts.Kind.VIOLATED);
    long unchecked = engine.counted(rule, Counts.Kind.UNCHECKED);
    return new Tried.OfRule(
        rule,
        triggers,
        held,
        violated,
        unchecked,
        openOf(rule, engine),
        null,
        Times.instant(judged.from()),
        Times.instant(judged.to()),
        findings.gapsOf(rule, judged, unchecked > 0),
        List.copyOf(findings.errorsOf(rule)),
        findings.groupsOf(rule),
        findings.violationsOf(rule),
        findings.suspectOf(rule));
  }
}
