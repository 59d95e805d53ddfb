package io.causeline.monitor.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Monitor "a" is pinged, and its peers' clocks are as each test says. */
class ConfirmedTimeTest {
  private static final long NOON = 1_800_000_000_000_000L;

  private record Told(long earliest, long latest, long held) {}

  private final FiveMonitors own = new FiveMonitors();
  private final Surroundings around = own.surroundings();
  private final ConfirmedTime time = new ConfirmedTime(around);
  private final List<Told> told = new ArrayList<>();

  ConfirmedTimeTest() {
    around.clock().startAt(NOON);
    around.clock().lead(true);
  }

  @Test
  void aPingWaitsForAMajorityAndKeepsItsAccuracy() {
    byte[] question = ping();
    own.pass(20_000);
    answer("b", question, 0);
    answer("b", question, 0);
    assertThat(told).isEmpty();
    answer("c", question, 0);

    assertThat(told).containsExactly(new Told(NOON + 20_000, NOON + 20_000, 20_000));
  }

  @Test
  void aMonitorThatWasFrozenWithOnePeerSaysHowLateItMayBe() {
    byte[] question = ping();
    answer("b", question, 0);
    answer("c", question, 300_000);
    time.tick();

    assertThat(told).containsExactly(new Told(NOON, NOON + 300_000, 0));
  }

  @Test
  void aPeerThatReadsLateIsOutvoted() {
    byte[] question = ping();
    answer("b", question, 300_000);
    answer("c", question, 0);
    answer("d", question, 0);

    assertThat(told).containsExactly(new Told(NOON, NOON, 0));
  }

  @Test
  void answersToAQuestionFromBeforeAPingDoNotConfirmIt() {
    byte[] first = ping();
    time.whenConfirmed(this::note);
    List.of("b", "c", "d", "e").forEach(peer -> answer(peer, first, 0));
    assertThat(told).hasSize(1);

    byte[] second = question();
    List.of("d", "e").forEach(peer -> answer(peer, second, 0));
    assertThat(told).hasSize(2);
  }

  @Test
  void aLostQuestionIsRepeatedAndAnAgentThatHasLeftIsForgotten() {
    ping();
    own.pass(100_000);
    time.tick();
    byte[] again = question();
    own.pass(1_200_000);
    time.tick();
    List.of("b", "c").forEach(peer -> answer(peer, again, 0));

    assertThat(told).isEmpty();
    assertThat(own.sent).isEmpty();
  }

  @Test
  void aMonitorByItselfAnswersAtOnce() {
    around.peers().setMembers(List.of("a"), List.of("a"));
    time.whenConfirmed(this::note);

    assertThat(told).containsExactly(new Told(NOON, NOON, 0));
  }

  private byte[] ping() {
    time.whenConfirmed(this::note);
    return question();
  }

  private byte[] question() {
    byte[] body = own.sent.get(0).body();
    assertThat(own.takeReceivers()).containsExactly("b", "c", "d", "e");
    return body;
  }

  private void note(long now, long error, long held) {
    told.add(new Told(now - error, now + error, held));
  }

  private void answer(String name, byte[] question, long ahead) {
    var peer = new FiveMonitors();
    Surroundings there = peer.surroundings();
    there.clock().startAt(around.clock().now() + ahead);
    new ConfirmedTime(there).asked("a", question);
    time.answered(name, peer.sent.get(0).body());
  }
}
