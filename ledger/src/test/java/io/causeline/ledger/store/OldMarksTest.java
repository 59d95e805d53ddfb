package io.causeline.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Format;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Samples;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.layout.ChainShape;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.Triage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Marks across an upgrade that changes how chains are recorded. A chain is written as its events:
 * {@code !X} is a send, {@code ?X} a receive, and {@code t!X} a thread's send.
 */
class OldMarksTest {
  private static final String OLD = "?(completion) !(completion) ?(completion) !Go ?Go !Release";
  private static final String NEW = "!Paid ?Paid !(callback) ?(callback) !Go ?Go !Release";

  private OneStore store;
  private int number;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    store = new OneStore(dir);
    store.format = 13;
  }

  @AfterEach
  void close() throws Exception {
    store.close();
  }

  @ParameterizedTest
  @CsvSource({
    OLD + "," + NEW + ", true",
    OLD + ", !Paid ?Paid !Go ?Go !Release, false",
    OLD + ", !(callback) ?(callback) !Retry ?Retry !Release, false",
    "!Paid ?Paid !Go ?Go !Release, !Paid ?Paid !(callback) ?(callback) !(task) ?(task) !Go ?Go !Release, true",
    "!Paid ?Paid !Go ?Go !Release, !Owed ?Owed !(callback) ?(callback) !(task) ?(task) !Go ?Go !Release, false",
    "!Paid ?Paid !Go ?Go !Release, !Paid ?Paid !(timer) ?(timer) !Go ?Go !Release, false",
    "?Go !Release, !Paid ?Paid !Go ?Go !Release, true",
    "!Go ?Go !Release, !Paid ?Paid !Go ?Go !Release, false",
    "!Reply t?Reply t!Go ?Go !Release, t!Go ?Go !Release, true",
    "!Paid ?Paid !Go ?Go !Release, ?Go !Release, false"
  })
  void aMuteHoldsJustIfTheApplicationsOwnEventsAreAsBefore(String old, String now, boolean holds) {
    mark(old, GroupMark.State.MUTED);
    store.format = Format.CURRENT;

    assertThat(add(now)).isEqualTo(holds ? Triage.MUTED : null);
    assertThat(add(old)).isEqualTo(Triage.MUTED);
  }

  @Test
  void aGroupThatAlertedBeforeGoesOnAlerting() {
    add(NEW);
    mark(OLD, GroupMark.State.MUTED);
    store.format = Format.CURRENT;

    assertThat(add(NEW)).isNull();
  }

  @Test
  void aMarkOfThisReleaseHoldsOnlyForItsOwnGroup() {
    store.format = Format.CURRENT;
    mark(OLD, GroupMark.State.MUTED);

    assertThat(add(NEW)).isNull();
  }

  @Test
  void theNewGroupShowsTheMarkAndCanBeReopened() {
    mark(OLD, GroupMark.State.MUTED);
    store.format = Format.CURRENT;
    add(NEW);
    List<StoredFindings.Group> groups = store.query(StoredFindings::groups);
    assertThat(groups).hasSize(2).allMatch(it -> it.mark() != null);

    mark(NEW, null);

    assertThat(add(NEW)).isNull();
  }

  @Test
  void aResolvedBugThatReturnsInItsNewShapeIsARegression() {
    mark(OLD, GroupMark.State.RESOLVED);
    store.format = Format.CURRENT;

    assertThat(add(NEW)).isEqualTo(Triage.REGRESSED);
  }

  private void mark(String chain, GroupMark.@Nullable State state) {
    add(chain);
    String group = ChainShape.groupId(report(chain));
    assertThat(store.apply(new Command.MarkGroup(group, state, 0, ""))).isNull();
  }

  private @Nullable Triage add(String chain) {
    Report report = report(chain);
    store.apply(new Command.Reports(List.of(PackedReport.of(report))));
    return store.query(it -> it.report(report.id())).orElseThrow().triage();
  }

  private Report report(String chain) {
    var time = Samples.START.plusSeconds(++number);
    List<Event> events = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (String word : chain.split(" ", -1)) {
      String id = "e" + events.size();
      Event.Kind kind = word.contains("!") ? Event.Kind.SEND : Event.Kind.RECEIVE;
      String actor = word.startsWith("t") ? null : "Dock/1";
      String message = word.replaceFirst("t?[!?]", "");
      if (!events.isEmpty()) {
        links.add(new Link("e" + (events.size() - 1), id, Link.Kind.MESSAGE));
      }
      events.add(new Event(id, kind, "n", actor, null, null, 1L, false, message, Map.of(), time));
    }
    String trigger = "e" + (events.size() - 1);
    return new Report(
        Samples.id(number),
        "rule",
        1,
        "never",
        "",
        Map.of(),
        trigger,
        List.of(),
        null,
        true,
        null,
        time,
        null,
        events,
        links);
  }
}
