package io.causeline.agent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of the application's messages says which line has asked for it. */
class SourceLinesIT {
  private static final Set<String> ONLY_IF_NAMED =
      Set.of("indirect", "watchWith", "receiveTimeout");

  private final Map<Long, Entry> byId = new HashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachSendAndWriteHasItsOwnLine(boolean sendsAreNamed) throws Exception {
    List<CapturePlan.Capture> captures = new ArrayList<>();
    captures.add(new CapturePlan.Capture(EventKind.PERSIST, null, "Kept", List.of()));
    if (sendsAreNamed) {
      captures.add(new CapturePlan.Capture(EventKind.SEND, null, "Said", List.of()));
    }
    var plan = new CapturePlan(1, List.of("id", "way"), List.of(), List.of(), List.of(), captures);
    Records records;
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.Result result = App.run(List.of(App.agent(monitor, "lines")), "LinesApp");
      records = monitor.records();
      assertThat(result.errors()).doesNotContain("causeline");
    }
    assertThat(records.losses()).isEmpty();
    records.all().forEach(entry -> byId.put(entry.id(), entry));

    assertThat(records.of(RecordKind.SEND))
        .filteredOn(write -> write.message().equals("Kept"))
        .hasSize(5)
        .allSatisfy(write -> assertThat(lineOf(write)).isEqualTo(write.fields().get("id")));
    List<Entry> receives =
        records.of(RecordKind.STEP).stream().filter(it -> it.message().equals("Said")).toList();
    assertThat(receives)
        .filteredOn(it -> !isOfFlood(it))
        .filteredOn(it -> sendsAreNamed || !ONLY_IF_NAMED.contains(it.fields().get("way")))
        .hasSize(sendsAreNamed ? 31 : 28)
        .allSatisfy(
            it ->
                assertThat(lineOfSend(it))
                    .as("%s", it.fields().get("way"))
                    .isEqualTo(it.fields().get("id")));
    assertThat(receives)
        .filteredOn(it -> isOfFlood(it) && !lineOfSend(it).isEmpty())
        .allMatch(it -> lineOfSend(it).equals(it.fields().get("id")))
        .hasSizeBetween(sendsAreNamed ? 1000 : 100, sendsAreNamed ? 1000 : 999);
  }

  private static boolean isOfFlood(Entry receive) {
    return "flood".equals(receive.fields().get("way"));
  }

  private String lineOfSend(Entry receive) {
    Entry before = requireNonNull(byId.get(receive.cause()));
    int index = before.kind() == RecordKind.ASIDE ? 1 : 0;
    return receive.causeIndex() == index ? lineOf(before) : "";
  }

  private static String lineOf(Entry entry) {
    return entry.shape() == null ? "" : String.join(" from ", entry.shape().source().lines());
  }
}
