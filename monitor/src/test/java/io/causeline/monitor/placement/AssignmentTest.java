package io.causeline.monitor.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Share;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AssignmentTest {
  @Test
  void anyTwoOfFiveLeaveTheirPartitionsAndSlicesEvenlyToTheRest() {
    List<String> members = members(5);
    for (String one : members) {
      for (String other : members) {
        List<String> live = new ArrayList<>(members);
        live.removeAll(List.of(one, other));
        Assignment assignment = assign(members, live, live);

        assertThat(loads(at -> Stream.of(assignment.ofPartition(at))))
            .containsOnly(60L / live.size());
        assertThat(loads(at -> Stream.of(assignment.ofSlice(18_000_000_007L + at))))
            .containsOnly(60L / live.size());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 7, 10, 20, 40})
  void otherSizesShareJudgingAndKeepingNearlyEvenly(int size) {
    Assignment assignment = healthy(size);
    long share = Keys.PARTITIONS / size;
    long kept = Math.min(size, MonitorState.COPIES) * share;

    assertThat(loads(at -> Stream.of(assignment.ofPartition(at))))
        .hasSize(size)
        .allMatch(load -> load == share || load == share + 1);
    assertThat(loads(at -> assignment.keepers(at).stream())).allMatch(load -> load <= kept + 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 10, 12})
  void anyTwoOfMoreLeaveNoneFarMoreThanItsShare(int size) {
    List<String> members = members(size);
    long share = (Keys.PARTITIONS + size - 3L) / (size - 2);
    for (String one : members) {
      for (String other : members.subList(0, members.indexOf(one))) {
        List<String> live = new ArrayList<>(members);
        live.removeAll(List.of(one, other));
        Assignment assignment = assign(members, live, live);

        assertThat(loads(at -> Stream.of(assignment.ofPartition(at))))
            .allMatch(load -> load <= share + 1);
      }
    }
  }

  @Test
  void aSixthMonitorLeavesMostCopiesWhereTheyAre() {
    Assignment before = healthy(5);
    Assignment after = healthy(6);

    long moved =
        loads(at -> after.keepers(at).stream().filter(it -> !before.keepers(at).contains(it)))
            .stream()
            .mapToLong(Long::longValue)
            .sum();

    // The newcomer's own share is 30 of the 180.
    assertThat(moved).isBetween(25L, 60L);
  }

  @Test
  void aSlicesOwnerHoldsItEvenIfThreeMonitorsThatDoNotWorkComeFirst() {
    List<String> members = members(7);
    Assignment assignment = assign(members, members.subList(3, 7), members);

    for (long slice = 0; slice < 420; slice++) {
      assertThat(assignment.holders(slice).get(0))
          .isEqualTo(assignment.ofSlice(slice))
          .isIn(members.subList(3, 7));
    }
  }

  @Test
  void whatTwoMonitorsPassOnFallsEvenlyOnTheRestAndMovesNoPiece() {
    List<String> members = members(5);
    Assignment even = healthy(5);
    Share half = Share.FULL.then(1_000, Share.PARTS / 2);
    Assignment uneven = withShares(Map.of(members.get(1), half, members.get(2), half));

    Map<String, Integer> partitions = new HashMap<>();
    Map<String, Integer> slices = new HashMap<>();
    IntStream.range(0, 60).forEach(at -> partitions.merge(uneven.ofPartition(at), 1, Integer::sum));
    for (long slice = 0; slice < 1_600; slice++) {
      assertThat(uneven.holders(slice).subList(0, 3))
          .hasSameElementsAs(even.holders(slice).subList(0, 3));
      if (slice < 1_000) {
        assertThat(uneven.ofSlice(slice)).isEqualTo(even.ofSlice(slice));
      } else {
        slices.merge(uneven.ofSlice(slice), 1, Integer::sum);
      }
    }
    for (int at = 0; at < 5; at++) {
      boolean isSlow = at == 1 || at == 2;
      assertThat(partitions.get(members.get(at))).isBetween(isSlow ? 6 : 14, isSlow ? 8 : 17);
      assertThat(slices.get(members.get(at))).isBetween(isSlow ? 60 : 145, isSlow ? 75 : 165);
    }
  }

  @Test
  void aMonitorWithNoShareGetsNothingUnlessNoneHasAny() {
    List<String> members = members(5);
    Map<String, Share> shares = new HashMap<>(Map.of(members.get(0), Share.FULL.then(99, 0)));
    Assignment without = withShares(shares);
    assertThat(without.isLive(members.get(0))).isFalse();
    assertThat(loads(at -> Stream.of(without.ofPartition(at)))).containsOnly(15L);
    assertThat(loads(at -> Stream.of(without.ofSlice(at)))).containsOnly(15L);

    members.forEach(name -> shares.put(name, Share.of(0)));
    Assignment withNone = withShares(shares);
    assertThat(loads(at -> Stream.of(withNone.ofPartition(at)))).containsOnly(12L);
    assertThat(loads(at -> Stream.of(withNone.ofSlice(at)))).containsOnly(12L);
  }

  private static Assignment withShares(Map<String, Share> shares) {
    Map<String, MonitorState> standings = new HashMap<>();
    members(5).forEach(name -> standings.put(name, storing(shares.getOrDefault(name, Share.FULL))));
    return healthy(5).next(members(5), members(5), standings);
  }

  private static MonitorState storing(Share share) {
    return new MonitorState(
        true,
        true,
        false,
        true,
        Load.NONE,
        share,
        List.of(),
        MonitorState.Judging.NONE,
        ChainTip.NONE_OF_ANY);
  }

  private static Assignment healthy(int size) {
    return assign(members(size), members(size), members(size));
  }

  private static Assignment assign(List<String> members, List<String> workers, List<String> live) {
    Map<String, MonitorState> standings = new HashMap<>();
    live.forEach(name -> standings.put(name, storing(Share.FULL)));
    return Assignment.initial(live.get(0), members).next(members, workers, standings);
  }

  private static Collection<Long> loads(Function<Integer, Stream<String>> monitors) {
    return IntStream.range(0, 60)
        .boxed()
        .flatMap(monitors)
        .collect(Collectors.groupingBy(monitor -> monitor, Collectors.counting()))
        .values();
  }

  private static List<String> members(int count) {
    return IntStream.range(0, count).mapToObj(at -> "10.0.0." + at + ":7400").toList();
  }
}
