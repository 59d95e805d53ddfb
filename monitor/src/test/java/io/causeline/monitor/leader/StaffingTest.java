package io.causeline.monitor.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Share;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StaffingTest {
  private static final long SECOND = 1_000_000;
  private static final List<String> ALL = List.of("a", "b", "c", "d", "e");

  private final Staffing staffing = new Staffing();
  private final Map<String, MonitorState> live = new HashMap<>();
  private List<String> workers = ALL;
  private final Set<String> stopped = new HashSet<>();
  private boolean isStarved;
  private long now;

  StaffingTest() {
    ALL.forEach(name -> stands(name, 5));
  }

  @Test
  void aDeadMonitorGoesAtOnceAndReturnsAfterCalmSeconds() {
    live.remove("c");
    assertThat(after(1)).containsExactly("a", "b", "d", "e");
    stands("c", 0);
    assertThat(after(3)).doesNotContain("c");
    assertThat(after(1)).isEqualTo(ALL);
  }

  @Test
  void theMonitorWithTheMostBrokenLinksGoes() {
    stands("a", 20, "b", "c");
    stands("b", 20, "a");
    assertThat(after(1)).containsExactly("b", "c", "d", "e");
  }

  @Test
  void oneOfTheLastThreeWorkersStaysThroughAShortFault() {
    live.remove("d");
    live.remove("e");
    live.put("b", MonitorState.STARTING);
    assertThat(after(5)).containsExactly("a", "b", "c");
    assertThat(after(1)).containsExactly("a", "c");
  }

  @Test
  void nobodyLosesItsShareForAShortFaultWhileAllAreOverloaded() {
    isStarved = true;
    live.remove("d");
    live.put("b", MonitorState.STARTING);
    assertThat(after(5)).isEqualTo(ALL);
    assertThat(after(1)).containsExactly("a", "c", "e");
  }

  @Test
  void afterAnOutageTheFirstThreeToReturnDoNotTakeAllTheWork() {
    ALL.forEach(name -> live.put(name, MonitorState.STARTING));
    staffing.choose(workers, live, signs(), now);
    var judging = new MonitorState.Judging(1, 0, 1, 1, 1, 0);
    for (String name : List.of("a", "b", "c")) {
      live.put(
          name,
          new MonitorState(
              true,
              true,
              false,
              true,
              Load.NONE,
              Share.FULL,
              List.of(),
              judging,
              ChainTip.NONE_OF_ANY));
    }

    assertThat(after(1)).isEqualTo(ALL);
  }

  @Test
  void aMonitorThatHasStoppedGoesAtOnceThoughAllAreOverloaded() {
    isStarved = true;
    ALL.forEach(name -> stands(name, 100));
    live.remove("b");
    live.remove("d");
    stopped.add("d");
    assertThat(after(1)).containsExactly("a", "b", "c", "e");
  }

  @Test
  void aSilentMonitorGetsOnlyAMomentWhileTheOthersAreBusyButNotStarved() {
    ALL.forEach(name -> stands(name, 100));
    live.remove("d");
    assertThat(after(1)).isEqualTo(ALL);
    assertThat(after(1)).containsExactly("a", "b", "c", "e");
  }

  @Test
  void overloadedMonitorsWaitForASilentOneAsLongAsTheyWereBehind() {
    ALL.forEach(name -> judges(name, 100, 4 * SECOND));
    after(3);
    // They soon wait for its slices, and then no longer look overloaded.
    ALL.forEach(name -> judges(name, 40, 5 * SECOND));
    live.remove("d");
    assertThat(after(4)).isEqualTo(ALL);
    assertThat(after(1)).containsExactly("a", "b", "c", "e");
  }

  @Test
  void aBacklogThatCameOfItsSilenceIsNoReasonToWait() {
    ALL.forEach(name -> judges(name, 80, 0));
    after(3);
    ALL.forEach(name -> judges(name, 80, 2 * SECOND));
    live.remove("d");
    assertThat(after(1)).containsExactly("a", "b", "c", "e");
  }

  @Test
  void aNewLeaderTakesOutOnlyTheDeadAndWaitsForThoseThatHaveYetToFindIt() {
    staffing.noteLeader("a", now);
    live.remove("e");
    live.put("b", MonitorState.STARTING);
    assertThat(after(1)).containsExactly("a", "b", "c", "d");
    assertThat(after(2)).containsExactly("a", "c", "d");
  }

  @Test
  void aSlowMonitorStays() {
    stands("b", 100);
    assertThat(after(60)).isEqualTo(ALL);
  }

  private Staffing.Signs signs() {
    return new Staffing.Signs(false, isStarved, stopped::contains);
  }

  private void judges(String name, int load, long backlog) {
    stands(name, load, new MonitorState.Judging(1, 0, 1, 1, 1, backlog));
  }

  private void stands(String name, int load, String... unheard) {
    stands(name, load, MonitorState.Judging.NONE, unheard);
  }

  private void stands(String name, int load, MonitorState.Judging judging, String... unheard) {
    live.put(
        name,
        new MonitorState(
            true,
            true,
            false,
            true,
            Load.of(load),
            Share.FULL,
            List.of(unheard),
            judging,
            ChainTip.NONE_OF_ANY));
  }

  private List<String> after(int seconds) {
    for (int second = 0; second < seconds; second++) {
      now += SECOND;
      workers = staffing.choose(workers, live, signs(), now);
    }
    return workers;
  }
}
