package io.causeline.ledger;

import io.causeline.report.RuleCounts;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What has ever been counted under a rule's name. No number falls, since Prometheus would take that
 * for a reset: neither an edit of the rule nor late checking takes anything away.
 *
 * @param plainReports the reports that have alerted and assume nothing, deleted ones included
 * @param modestReports those that assume so little that they still page
 * @param assumingReports the others that have alerted
 * @param quietReports those that alerted nobody when they were stored
 * @param reportedAt when the latest was stored, in microseconds of cluster time
 * @param undone the verdicts in {@code counts} that a takeover has yet to reach again
 * @param rises null until one of those counts rises in an entry of format 8
 */
public record Meter(
    RuleCounts counts,
    long plainReports,
    long modestReports,
    long assumingReports,
    long quietReports,
    long reportedAt,
    @Nullable Undone undone,
    @Nullable Rises rises) {
  public static final Meter NONE = new Meter(RuleCounts.NONE, 0, 0, 0, 0, 0, null, null);

  public record Undone(long held, long violated) {}

  /** When each count that alerts last rose, in microseconds of cluster time, or 0 if unknown. */
  public record Rises(long plainReports, long modestReports, long assumingReports, long suspects) {
    private static final Rises UNKNOWN = new Rises(0, 0, 0, 0);
  }

  public Rises latestRises() {
    return Objects.requireNonNullElse(rises, Rises.UNKNOWN);
  }

  /** Notes the time for the counts that are higher than before. */
  public Meter dated(Meter before, long now) {
    Rises old = latestRises();
    var next =
        new Rises(
            plainReports > before.plainReports ? now : old.plainReports,
            modestReports > before.modestReports ? now : old.modestReports,
            assumingReports > before.assumingReports ? now : old.assumingReports,
            counts.suspected() > before.counts.suspected() ? now : old.suspects);
    return next.equals(old)
        ? this
        : new Meter(
            counts,
            plainReports,
            modestReports,
            assumingReports,
            quietReports,
            reportedAt,
            undone,
            next);
  }

  /** As {@link #plus}, but a late check that a takeover repeats adds nothing. */
  public Meter plusWhatIsNew(RuleCounts change) {
    long held = change.held() - (undone == null ? 0 : undone.held);
    long violated = change.violated() - (undone == null ? 0 : undone.violated);
    long unchecked =
        change.unchecked() + Math.min(0, change.held()) + Math.min(0, change.violated());
    var fresh =
        new RuleCounts(
            change.triggers(),
            held,
            violated,
            unchecked,
            List.of(),
            List.of(),
            change.assumed(),
            change.suspected());
    Undone left =
        held < 0 || violated < 0 ? new Undone(Math.max(0, -held), Math.max(0, -violated)) : null;
    return new Meter(
        plus(fresh).counts,
        plainReports,
        modestReports,
        assumingReports,
        quietReports,
        reportedAt,
        left,
        rises);
  }

  public Meter plus(RuleCounts change) {
    var gains =
        new RuleCounts(
            Math.max(0, change.triggers()),
            Math.max(0, change.held()),
            Math.max(0, change.violated()),
            Math.max(0, change.unchecked()),
            List.of(),
            List.of(),
            Math.max(0, change.assumed()),
            Math.max(0, change.suspected()));
    return new Meter(
        counts.plus(gains),
        plainReports,
        modestReports,
        assumingReports,
        quietReports,
        reportedAt,
        undone,
        rises);
  }

  public Meter plusReport(boolean assumes, boolean assumesLittle, long now) {
    return new Meter(
        counts,
        plainReports + (assumes || assumesLittle ? 0 : 1),
        modestReports + (assumesLittle ? 1 : 0),
        assumingReports + (assumes ? 1 : 0),
        quietReports,
        now,
        undone,
        rises);
  }

  public Meter plusQuietReport(long now) {
    return new Meter(
        counts, plainReports, modestReports, assumingReports, quietReports + 1, now, undone, rises);
  }
}
