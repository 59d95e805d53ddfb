package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Counters;
import io.causeline.rules.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RulebookTest {
  @Test
  void listsTheRulesThatEndedAfterWhatIsChecked() {
    List<StoredRules> earlier =
        List.of(
            file(1, on("early", 1), on("kept", 2), on("changed", 3), on("off", 4)),
            file(2, on("kept", 2), on("changed", 3), on("off", 4)),
            file(3, on("kept", 2), on("changed", 5), on("off", 4)));
    StoredRules latest =
        file(
            4,
            on("kept", 2),
            on("changed", 5),
            new Installed("off", "", 4, 1, 0, false, List.of()));
    var rulebook = new Rulebook(Runnable::run, new Counters());

    rulebook.follow(view(latest, earlier, 250));

    assertThat(rulebook.current().rules().rules())
        .extracting(InstalledRule::serial)
        .containsExactly(2, 5);
    assertThat(rulebook.current().rules().ended())
        .extracting(EndedRule::serial, EndedRule::endedAt)
        .containsExactlyInAnyOrder(tuple(3, 300L), tuple(4, 400L));
  }

  @Test
  void aMonitorThatHasJustStartedKnowsWhichRulesAPastLossConcerns() {
    StoredRules now = file(4, on("kept", 1), new Installed("off", "", 2, 1, 0, false, List.of()));
    var removed =
        List.of(new StoredRules.Removed("early", 0, 100), new StoredRules.Removed("gone", 0, 300));
    var rulebook = new Rulebook(Runnable::run, new Counters());

    rulebook.follow(
        view(
            new StoredRules(4, 400, now.sets(), now.rules(), 0, now.tags(), removed),
            List.of(),
            900));

    RuleEdition edition = rulebook.current().rules();
    assertThat(edition.concernedBy(200, 500)).containsOnlyKeys("kept", "off", "gone");
    assertThat(edition.concernedBy(450, 500)).containsOnlyKeys("kept");
  }

  @Test
  void manySwitchesCostOneEditionAndNoCompilationOfTheSameText() {
    Queue<Runnable> compiler = new ArrayDeque<>();
    var rulebook = new Rulebook(compiler::add, new Counters());
    List<Installed> rules = new ArrayList<>();
    IntStream.range(0, 100).forEach(at -> rules.add(on("r" + at, at + 1)));
    StoredRules latest = file(1, rules.toArray(Installed[]::new));
    rulebook.follow(view(latest, List.of(), 0));
    compiler.remove().run();
    Rule untouched = rulebook.current().rules().rules().get(99).rule();

    for (int at = 0; at < 99; at++) {
      rules.set(at, new Installed("r" + at, "", at + 1, 1, 0, false, List.of()));
      // The ledger keeps only so many earlier versions.
      List<StoredRules> earlier = List.of(latest);
      latest = file(at + 2, rules.toArray(Installed[]::new));
      rulebook.follow(view(latest, earlier, 250));
    }
    compiler.remove().run();

    RuleEdition edition = rulebook.current().rules();
    assertThat(edition.version()).isEqualTo(100);
    assertThat(edition.rules()).singleElement().extracting(InstalledRule::rule).isSameAs(untouched);
    assertThat(edition.ended()).as("all but the one that ended at 200").hasSize(98);
    compiler.forEach(Runnable::run);
    assertThat(rulebook.current().rules()).isSameAs(edition);
  }

  private static Installed on(String name, int serial) {
    return new Installed(name, "", serial, 1, 0, true, List.of());
  }

  private static StoredRules file(int version, Installed... rules) {
    String text =
        Stream.of(rules)
            .map(
                rule ->
                    "rule " + rule.name() + " { when any sends A must be caused by any sends B }")
            .collect(Collectors.joining("\n"));
    return new StoredRules(version, version * 100L, text, List.of(rules), 0);
  }

  private static View view(StoredRules latest, List<StoredRules> earlier, long checkedThrough) {
    return Samples.view(1, 0, latest, earlier, List.of(), List.of(checkedThrough));
  }

  @Test
  void theRulesOfAnEarlierReleaseHaveTheClustersSecret() {
    View view = view(file(1, on("old", 1)), List.of(), 0);
    var rulebook = new Rulebook(Runnable::run, new Counters());

    rulebook.follow(view);

    assertThat(rulebook.current().rules().keySecret()).isEqualTo(view.clusterId()).isNotZero();
  }

  @Test
  @ExpectedToFail(value = "readers-see-the-secret", withExceptions = AssertionError.class)
  void theIdThatAnEarlierReleaseShowedToReadersIsNoLongerTheSecret() {
    View view = view(file(1, on("old", 1)), List.of(), 0);
    var rulebook = new Rulebook(Runnable::run, new Counters());

    rulebook.follow(view);

    assertThat(rulebook.current().rules().keySecret()).isNotEqualTo(view.clusterId());
  }

  @Test
  void aReplacedFileThatNoLongerCompilesStillEndsItsRules() {
    var unreadable =
        new StoredRules(1, 100, "a syntax of another release", List.of(on("old", 1)), 0);
    var rulebook = new Rulebook(Runnable::run, new Counters());

    rulebook.follow(view(file(2, on("new", 2)), List.of(unreadable), 150));

    assertThat(rulebook.current().rules().ended())
        .extracting(EndedRule::endedAt)
        .containsExactly(200L);
  }

  @Test
  void aStoredSetThatDoesNotCompileIsNamedUntilItIsReplaced() {
    var unreadable =
        new StoredRules(1, 100, "a syntax of another release", List.of(on("old", 1)), 0);
    var rulebook = new Rulebook(Runnable::run, new Counters());

    rulebook.follow(view(unreadable, List.of(), 0));
    assertThat(rulebook.problem()).contains("no rule is checked", "the set default:1:1");

    rulebook.follow(view(file(2, on("new", 2)), List.of(unreadable), 0));
    assertThat(rulebook.problem()).isNull();
  }
}
