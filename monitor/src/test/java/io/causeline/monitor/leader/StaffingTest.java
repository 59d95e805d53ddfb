package io.causeline.monitor.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.MonitorState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StaffingTest {
  private static final long SECOND = 1_000_000;
  private static final List<String> ALL = List.of("a", "b", "c", "d", "e");

  private final Staffing staffing = new Staffing();
  private final Map<String, MonitorState> live = new HashMap<>();
  private List<String> workers = ALL;
  private Staffing.Strain strain = Staffing.Strain.LATE;
  private long now;

  StaffingTest() {
    ALL.forEach(name -> stands(name, 5));
  }

  @Test
  void aDeadMonitorGoesAtOnceAndReturnsAfterCalmSeconds() {
    live.remove("c");
    assertThat(after(1)).containsExactly("a", "b", "d", "e");
    stands("c", 0);
    strain = Staffing.Strain.CURRENT;
    assertThat(after(3)).doesNotContain("c");
    assertThat(after(1)).isEqualTo(ALL);
  }

  @Test
  void aMonitorThatIsTooSlowStaysOutLongerEachTime() {
    for (int rest : new int[] {4, 4, 4, 4, 8, 16}) {
      stands("b", 100);
      strain = Staffing.Strain.LATE;
      assertThat(after(1)).doesNotContain("b");
      strain = Staffing.Strain.CURRENT;
      stands("b", 0);
      assertThat(after(rest - 1)).doesNotContain("b");
      assertThat(after(1)).isEqualTo(ALL);
    }
  }

  @Test
  void nobodyIsTakenOutWhenTheOthersHaveNoRoomForItsWork() {
    ALL.forEach(name -> stands(name, 70));
    stands("b", 100);
    assertThat(after(5)).isEqualTo(ALL);
  }

  @Test
  void aBusyMonitorStaysWhileCheckingIsCurrentAndForSomeSecondsOfOverload() {
    stands("b", 100);
    strain = Staffing.Strain.CURRENT;
    assertThat(after(20)).isEqualTo(ALL);

    stands("b", 10);
    after(1);
    stands("b", 100);
    strain = Staffing.Strain.OVERLOADED;
    assertThat(after(5)).isEqualTo(ALL);
    assertThat(after(1)).doesNotContain("b");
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
    strain = Staffing.Strain.OVERLOADED;
    live.remove("d");
    live.put("b", MonitorState.STARTING);
    assertThat(after(5)).isEqualTo(ALL);
    assertThat(after(1)).containsExactly("a", "c", "e");
  }

  @Test
  void aWeakMachineStaysOutForMinutesUnlessTheOthersRunOutOfRoom() {
    ALL.forEach(name -> stands(name, 45));
    stands("b", 100);
    assertThat(after(3)).isEqualTo(ALL);
    assertThat(after(1)).doesNotContain("b");
    stands("b", 0);
    assertThat(after(60)).doesNotContain("b");
    ALL.forEach(name -> stands(name, name.equals("b") ? 0 : 95));
    assertThat(after(1)).isEqualTo(ALL);
  }

  @Test
  void aRestIsShortIfTheOthersOnlySeemedToBeUnderLoad() {
    List.of("a", "b", "c").forEach(name -> stands(name, 50));
    after(1);
    ALL.forEach(name -> stands(name, name.equals("b") ? 100 : 0));
    assertThat(after(4)).doesNotContain("b");
    strain = Staffing.Strain.CURRENT;
    stands("b", 0);
    assertThat(after(3)).doesNotContain("b");
    assertThat(after(1)).isEqualTo(ALL);
  }

  @Test
  void aLongRestOutlastsALullThatComesLater() {
    ALL.forEach(name -> stands(name, name.equals("b") ? 100 : 45));
    assertThat(after(4)).doesNotContain("b");
    strain = Staffing.Strain.CURRENT;
    stands("b", 0);
    after(10);
    ALL.forEach(name -> stands(name, 0));
    assertThat(after(60)).doesNotContain("b");
  }

  @Test
  void aMonitorJoinsLaterWhileTheOthersAreCatchingUp() {
    strain = Staffing.Strain.CATCHING_UP;
    live.remove("c");
    after(1);
    stands("c", 0);
    assertThat(after(20)).doesNotContain("c");
    assertThat(after(1)).isEqualTo(ALL);
  }

  @Test
  void aHiccupUnderLoadMovesNothingThoughTheOthersWaitIdle() {
    ALL.forEach(name -> stands(name, 25));
    after(1);
    ALL.forEach(name -> stands(name, 5));
    stands("b", 100);
    assertThat(after(3)).isEqualTo(ALL);
  }

  @Test
  void afterAnOutageTheFirstThreeToReturnDoNotTakeAllTheWork() {
    ALL.forEach(name -> live.put(name, MonitorState.STARTING));
    staffing.choose(workers, live, strain, now);
    var judging = new MonitorState.Judging(1, 0, 1, 1, 1, 0);
    for (String name : List.of("a", "b", "c")) {
      live.put(
          name,
          new MonitorState(true, true, false, true, 0, List.of(), judging, ChainTip.NONE_OF_ANY));
    }

    assertThat(after(1)).isEqualTo(ALL);
  }

  @Test
  void aMonitorThatIsStillSaturatedAfterItsRestStaysOut() {
    stands("b", 100);
    assertThat(after(10)).doesNotContain("b");
    strain = Staffing.Strain.CURRENT;
    assertThat(after(10)).doesNotContain("b");
    stands("b", 0);
    assertThat(after(1)).isEqualTo(ALL);
  }

  private void stands(String name, int load, String... unheard) {
    live.put(
        name,
        new MonitorState(
            true,
            true,
            false,
            true,
            load,
            List.of(unheard),
            MonitorState.Judging.NONE,
            ChainTip.NONE_OF_ANY));
  }

  private List<String> after(int seconds) {
    for (int second = 0; second < seconds; second++) {
      now += SECOND;
      workers = staffing.choose(workers, live, strain, now);
    }
    return workers;
  }
}
