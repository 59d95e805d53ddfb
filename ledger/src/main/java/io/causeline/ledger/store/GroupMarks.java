package io.causeline.ledger.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.ChainShape;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.layout.Layout.StoredGroup;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.ledger.migration.OldShapes;
import io.causeline.report.InstalledClause;
import io.causeline.report.Times;
import io.causeline.report.Triage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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
   * @param candidates for a mark on old reports, which name no fingerprint: those that their clause
   *     may have. Null for other marks, and until it is known
   */
  record Marked(
      String id,
      StoredGroup group,
      long since,
      long mutedUntil,
      String note,
      long returns,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> candidates) {
    /** A mark of an earlier release also holds for the groups that its bug has come to have. */
    private boolean isAbout(StoredGroup other) {
      return admitsClauseOf(other) && ChainShape.isSameBug(OldShapes.restated(group, other), other);
    }

    private boolean isOwnOf(StoredGroup other) {
      return admitsClauseOf(other) && ChainShape.isSameBug(group, other);
    }

    private boolean admitsClauseOf(StoredGroup other) {
      return candidates == null
          || other.fingerprint() == null
          || candidates.contains(other.fingerprint());
    }

    private Marked among(@Nullable List<String> clauses) {
      return new Marked(id, group, since, mutedUntil, note, returns, clauses);
    }

    /** A wording lacks the rule's trigger, so a later clause can be worded as an earlier one. */
    private Marked withCandidates(StoredRules rules, Head head, Database.Writing writing) {
      if (group.fingerprint() != null || candidates != null) {
        return this;
      }
      long settledAt =
          latestReport(writing).map(it -> Times.micros(Layout.timeAt(it))).orElse(since);
      if (RuleClauses.areUnnamed(settledAt, group.rule(), rules)) {
        return this;
      }
      return among(
          OldEntries.keepsMarksToTheirBugs(head.entryFormat)
              ? ClauseAges.of(rules, head.entryFormat, writing)
                  .asOldAs(settledAt, group.rule(), group.wording() != null)
              : RuleClauses.asOldAs(settledAt, group.rule(), rules));
    }

    private Stream<Marked> without(List<String> clauses) {
      if (group.fingerprint() != null && clauses.contains(group.fingerprint())) {
        return Stream.empty();
      }
      return Stream.of(
          candidates == null
              ? this
              : among(candidates.stream().filter(it -> !clauses.contains(it)).toList()));
    }

    private Optional<String> latestReport(Database.Writing writing) {
      return writing.lastKeyUnder(Layout.byGroup(id), Layout.sortable(since));
    }

    /**
     * The id under which it was made may stand for another clause by now. A mute must not linger
     * unseen, but that a bug was resolved is forgotten only if the wish can mean nothing else.
     */
    private boolean isEndedBy(Command.MarkGroup wish, boolean endsOwnMark) {
      return id.equals(wish.group())
          && (mutedUntil != 0
              ? wish.state() != GroupMark.State.MUTED
              : wish.state() == null && !endsOwnMark);
    }

    private Marked with(StoredGroup newGroup, long newReturns) {
      return new Marked(id, newGroup, since, mutedUntil, note, newReturns, candidates);
    }

    private Stream<Marked> tiedTo(List<InstalledClause> clauses, boolean anyAge) {
      return group.fingerprint() != null || group.wording() != null
          ? Stream.of(this)
          : clauses.stream()
              .skip(group.clause() - 1L)
              .limit(1)
              .filter(
                  clause ->
                      anyAge || candidates == null || candidates.contains(clause.fingerprint()))
              .map(clause -> with(group.ofClause(clause.fingerprint(), 0), returns));
    }

    /** A mark is about the clause of its group's latest report at the time. */
    private Marked worded(Database.Writing writing) {
      return group.wording() != null
          ? this
          : latestReport(writing)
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

  /** The same for a command, with what marks on old reports lack, which it also stores. */
  static GroupMarks of(String rule, StoredRules rules, Head head, Database.Writing writing) {
    List<Marked> stored = of(rule, writing).all;
    List<Marked> all = stored.stream().map(it -> completed(it, rules, head, writing)).toList();
    if (OldEntries.endsStaleMarks(head.entryFormat) && !all.equals(stored)) {
      store(rule, all, writing);
    }
    return new GroupMarks(all);
  }

  private static Marked completed(
      Marked mark, StoredRules rules, Head head, Database.Writing writing) {
    Marked worded =
        OldEntries.keepsAlertsThroughEdits(head.entryFormat) ? mark.worded(writing) : mark;
    return OldEntries.endsStaleMarks(head.entryFormat)
        ? worded.withCandidates(rules, head, writing)
        : worded;
  }

  /** A report's group, with all that these marks need in order to tell its clause. */
  StoredGroup described(StoredGroup group, PackedReport report) {
    return all.stream()
            .anyMatch(
                mark -> mark.group.fingerprint() == null || mark.group.madeIn() < group.madeIn())
        ? group.wordedAs(report.unpack())
        : group;
  }

  static void mark(Command.MarkGroup wish, StoredRules rules, Head head, Database.Writing writing) {
    long now = head.time;
    long until = wish.seconds() == 0 ? Long.MAX_VALUE : now + wish.seconds() * 1_000_000;
    boolean muted = wish.state() == GroupMark.State.MUTED;
    boolean exact = OldEntries.keepsMarksToTheirBugs(head.entryFormat);
    StoredGroup group = find(wish.group(), /* latest= */ exact, writing);
    var bare = new Marked(wish.group(), group, now, muted ? until : 0, wish.note(), 0, null);
    Marked next = completed(bare, rules, head, writing);
    List<Marked> all = new ArrayList<>(of(group.rule(), rules, head, writing).all);
    boolean endsOwnMark =
        all.removeIf(
                old -> wish.state() == null ? old.isAbout(next.group) : old.isOwnOf(next.group))
            && exact;
    all.removeIf(old -> old.hasEnded(now));
    if (OldEntries.endsStaleMarks(head.entryFormat)) {
      all.removeIf(old -> old.isEndedBy(wish, endsOwnMark));
    }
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
   * takes the fingerprint of the clause that has this number, and ends if none as old has.
   */
  static void tieToClauses(RuleBook before, Head head, Database.Writing writing) {
    boolean anyAge = !OldEntries.keepsMarksToTheirBugs(head.entryFormat);
    for (String rule : writing.keysUnder(Layout.MARKS)) {
      List<InstalledClause> clauses = before.find(rule).map(Installed::clauses).orElse(List.of());
      List<Marked> marks = of(rule, writing).all;
      List<Marked> tied =
          marks.stream()
              .map(
                  mark ->
                      anyAge
                          ? mark.worded(writing)
                          : completed(mark, before.current(), head, writing))
              .flatMap(mark -> mark.tiedTo(clauses, anyAge))
              .toList();
      if (!tied.equals(marks)) {
        store(rule, tied, writing);
      }
    }
  }

  /**
   * Call it at each change of the rules. A mark outlasts its clause, whose last reports may be on
   * their way, but ends if an edit brings that clause back to the same set. A rule that moves, as
   * when its set is renamed, keeps its marks.
   */
  static void follow(StoredRules before, StoredRules after, Head head, Database.Writing writing) {
    if (!OldEntries.endsStaleMarks(head.entryFormat)) {
      return;
    }
    boolean exact = OldEntries.keepsMarksToTheirBugs(head.entryFormat);
    if (exact) {
      ClauseAges.keep(before, head.entryFormat, writing);
    }
    for (String rule : writing.keysUnder(Layout.MARKS)) {
      boolean moves = exact && !before.tagsOf(rule).set().equals(after.tagsOf(rule).set());
      List<String> added = moves ? List.of() : RuleClauses.added(rule, before, after);
      List<Marked> marks = of(rule, before, head, writing).all;
      List<Marked> left = marks.stream().flatMap(mark -> mark.without(added)).toList();
      if (!left.equals(marks)) {
        store(rule, left, writing);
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

  static String ruleOf(String group, Database.Writing writing) {
    return find(group, /* latest= */ true, writing).rule();
  }

  private static StoredGroup find(String id, boolean latest, Database.Writing writing) {
    StoredGroup withReports = writing.get(Layout.GROUPS + id, StoredGroup.class);
    return withReports != null
        ? withReports
        : writing.keysUnder(Layout.MARKS).stream()
            .flatMap(rule -> of(rule, writing).withId(id, latest).stream())
            .findFirst()
            .orElseThrow(() -> new RefusedException("no group of reports has the id " + id))
            .group;
  }

  private Optional<Marked> withId(String id, boolean latest) {
    return all.stream()
        .filter(marked -> marked.id.equals(id))
        .reduce((one, next) -> latest ? next : one);
  }

  private Optional<Marked> about(StoredGroup group) {
    return all.stream()
        .filter(marked -> marked.isOwnOf(group))
        .findAny()
        .or(() -> all.stream().filter(marked -> marked.isAbout(group)).findFirst());
  }

  /** What a group's own mark makes of one of its reports. */
  @Nullable Triage triage(StoredGroup group, long settledAt, long now) {
    return about(group).map(marked -> marked.triage(settledAt, now)).orElse(null);
  }

  /** Whether a report has such a triage in this group, or in one that a late match leads to. */
  boolean mayBecome(Predicate<@Nullable Triage> such, StoredGroup group, long settledAt, long now) {
    return all.stream()
        .anyMatch(
            marked ->
                such.test(marked.triage(settledAt, now))
                    && marked.admitsClauseOf(group)
                    && ChainShape.mayGrow(group, OldShapes.restated(marked.group, group)));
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
