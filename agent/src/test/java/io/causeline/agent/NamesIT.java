package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Which of the framework's messages a rule's name stands for. */
class NamesIT {
  /** Each send as its class's name, its id, and the names that match it. */
  private static List<String> sends;

  private static String errors;

  @BeforeAll
  static void play() throws Exception {
    var captures =
        Stream.of(
                "Done",
                "pekko.Done",
                "akka.Done",
                "NotUsed",
                "Listing",
                "Object",
                "Year",
                "Period",
                "YearMonth",
                "MonthDay")
            .map(
                type ->
                    new CapturePlan.Capture(
                        EventKind.SEND,
                        null,
                        type,
                        type.equals("YearMonth") ? List.of("id") : List.of()))
            .toList();
    var plan = new CapturePlan(1, List.of("id"), List.of(), List.of(), List.of(), captures);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      errors = App.run(List.of(App.agent(monitor, "names")), "NamesakesApp").errors();
      sends =
          monitor.records().all().stream()
              .filter(entry -> entry.kind() == RecordKind.SEND || entry.kind() == RecordKind.ROOT)
              .map(it -> it.message() + it.fields() + requireNonNull(it.shape()).types())
              .map(send -> send.replace("akka.", "pekko."))
              .toList();
    }
  }

  @Test
  void aSimpleNameMeansTheApplicationsClassIfItHasOne() {
    assertThat(sends)
        .contains("Done{id=own}[Done, Object]", "Done{}[pekko.Done, Object]")
        .contains("NotUsed{}[NotUsed, Object]");
  }

  @Test
  void theAgentSaysOnceWhichMessageANamesakeHasHidden() {
    assertThat(errors).containsOnlyOnce("'Done' means testapp.NamesakesApp$Done");
    assertThat(errors.lines()).filteredOn(line -> line.contains("causeline")).hasSize(5);
  }

  @Test
  void aNamesakeThatNothingShowsToBeAMessageLeavesTheNameInDoubt() {
    assertThat(sends).contains("Period{}[Object, Period?]");
    assertThat(errors).containsOnlyOnce("'Period' may mean testapp.NamesakesApp$Period");
  }

  @Test
  void aPipedResultIsAMessage() {
    assertThat(sends).contains("MonthDay{}[Object]");
  }

  @Test
  void aSignatureSettlesIt() {
    assertThat(sends).contains("Year{}[Object]");
  }

  @Test
  void aFieldThatOnePatternReadsDoesNotSettleItForAll() {
    assertThat(sends).contains("YearMonth{}[Object, YearMonth?]");
  }

  @Test
  void objectDoesNotMatchWhatTheFrameworksServicesSend() {
    assertThat(sends).contains("Listing{}[Listing]");
  }
}
