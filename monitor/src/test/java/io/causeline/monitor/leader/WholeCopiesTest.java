package io.causeline.monitor.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.store.SimStore;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Share;
import io.causeline.monitor.peer.UnreachableMembers;
import io.causeline.monitor.placement.Assignment;
import io.causeline.wire.Keys;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WholeCopiesTest {
  private static final long SECOND = 1_000_000;
  private static final List<ChainTip> CHAINS =
      Collections.nCopies(Keys.PARTITIONS, new ChainTip(1, 1, 1));

  private final List<String> members = new ArrayList<>(List.of("a", "b", "c", "d", "e"));
  private final Map<String, MonitorState> live = new HashMap<>();
  private final Map<String, String> successors = new HashMap<>();
  private final Set<Object> whole = new HashSet<>();
  private final UnreachableMembers unreachableMembers = new UnreachableMembers();
  private final WholeCopies copies = new WholeCopies(ledger());
  private boolean oneMayLeave = true;
  private long now;

  WholeCopiesTest() {
    members.forEach(name -> stands(name, true, false, CHAINS));
  }

  @Test
  void whileTwoAreDownNoneMayLeaveUntilTheirCopiesAreMadeAgain() {
    assertThat(after(5)).hasSize(5);
    live.keySet().removeAll(Set.of("d", "e"));
    oneMayLeave = false;
    assertThat(after(60)).isEmpty();
    assertThat(assignment().keepsCopies("d")).isTrue();

    oneMayLeave = true;
    assertThat(after(1)).isEmpty();
    assertThat(assignment().keepsCopies("d")).isFalse();
    stands("a", false, false, CHAINS);
    assertThat(after(20)).isEmpty();
    stands("a", true, false, CHAINS);
    assertThat(after(1)).containsOnly("a", "b", "c");
  }

  @Test
  void twoThatReturnWithEmptyDisksAreAwaitedAndNothingIsCopiedForThem() {
    after(5);
    live.keySet().removeAll(Set.of("d", "e"));
    after(5);
    assertThat(unreachableMembers.givenUp()).isEmpty();
    List.of("d", "e").forEach(name -> stands(name, false, false, ChainTip.NONE_OF_ANY));
    assertThat(after(20)).isEmpty();
    List.of("d", "e").forEach(name -> stands(name, true, false, CHAINS));
    assertThat(after(1)).hasSize(5);
  }

  @Test
  void oneThatIsDownHoldsNothingUpButItsRemovalDoes() {
    live.remove("e");
    assertThat(after(5)).hasSize(4);
    members.remove("e");
    assertThat(after(1)).isEmpty();
    assertThat(after(3)).hasSize(4);
  }

  @Test
  void noCopyIsAwaitedOnAMemberThatNeverStartsOrOnADiskThatFails() {
    members.retainAll(Set.of("a", "b", "c"));
    live.clear();
    stands("a", true, true, CHAINS);
    stands("b", true, false, ChainTip.NONE_OF_ANY);
    assertThat(after(20)).isEmpty();
    stands("b", true, false, CHAINS);
    assertThat(after(1)).containsOnly("a", "b");
  }

  @Test
  void aReplacementTooWaitsForTheCheckpointsThatAFullDiskCannotWrite() {
    members.retainAll(Set.of("a", "b"));
    live.clear();
    var judgesAll = new MonitorState.Judging(-1, 0, 0, 0, 0, 0);
    live.put(
        "a",
        new MonitorState(
            true,
            true,
            true,
            true,
            Load.NONE,
            Share.FULL,
            List.of(),
            judgesAll,
            ChainTip.NONE_OF_ANY));
    stands("b", true, false, ChainTip.NONE_OF_ANY);
    assertThat(after(60)).isEmpty();

    successors.put("b", "a");
    stands("b", false, false, ChainTip.NONE_OF_ANY);
    assertThat(after(60)).isEmpty();
    stands("b", true, false, ChainTip.NONE_OF_ANY);
    assertThat(after(60)).isEmpty();
    stands("b", true, false, CHAINS);
    assertThat(after(1)).containsOnly("a", "b");
  }

  private Assignment assignment() {
    return Assignment.initial("a", members).givingUp(unreachableMembers.givenUp());
  }

  private void stands(String name, boolean hasItsShare, boolean diskFails, List<ChainTip> chains) {
    live.put(
        name,
        new MonitorState(
            true,
            true,
            diskFails,
            hasItsShare,
            Load.NONE,
            Share.FULL,
            List.of(),
            MonitorState.Judging.NONE,
            chains));
  }

  private Set<Object> after(int seconds) {
    List<Member> listed = members.stream().map(name -> new Member(name, "", "", "", "")).toList();
    for (int second = 0; second < seconds; second++) {
      now += SECOND;
      unreachableMembers.follow(members, live, oneMayLeave, now);
      copies.follow(SimStore.beforeCatchingUp(listed), live, unreachableMembers, now);
    }
    return whole;
  }

  private Ledger ledger() {
    return (Ledger)
        Proxy.newProxyInstance(
            Ledger.class.getClassLoader(),
            new Class<?>[] {Ledger.class},
            (self, method, given) -> {
              if (method.getName().equals("successors")) {
                return successors;
              }
              whole.clear();
              whole.addAll((Set<?>) given[0]);
              return null;
            });
  }
}
