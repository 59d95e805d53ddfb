package io.causeline.monitor.checkpoint;

import io.causeline.api.Status;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the copies of all that a verdict can need. A monitor votes long before it has its own. */
public final class CopyCounts {
  private CopyCounts() {}

  /** Why no further monitor may be stopped yet, for an operator; null if nothing lacks a copy. */
  public static @Nullable String shortage(View view, List<MonitorState> live, int members) {
    int wanted = Math.min(MonitorState.COPIES, members);
    int lacking = Long.bitCount(partitionsInFewerThan(wanted, view, live));
    if (lacking > 0) {
      return "%d of %d partitions have fewer than %d current copies: %s"
          .formatted(lacking, Keys.PARTITIONS, wanted, Status.STOP_NO_MONITOR);
    }
    long fetching = live.stream().filter(standing -> !standing.hasItsShare()).count();
    return fetching == 0
        ? null
        : "%d of %d monitors are still fetching their copies of the records: %s"
            .formatted(fetching, members, Status.STOP_NO_MONITOR);
  }

  /** What an operator should know of the monitors whose archives are stopped; null if none is. */
  public static @Nullable String stoppedArchives(List<String> stopped, int members, int copies) {
    if (stopped.isEmpty()) {
      return null;
    }
    boolean areTooMany = members - stopped.size() < Math.min(copies, members);
    return "the archives of %s store no new slices, since their disks are nearly full or fail%s"
        .formatted(String.join(", ", stopped), areTooMany ? ": " + Status.STOP_NO_MONITOR : "");
  }

  /** Whether these monitors have made all the copies that they can, and at least one of each. */
  public static boolean areWhole(View view, Collection<MonitorState> monitors) {
    List<MonitorState> withRoom = monitors.stream().filter(it -> !it.diskFails()).toList();
    int wanted = Math.max(1, Math.min(MonitorState.COPIES, withRoom.size()));
    return partitionsInFewerThan(wanted, view, withRoom) == 0
        && monitors.stream().allMatch(MonitorState::hasItsShare);
  }

  /** As bits. */
  private static long partitionsInFewerThan(int wanted, View view, List<MonitorState> monitors) {
    long lacking = 0;
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      long recent = Slices.of(view.checkedThrough().get(partition) - Keeper.RECENT_MICROS);
      int copies = 0;
      for (MonitorState standing : monitors) {
        ChainTip chain = standing.chains().get(partition);
        copies += chain.exists() && chain.nextSlice() >= recent ? 1 : 0;
      }
      lacking |= copies < wanted ? 1L << partition : 0;
    }
    return lacking;
  }
}
