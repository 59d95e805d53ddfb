package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Notice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Three JVMs in a cluster, while the agent is rolled on to one and off another. The system property
 * {@code peer.framework} puts the node that gains the agent on another version.
 */
class RollingIT {
  private final List<App> running = new ArrayList<>();
  private final List<App.Logged> log = new ArrayList<>();

  @AfterEach
  void endWhatIsLeft() throws IOException {
    for (App app : running) {
      app.close();
    }
  }

  @Test
  void everyLinkIsTrueOrUnknown() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App a = member("a", "0", List.of(App.agent(monitor, "a")), App.classPath());
      App b = member("b1", "0", List.of(), App.classPath());
      App c = member("c1", "0", List.of(App.agent(monitor, "c1")), App.classPath());
      String portA = a.ask("await 0");
      a.ask("join " + portA);
      String portB = b.ask("join " + portA);
      String portC = c.ask("join " + portA);
      awaitMembers(3, a, b, c);
      a.ask("circle before b1:%s c1:%s a:%s".formatted(portB, portC, portA));

      leave(b, a, c);
      String other = System.getProperty("peer.framework", System.getProperty("framework"));
      b = member("b2", portB, List.of(App.agent(monitor, "b2")), App.classPath(other));
      b.ask("join " + portA);
      awaitMembers(3, a, b, c);
      long allMonitored = monitor.now();
      a.ask("circle during b2:%s c1:%s a:%s".formatted(portB, portC, portA));
      String largestBetweenAgents = a.ask("sweep " + portB);
      long stillAllMonitored = monitor.now();

      leave(c, a, b);
      c = member("c2", portC, List.of(), App.classPath());
      c.ask("join " + portA);
      awaitMembers(3, a, b, c);
      a.ask("circle after b2:%s c2:%s a:%s".formatted(portB, portC, portA));
      assertThat(c.ask("sweep " + portA))
          .as("the largest message that fits, sent without and with the agent")
          .isNotEqualTo("0")
          .isEqualTo(largestBetweenAgents)
          .isEqualTo(a.ask("sweep " + portC));
      for (App app : List.of(c, b, a)) {
        log.addAll(app.finish().log());
      }

