package io.causeline.monitor.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.monitor.peer.Standing;
import io.causeline.wire.Keys;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @Test
  void anyTwoOfFiveLeaveTheirWorkEvenlyToTheRest() {
    List<String> members = members(5);
    Placement placement = new Placement(members);
    for (String one : members) {
      for (String other : members) {
        Set<String> dead = Set.copyOf(List.of(one, other));
        Collection<Long> loads =
            loads(at -> placement.holders(at).stream().filter(it -> !dead.contains(it)).limit(1));

        assertThat(loads).containsOnly((long) Keys.PARTITIONS / (5 - dead.size()));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 7, 10, 20})
  void otherSizesShareActingAndHoldingNearlyEvenly(int size) {
    Placement placement = new Placement(members(size));
    long share = Keys.PARTITIONS / size;
    long held = Math.min(size, Standing.COPIES) * share;

    assertThat(loads(at -> placement.holders(at).stream().limit(1)))
        .hasSize(size)
        .allMatch(load -> load == share || load == share + 1);
    assertThat(loads(at -> placement.holders(at).stream())).allMatch(load -> load <= held + 5);
  }

  @Test
  void aSixthMonitorLeavesMostCopiesWhereTheyAre() {
    Placement before = new Placement(members(5));
    Placement after = new Placement(members(6));

    long moved =
        IntStream.range(0, Keys.PARTITIONS)
            .mapToLong(
                at ->
                    after.holders(at).stream()
                        .filter(it -> !before.holders(at).contains(it))
                        .count())
            .sum();

    // The newcomer's own share is 30 of the 180.
    assertThat(moved).isBetween(25L, 60L);
  }

  private static Collection<Long> loads(IntFunction<Stream<String>> monitorsOfPartition) {
    return IntStream.range(0, Keys.PARTITIONS)
        .mapToObj(monitorsOfPartition)
        .flatMap(monitors -> monitors)
        .collect(Collectors.groupingBy(monitor -> monitor, Collectors.counting()))
        .values();
  }

  private static List<String> members(int count) {
    return IntStream.range(0, count).mapToObj(at -> "10.0.0." + at + ":7400").toList();
  }
}
