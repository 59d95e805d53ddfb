package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reliable delivery is transport, and its receipts and demand follow the confirmations. */
class ReliableIT {
  private static final int JOBS = 4;

  private static Records records;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.run(List.of(App.agent(monitor, "reliable")), "ReliableApp");
      records = monitor.records();
    }
  }

  static Stream<String> scenes() {
    return Stream.of("direct", "chunked", "pulling", "sharded")
        .filter(App::plays)
        .flatMap(form -> Stream.of(form, form + "-durable"));
  }

  /** The second job is delivered twice. A worker's end may change the order of the rest. */
  @ParameterizedTest
  @MethodSource("scenes")
  void aDeliveryIsCausedByItsFirstSendAlone(String scene) {
    List<Set<String>> causes =
        IntStream.rangeClosed(1, JOBS + 1)
            .mapToObj(turn -> records.causesOf(step(scene + "/done " + turn)))
            .toList();
    assertThat(causes)
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(1, 2, 2, 3, 4).map(job -> Set.of(go(scene, job))).toList());
  }

  @ParameterizedTest
  @MethodSource("scenes")
  void aReceiptIsCausedByItsOwnMessage(String scene) {
    for (int job = 1; job <= JOBS; job++) {
      assertThat(records.causesOf(step(scene + "/receipt " + job)))
          .contains(go(scene, job))
          .doesNotContain("unknown");
    }
  }

  @ParameterizedTest
  @MethodSource("scenes")
  void withNoQueueAReceiptFollowsItsConfirmation(String scene) {
    assertThat(records.isBefore(step(scene + "/done 1"), step(scene + "/receipt 1")))
        .isEqualTo(!scene.endsWith("durable"));
  }

  @Test
  void demandHasNoCauseAndFollowsTheMessagesBeforeIt() {
    List<Entry> demands =
        records.of(RecordKind.STEP).stream()
            .filter(step -> step.message().equals("RequestNext"))
            .toList();
    assertThat(demands).allSatisfy(demand -> assertThat(records.causesOf(demand)).isEmpty());
    Entry last =
        demands.stream().filter(it -> it.actorId().equals("direct")).reduce((a, b) -> b).get();
    assertThat(records.isBefore(step("direct/go 1"), records.withId(last.cause()))).isTrue();
  }

  @Test
  void theControllersAreRelaysWithAKnownPast() {
    assertThat(records.all())
        .filteredOn(entry -> entry.role().kind().contains("Controller"))
        .isNotEmpty()
        .allSatisfy(entry -> assertThat(entry.role().nature()).isEqualTo(Role.Nature.RELAY));
    assertThat(records.losses()).isEmpty();
    assertThat(records.withUnknownPast()).isEmpty();
  }

  private static String go(String scene, int job) {
    return scene + "/go " + job + "@" + scene;
  }

  private static Entry step(String id) {
    return records.of(RecordKind.STEP).stream()
        .filter(entry -> Records.idOf(entry).equals(id))
        .findFirst()
        .orElseThrow();
  }
}