      Records records = monitor.records();
      for (String scenario : List.of("before", "during", "after")) {
        assertThat(log.stream().filter(line -> line.scenario().equals(scenario))).hasSize(800);
        records.assertMatch(scenario, asAgentsSeeIt(Set.of("b1", "c2")));
      }
      assertThat(peerLosses(records, portB)).isNotEmpty().allMatch(l -> l.to() < allMonitored);
      assertThat(peerLosses(records, portC))
          .isNotEmpty()
          .allMatch(loss -> loss.from() > stillAllMonitored);
      assertThat(records.losses()).allMatch(loss -> loss.contains(portB) || loss.contains(portC));
      assertThat(monitor.transcript("a").notices())
          .anyMatch(notice -> notice instanceof Notice.Gone g && g.node() == monitor.node("c1"));
      assertThat(monitor.transcript("c1").notices())
          .as("a node that leaves says nothing of those that stay")
          .noneMatch(notice -> notice instanceof Notice.Gone);
    }
  }

  @Test
  void aPeerThatOnlyReceivesIsNoticed() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App sender = member("a", "0", List.of(App.agent(monitor, "a")), App.classPath());
      App receiver = member("b", "0", List.of(), App.classPath());
      String port = receiver.ask("await 0");
      sender.ask("post b:" + port);
      receiver.ask("collect");
      sender.finish();
      assertThat(peerLosses(monitor.records(), port)).isNotEmpty();
    }
  }

  @Test
  void aPeerThatReturnsAfterAForgottenQuarantineIsNoticedAgain() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App sender = forgetfulMember(monitor);
      App receiver = member("b", "0", List.of(), App.classPath());
      String port = receiver.ask("await 0");
      sender.ask("greet " + port);
      sender.ask("post b:" + port);
      receiver.ask("collect");
      sender.ask("quarantine %s %s".formatted(port, receiver.ask("uid")));
      long forgotten = monitor.now();
      sender.ask("greet " + port);
      sender.ask("post b:" + port);
      receiver.ask("collect");
      sender.finish();

      List<Notice.Loss> losses = peerLosses(monitor.records(), port);
      long quarantined = forgotten - 500_000;
      assertThat(losses)
          .anyMatch(loss -> loss.to() < quarantined)
          .noneMatch(loss -> loss.from() < quarantined && loss.to() >= quarantined)
          .anyMatch(loss -> loss.to() > forgotten);
    }
  }

  @Test
  void aPeerStaysNoticedUntilEverySystemOfTheJvmHasQuarantinedIt() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App sender = forgetfulMember(monitor);
      App receiver = member("b", "0", List.of(), App.classPath());
      String port = receiver.ask("await 0");
      sender.ask("greet " + port);
      sender.ask("post b:" + port);
      receiver.ask("collect");
      sender.ask("twin greet " + port);
      sender.ask("twin post b:" + port);
      receiver.ask("collect");
      String quarantine = "quarantine %s %s".formatted(port, receiver.ask("uid"));
      sender.ask(quarantine);
      long oneLeft = monitor.now() - 500_000;
      sender.ask("twin " + quarantine);
      long noneLeft = monitor.now() - 500_000;
      sender.finish();

      assertThat(peerLosses(monitor.records(), port))
          .anyMatch(loss -> loss.to() > oneLeft)
          .allMatch(loss -> loss.to() < noneLeft);
    }
  }

  @Test
  void aPeerStaysNoticedWhenOnlyOneSystemOfTheJvmLeavesItsCluster() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App sender = member("a", "0", List.of(App.agent(monitor, "a")), App.classPath());
      App receiver = member("b", "0", List.of(), App.classPath());
      String port = receiver.ask("await 0");
      receiver.ask("join " + port);
      sender.ask("join " + port);
      awaitMembers(2, sender, receiver);
      sender.ask("twin post b:" + port);
      receiver.ask("collect");
      sender.ask("leave");
      // Long enough for a gap that ended with the removal to have been closed.
      Thread.sleep(1000);
      long sent = monitor.now();
      sender.ask("twin post b:" + port);
      receiver.ask("collect");
      sender.finish();

      assertThat(peerLosses(monitor.records(), port)).anyMatch(loss -> loss.to() > sent);
    }
  }

  @Test
  void aMonitoredPeerIsGoneOnlyOnceNoneOfItsSystemsIsLeft() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App stays = member("a", "0", List.of(App.agent(monitor, "a")), App.classPath());
      App twins = member("b", "0", List.of(App.agent(monitor, "b")), App.classPath());
      String port = stays.ask("await 0");
      stays.ask("join " + port);
      twins.ask("join " + port);
      twins.ask("twin join " + port);
      awaitMembers(3, stays, twins);
      twins.ask("leave");
      awaitMembers(2, stays);
      long oneLeft = monitor.now();
      twins.ask("twin leave");
      awaitMembers(1, stays);
      twins.finish();
      stays.finish();

      assertThat(monitor.records().notices())
          .filteredOn(Notice.Gone.class::isInstance)
          .singleElement()
          .matches(gone -> ((Notice.Gone) gone).clock() > oneLeft);
      for (String name : List.of("a", "b")) {
        int other = monitor.node(name.equals("a") ? "b" : "a");
        assertThat(monitor.transcript(name).notices())
            .anyMatch(
                notice ->
                    (notice instanceof Notice.Ties ties
                            && IntStream.of(ties.peers()).anyMatch(peer -> peer == other))
                        || (notice instanceof Notice.Associated news
                            && news.peers().contains(other)));
      }
    }
  }

  /** A monitored member that forgets a quarantine after 2 s. */
  private App forgetfulMember(FakeMonitor monitor) throws IOException {
    List<String> options = new ArrayList<>(List.of(App.agent(monitor, "a")));
    options.addAll(App.setting("remote.artery.advanced.remove-quarantined-association-after=2s"));
    return member("a", "0", options, App.classPath());
  }

  private App member(String name, String port, List<String> options, String classPath)
      throws IOException {
    App app = new App(options, classPath, "MemberApp", name, port);
    running.add(app);
    return app;
  }

  private void leave(App leaving, App... staying) throws Exception {
    log.addAll(leaving.finish().log());
    awaitMembers(staying.length, staying);
  }

  private static void awaitMembers(int count, App... members) throws Exception {
    for (App member : members) {
      member.ask("await " + count);
    }
  }

  /** Without what the unmonitored received, and with an unknown past for what they sent. */
  private List<App.Logged> asAgentsSeeIt(Set<String> unmonitored) {
    return log.stream()
        .filter(line -> !unmonitored.contains(line.actor()))
        .map(
            line ->
                unmonitored.contains(line.sender())
                    ? new App.Logged(
                        line.scenario(),
                        line.kind(),
                        line.actor(),
                        line.id(),
                        Set.of("unknown"),
                        "")
                    : line)
        .toList();
  }

  private static List<Notice.Loss> peerLosses(Records records, String port) {
    return records.notices().stream()
        .flatMap(notice -> notice instanceof Notice.Loss loss ? Stream.of(loss) : Stream.empty())
        .filter(
            loss -> loss.scope() == Notice.Scope.PEER && loss.cause().text().contains(":" + port))
        .toList();
  }
}
