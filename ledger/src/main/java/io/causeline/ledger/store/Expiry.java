package io.causeline.ledger.store;

import io.causeline.ledger.Codec;
import io.causeline.ledger.Retention;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGap;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the {@link Retention} no longer keeps. Only the leader looks, and the others delete
 * what its command names, so that no entry takes long to apply.
 */
final class Expiry {
  private static final int IDS_MAX = 5_000;

  /** With no retention, a node is forgotten once so many have ended since, and it is this old. */
  static final int ENDED_NODES_KEPT = 4_096;

  static final long ENDED_NODES_KEPT_MICROS = 48 * 3_600_000_000L;

  /** The operator's time to lift a limit again, which a restore has brought back. */
  private static final long SPARED_AFTER_RESTORE_MICROS = 24 * 3_600_000_000L;

  private Expiry() {}

  /** The next things to delete, oldest first; null if there are none. */
  static Command.@Nullable Expire find(View view, Database.Reading stored) {
    Retention kept = view.storage().retention();
    if (mayBeLifted(view, stored)) {
      // Returning monitors may hand in far more than the backup's limit, but disks must not fill.
      kept =
          new Retention(0, view.storage().lowMonitors().isEmpty() ? 0 : kept.reportBytes(), 0, 0);
    }
    List<String> reports = reports(view, stored, kept);
    List<String> gaps = gaps(stored, cutOff(view, kept.gapSeconds()));
    List<Integer> nodes = nodes(view, cutOff(view, kept.nodeSeconds()));
    return reports.isEmpty() && gaps.isEmpty() && nodes.isEmpty()
        ? null
        : new Command.Expire(reports, gaps, nodes);
  }

  /** Whether the limits are a backup's, and a later change of them may have been lost. */
  private static boolean mayBeLifted(View view, Database.Reading stored) {
    long restoredAt = view.storage().lineage().lostThrough();
    return restoredAt != 0
        && view.rosterTime() - restoredAt < SPARED_AFTER_RESTORE_MICROS
        && !Audit.hasSince(Deed.RETENTION, restoredAt, stored);
  }

  private static long cutOff(View view, long seconds) {
    return seconds == 0 ? Long.MIN_VALUE : view.rosterTime() - seconds * 1_000_000;
  }

  private static List<String> reports(View view, Database.Reading stored, Retention kept) {
    long cutOff = cutOff(view, kept.reportSeconds());
    long allowed = kept.reportBytes();
    long[] excess = {allowed == 0 ? 0 : view.storage().reportBytes() - allowed};
    List<String> ids = new ArrayList<>();
    if (excess[0] > 0 || cutOff != Long.MIN_VALUE) {
      stored.ascend(
          Layout.BY_TIME,
          "",
          (place, none) -> {
            String id = Layout.idAt(place);
            if (excess[0] > 0) {
              var report = stored.get(Layout.report(id), Layout.StoredReport.class);
              excess[0] -= Objects.requireNonNull(report).diskBytes();
            } else if (Layout.number(place) >= cutOff) {
              return false;
            }
            return ids.add(id) && ids.size() < IDS_MAX;
          });
    }
    return ids;
  }

  /** Gaps are in the order of their last change, so the search ends at a recent change. */
  private static List<String> gaps(Database.Reading stored, long cutOff) {
    List<String> ids = new ArrayList<>();
    if (cutOff != Long.MIN_VALUE) {
      stored.ascend(
          Layout.GAP_CHANGES,
          "",
          (sequence, json) -> {
            String id = Codec.read(json, String.class);
            StoredGap gap = Objects.requireNonNull(stored.get(Layout.gap(id), StoredGap.class));
            Instant end = gap.gap().to();
            // A gap for old triggers, as of a long window, can be new.
            if (gap.changedAt() >= cutOff) {
              return false;
            }
            if (end != null && Times.micros(end) < cutOff) {
              ids.add(id);
            }
            return ids.size() < IDS_MAX;
          });
    }
    return ids;
  }

  private static List<Integer> nodes(View view, long cutOff) {
    long oldestRule =
        view.rules().rules().stream()
            .mapToLong(StoredRules.Installed::installedAt)
            .min()
            .orElse(Long.MAX_VALUE);
    // After an outage, checking may go back behind checkedThrough, and must find the nodes of then.
    long before =
        cutOff == Long.MIN_VALUE
            ? cutOff
            : cutOff - (view.rosterTime() - view.overallCheckedThrough());
    Stream<NodeState> tooOld =
        view.roster().stream()
            .filter(node -> node.since() < before)
            .filter(
                node ->
                    node.status() == NodeState.Status.EXITED
                        || (node.status() == NodeState.Status.GONE && node.since() < oldestRule));
    return Stream.concat(tooOld, tooMany(view.roster(), view.overallCheckedThrough()))
        .map(NodeState::id)
        .distinct()
        .limit(IDS_MAX)
        .toList();
  }

  /** Every slice goes through the roster, so deploys must not make it grow for ever. */
  static Stream<NodeState> tooMany(List<NodeState> roster, long checkedThrough) {
    // A silent node's return starts a late pass, which must find every later death.
    long firstSilence =
        roster.stream()
            .filter(node -> node.status() == NodeState.Status.SILENT)
            .mapToLong(NodeState::since)
            .min()
            .orElse(Long.MAX_VALUE);
    return roster.stream()
        .filter(
            node ->
                node.status() == NodeState.Status.EXITED
                    || (node.status() == NodeState.Status.GONE && node.since() < firstSilence))
        .sorted(Comparator.comparingLong(NodeState::since).reversed())
        .skip(ENDED_NODES_KEPT)
        .filter(node -> node.since() < checkedThrough - ENDED_NODES_KEPT_MICROS);
  }
}
