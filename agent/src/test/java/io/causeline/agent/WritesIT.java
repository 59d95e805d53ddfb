package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a write causes, and what waits for one. */
class WritesIT {
  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    List<CapturePlan.Capture> captures =
        Stream.of(EventKind.SEND, EventKind.RECEIVE, EventKind.PERSIST)
            .map(event -> new CapturePlan.Capture(event, null, "Note", List.of("id")))
            .toList();
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), captures);
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "writes")), "WritesApp");
      records = monitor.records();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "typed,a",
    "all,a b",
    "snapshot,a",
    "state,a",
    "classic,a",
    "goto,a b",
    "stay,a b",
    "async,a",
    "unnamed,''",
    "deferred,''",
    "first,a",
    "second,b"
  })
  void aWriteCausesWhatItsOwnCallbackSends(String scene, String events) {
    for (String way : List.of("", "-message", "-timer", "-future", "-wait")) {
      assertThat(String.join(" ", writesCausing(find(RecordKind.SEND, scene + way + "/end"))))
          .as(scene + way)
          .isEqualTo(events);
    }
  }

  @Test
  void eachHandlerOfAnAtomicWriteFollowsAllItsEvents() {
    assertThat(
            records.isBefore(find(RecordKind.SEND, "first/b"), find(RecordKind.SEND, "first/end")))
        .isTrue();
    assertThat(writesCausing(find(RecordKind.SEND, "first/b"))).isEmpty();
    assertThat(records.all()).filteredOn(it -> Records.idOf(it).equals("first/b")).hasSize(1);
  }

  @Test
  void noEventOfOneWriteCausesAnother() {
    assertThat(writesCausing(find(RecordKind.SEND, "all/b"))).isEmpty();
  }

  @Test
  void aRequestThatIsNoStepKeepsItsCauseThroughAWrite() {
    assertThat(records.causesOf(find(RecordKind.STEP, "stashed/end")))
        .containsExactly("stashed/begin@stashed");
  }

  @Test
  void aDeferredHandlerIsNoOpenWriteAtExit() {
    assertThat(records.losses()).isEmpty();
  }

  private static Set<String> writesCausing(Entry effect) {
    Set<String> found = new TreeSet<>();
    List<Long> causes =
        switch (effect.kind()) {
          case JOIN -> List.of(effect.cause(), effect.previous());
          case WAIT -> List.of(effect.previous());
          default -> List.of(effect.cause());
        };
    for (long id : causes) {
      if (id > 0) {
        Entry cause = records.withId(id);
        if (cause.shape() != null && cause.shape().standsFor() == EventKind.PERSIST) {
          found.add(Records.idOf(cause).replaceAll(".*/", ""));
        }
        found.addAll(writesCausing(cause));
      }
    }
    return found;
  }

  private static Entry find(RecordKind kind, String id) {
    return records.of(kind).stream()
        .filter(entry -> Records.idOf(entry).equals(id))
        .findFirst()
        .orElseThrow();
  }
}
