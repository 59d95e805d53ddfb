package io.causeline.conformance;

import io.causeline.engine.Engine;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.StateMemory;
import io.causeline.engine.past.Keepers;
import io.causeline.engine.past.Window;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesWanted;
import io.causeline.engine.story.Respondent;
import io.causeline.engine.trial.Installed;
import io.causeline.engine.trial.Recorded;
import io.causeline.engine.trial.RuleTrial;
import io.causeline.engine.trial.Testimony;
import io.causeline.engine.trial.TrialRoom;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.UnheardJvms;
import io.causeline.report.study.Period;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleException;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tries a case's rules on what its monitors have kept. The verifier holds the monitors' verdicts
 * against the truth, and a trial may give none that they did not.
 */
final class Trials {
  /** Over all cases, so that a test can tell that the trials decided something. */
  final AtomicLong decided = new AtomicLong();

  Case.Result run(Case drawn) {
    Case plain =
        SameVerdicts.lackingOnlyRecords(drawn).without(Twist.LATE_RULES).without(Twist.HASH_ADDED);
    List<String> faults = new ArrayList<>();
    Case.Result result = plain.run(true, monitors -> compare(plain, monitors, faults));
    faults.addAll(result.faults());
    return new Case.Result(result.outcome(), faults, result.claims());
  }

  private void compare(Case drawn, Monitors monitors, List<String> faults) {
    String text = RandomRules.file(drawn.rules(), drawn.twists());
    for (Tried.OfRule tried : new Kept(monitors.engine).tryRules(text)) {
      RuleCounts own = tried.counts();
      RuleCounts cluster = monitors.ledger.counts.of(tried.rule());
      decided.addAndGet(own.held() + own.violated());
      if (own.held() > cluster.held()) {
        faults.add("a trial holds more: %s, %s against %s".formatted(tried.rule(), own, cluster));
      }
      tried.violations().stream()
          .filter(it -> !monitors.ledger.reports.containsKey(it.id()))
          .forEach(
              it -> faults.add("a trial has a violation of its own: " + tried.rule() + " " + it));
    }
  }

  /** The records of monitors that have finished their run. */
  private record Kept(Engine engine) implements Keepers, Testimony {
    List<Tried.OfRule> tryRules(String text) {
      Situation now = situation();
      var installed =
          new Installed.Text("default", Agents.JOINED_AT - 1, text, Agents.PLAN_VERSION);
      var recorded =
          new Recorded(new Installed(now.rules(), now.now(), List.of(installed), 0, this));
      StateMemory none = longs -> null;
      var room =
          new TrialRoom(
              64 << 20, none, none, none, 1, task -> new Thread(task).start(), Report::rule);
      try {
        return new RuleTrial(recorded.compile("random", text), recorded, this, room)
            .run(Window.of(Period.ofLast("1d"), now))
            .rules();
      } catch (RuleException compiledBefore) {
        throw new IllegalStateException(compiledBefore);
      }
    }

    @Override
    public List<Sighting> catalog() {
      return List.of();
    }

    @Override
    public Set<String> foundNames() {
      return Set.of();
    }

    @Override
    public UnheardJvms unheardJvms() {
      return UnheardJvms.NONE;
    }

    @Override
    public Situation situation() {
      return engine.situation();
    }

    @Override
    public CopiesGiven askSelf(CopiesWanted wanted) {
      return new CopiesGiven(Long.MAX_VALUE, wanted.slices().last(), List.of());
    }

    @Override
    public synchronized List<CopiesGiven> askAll(CopiesWanted wanted) {
      return engine.askAll(Respondent.asking(wanted)).stream()
          .map(answer -> CopiesGiven.read(new ByteReader(answer)))
          .toList();
    }

    @Override
    public void awaitTurn() {}

    @Override
    public void pause() {
      throw new AssertionError("no further record will come");
    }

    @Override
    public void reached(long micros) {}
  }
}
