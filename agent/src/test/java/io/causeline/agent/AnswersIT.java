package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the framework sends in answer, or hands on by itself, has the past that it really has. */
class AnswersIT {
  private static Records records;
  private static App.Result result;

  @BeforeAll
  static void play() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      result = App.run(List.of(App.agent(monitor, "answers")), "AnswersApp");
      records = monitor.records();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "writeLocal", "writeAll", "writeTimeout", "read", "register", "clusterState",
        "subscribeAck", "identify", "passivate", "regionState", "systemStop", "redelivery",
        "manualTime", "shutDown", "saveSnapshot", "deleteSnapshot", "deleteSnapshots",
            "deleteMessages"
      })
  void anAnswerIsCausedByItsRequestAlone(String scene) {
    App.assumePlayed(scene);
    Entry request = receives(scene + "/begin").get(0);
    assertThat(receives(scene + "/end"))
        .isNotEmpty()
        .allSatisfy(
            answer ->
                assertThat(records.causesOf(answer))
                    .containsExactly(scene + "/begin@" + request.actorId()));
  }

  @ParameterizedTest
  @CsvSource({
    "writeAll, changed",
    "register, listing",
    "leave, memberLeft",
    "bind, bind",
    "savedTwice, savedTwice",
    "connect, connect",
    "connector, connector"
  })
  void whatAServiceTellsLaterIsOrderedAndHasUnknownCauses(String first, String second) {
    App.assumePlayed(first);
    assertThat(isBefore(first, second)).isTrue();
    assertThat(records.causesOf(receives(second + "/end").get(0))).contains("unknown");
  }

  @ParameterizedTest
  @CsvSource({
    "writeAll, read",
    "mortal, lateWatch",
    "mortal, lateStop",
    "child, parentStop",
    "sibling, sibling",
    "shrink, routeeEnd",
    "remoteChild, remoteChild",
    "backoff, backoff"
  })
  void whatTheFrameworkHandsOnIsOrdered(String first, String second) {
    assertThat(isBefore(first, second)).isTrue();
  }

  @Test
  void anEntityThatIgnoresItsStopMessageIsStoppedForTheRequest() {
    assertThat(records.causesOf(receives("deafEnd/end").get(0))).containsExactly("deaf/begin@deaf");
  }

  @Test
  void aRelayDoesNotOrderOneRequestBeforeAnothersAnswer() {
    assertThat(isBefore("subscribeAck", "otherSubscribeAck")).isFalse();
  }

  @Test
  void norDoesAHandOffFollowWhateverHasReleasedIt() {
    assertThat(isBefore("handOff", "handOff")).isFalse();
  }

  @Test
  void aPublicationIsOneSendWithNoSubscriberOrMany() {
    assertThat(about(RecordKind.SEND, "unheard/news")).hasSize(1);
    assertThat(about(RecordKind.SEND, "heard/news")).hasSize(1);
    long send = about(RecordKind.SEND, "heard/news").get(0).id();
    assertThat(receives("heard/news")).extracting(Entry::cause).containsExactly(send, send);
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "events", "state"})
  void aPersistentActorIsKnownByItsPersistenceId(String style) {
    assertThat(identityOf(style + "-second"))
        .isEqualTo(identityOf(style + "-first"))
        .isNotEqualTo(identityOf(style + "-other"));
  }

  @Test
  void aPersistenceIdNamesOneActorInEachJournal() {
    assertThat(identityOf("events-first")).isNotEqualTo(identityOf("classic-first"));
  }

  @Test
  void thePastIsUnknownOnlyForASecondLivingWriterAndADeathThatNobodySaw() {
    assertThat(result.errors()).doesNotContain("causeline");
    assertThat(records.losses()).isEmpty();
    assertThat(records.withUnknownPast())
        .containsExactly("twin2 ASIDE (signal)", "nodeGone STEP Terminated");
  }

  private static long identityOf(String name) {
    List<Entry> edges =
        records.all().stream()
            .filter(entry -> entry.actorId().equals(name))
            .filter(entry -> entry.role().nature() == Role.Nature.PERSISTENT)
            .toList();
    assertThat(edges)
        .extracting(Entry::kind)
        .startsWith(RecordKind.START)
        .endsWith(RecordKind.STOP);
    return edges.get(0).identity();
  }

  private static boolean isBefore(String first, String second) {
    // A parent may have handed the first note on to the child that the scene is about.
    List<Entry> begun = receives(first + "/begin");
    return records.isBefore(begun.get(begun.size() - 1), receives(second + "/end").get(0));
  }

  private static List<Entry> receives(String id) {
    return about(RecordKind.STEP, id);
  }

  private static List<Entry> about(RecordKind kind, String id) {
    return records.of(kind).stream().filter(entry -> Records.idOf(entry).equals(id)).toList();
  }
}
