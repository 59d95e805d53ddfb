package io.causeline.ledger.store;

import io.causeline.ledger.GroupMark;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.ledger.store.Layout.StoredGroup;
import io.causeline.report.InstalledClause;
import io.causeline.report.Times;
import io.causeline.report.Triage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The muted and resolved groups of one rule. They are stored together, so that a flood of reports
 * reads them once for each command. A mark outlasts the deletion of its group's reports. It holds
 * for its own clause, whatever number an edit gives that.
 */
record GroupMarks(List<Marked> all) {
  private static final GroupMarks NONE = new GroupMarks(List.of());
  private static final int MOST = 200;

  /**
   * One group. Times are microseconds of cluster time.
   *
   * @param mutedUntil 0 if it is resolved, and {@link Long#MAX_VALUE} for a mute with no end
   * @param returns the reports that were settled after it was resolved
   */
  record Marked(
      String id, StoredGroup group, long since, long mutedUntil, String note, long returns) {
    private boolean isAbout(StoredGroup other) {
      return ChainShape.isSameBug(group, other);
    }

    private Marked with(StoredGroup newGroup, long newReturns) {
      return new Marked(id, newGroup, since, mutedUntil, note, newReturns);
    }

    private Stream<Marked> tiedTo(List<InstalledClause> clauses) {
      return group.fingerprint() != null || group.wording() != null
          ? Stream.of(this)
          : clauses.stream()
              .skip(group.clause() - 1L)
              .limit(1)
              .map(clause -> with(group.ofClause(clause.fingerprint(), 0), returns));
    }

    /** A mark is about the clause of its group's latest report at the time. */
    private Marked worded(Database.Writing writing) {
      return group.wording() != null
          ? this
          : writing
              .lastKeyUnder(Layout.byGroup(id), Layout.sortable(since))
              .map(it -> writing.get(Layout.report(Layout.idAt(it)), Layout.StoredReport.class))
              .map(latest -> with(group.wordedAs(latest.whole()), returns))
              .orElse(this);
    }

    private boolean hasEnded(long now) {
      return mutedUntil != 0 && mutedUntil <= now;
    }

    private @Nullable Triage triage(long settledAt, long now) {
      if (mutedUntil == 0) {
        return settledAt <= since ? Triage.RESOLVED : Triage.REGRESSED;
      }
      return hasEnded(now) ? null : Triage.MUTED;
    }
  }

  static GroupMarks of(String rule, Database.Source stored) {
    return Objects.requireNonNullElse(stored.get(Layout.MARKS + rule, GroupMarks.class), NONE);
  }

  /** The same for a command, with the wording that marks on old reports lack. */
  static GroupMarks of(String rule, Head head, Database.Writing writing) {
    return of(rule, writing).worded(head, writing);
  }

  private GroupMarks worded(Head head, Database.Writing writing) {
    return OldEntries.keepsAlertsThroughEdits(head.entryFormat)
        ? new GroupMarks(all.stream().map(mark -> mark.worded(writing)).toList())
        : this;
  }

  /** A report's group, with all that these marks need in order to tell its clause. */
  StoredGroup described(StoredGroup group, PackedReport report) {
    return all.stream().anyMatch(mark -> mark.group.fingerprint() == null)
        ? group.wordedAs(report.unpack())
        : group;
  }

  static void mark(Command.MarkGroup wish, Head head, Database.Writing writing) {
    long now = head.time;
    long until = wish.seconds() == 0 ? Long.MAX_VALUE : now + wish.seconds() * 1_000_000;
    boolean muted = wish.state() == GroupMark.State.MUTED;
    StoredGroup group = find(wish.group(), writing);
    var bare = new Marked(wish.group(), group, now, muted ? until : 0, wish.note(), 0);
    Marked next = new GroupMarks(List.of(bare)).worded(head, writing).all.get(0);
    List<Marked> all = new ArrayList<>(of(group.rule(), head, writing).all);
    all.removeIf(old -> old.isAbout(next.group) || old.hasEnded(now));
    if (wish.state() != null) {
      if (all.size() == MOST) {
        throw new RefusedException(
            "a rule has at most %d muted and resolved groups; reopen one, such as %s"
                .formatted(MOST, all.get(0).id));
      }
      all.add(next);
    }
    store(group.rule(), all, writing);
  }

  /**
   * A mark on old reports that are deleted knows only its clause's number. So before an edit, it
   * takes the fingerprint of the clause that has this number, and ends if none has.
   */
  static void tieToClauses(RuleBook before, Database.Writing writing) {
    for (String rule : writing.keysUnder(Layout.MARKS)) {
      List<InstalledClause> clauses = before.find(rule).map(Installed::clauses).orElse(List.of());
      List<Marked> marks = of(rule, writing).all;
      List<Marked> tied =
          marks.stream().flatMap(mark -> mark.worded(writing).tiedTo(clauses)).toList();
      if (!tied.equals(marks)) {
        store(rule, tied, writing);
      }
    }
  }

  private static void store(String rule, List<Marked> marks, Database.Writing writing) {
    if (marks.isEmpty()) {
      writing.delete(Layout.MARKS + rule);
    } else {
      writing.put(Layout.MARKS + rule, new GroupMarks(marks));
    }
  }

  private static StoredGroup find(String id, Database.Writing writing) {
    StoredGroup withReports = writing.get(Layout.GROUPS + id, StoredGroup.class);
    return withReports != null
        ? withReports
        : writing.keysUnder(Layout.MARKS).stream()
            .flatMap(rule -> of(rule, writing).withId(id).stream())
            .findFirst()
            .orElseThrow(() -> new RefusedException("no group of reports has the id " + id))
            .group;
  }

  private Optional<Marked> withId(String id) {
    return all.stream().filter(marked -> marked.id.equals(id)).findAny();
  }

  private Optional<Marked> about(StoredGroup group) {
    return all.stream().filter(marked -> marked.isAbout(group)).findAny();
  }

  /** What a group's own mark makes of one of its reports. */
  @Nullable Triage triage(StoredGroup group, long settledAt, long now) {
    return about(group).map(marked -> marked.triage(settledAt, now)).orElse(null);
  }

  /** Whether a late match could move a report of this group to one in which it is quiet. */
  boolean mayQuieten(StoredGroup group, long settledAt, long now) {
    return all.stream()
        .anyMatch(
            marked ->
                Triage.isQuiet(marked.triage(settledAt, now))
                    && ChainShape.mayGrow(group, marked.group));
  }

  GroupMarks plusReturns(StoredGroup group, int reports) {
    return new GroupMarks(
        all.stream()
            .map(it -> it.isAbout(group) ? it.with(it.group, it.returns + reports) : it)
            .toList());
  }

  /** Null for a group that has no mark, or whose mute has ended. */
  @Nullable GroupMark shown(StoredGroup group, LongSupplier now) {
    Marked it = about(group).orElse(null);
    if (it == null || it.hasEnded(now.getAsLong())) {
      return null;
    }
    var resolved = it.returns > 0 ? GroupMark.State.REGRESSED : GroupMark.State.RESOLVED;
    boolean ends = it.mutedUntil != 0 && it.mutedUntil != Long.MAX_VALUE;
    return new GroupMark(
        it.mutedUntil == 0 ? resolved : GroupMark.State.MUTED,
        Times.instant(it.since),
        ends ? Times.instant(it.mutedUntil) : null,
        it.note);
  }
}
