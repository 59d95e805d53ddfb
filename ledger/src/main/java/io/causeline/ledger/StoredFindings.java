package io.causeline.ledger;

import io.causeline.report.Gap;
import io.causeline.report.Judged;
import io.causeline.report.Report;
import io.causeline.report.coverage.LeftTriggers;
import io.causeline.wire.Sighting;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The acknowledged reports and gaps. Each call blocks until this monitor has everything that any
 * monitor has shown, and throws {@link UnavailableException} rather than give an older answer.
 */
public interface StoredFindings {
  /** Waits once until this monitor is current, and gives an archive that does not wait again. */
  default StoredFindings proven() {
    return proven(() -> {});
  }

  /** The same, but it runs something ten times a second while it waits, which may throw. */
  default StoredFindings proven(Runnable meanwhile) {
    return this;
  }

  Optional<Report> report(String id);

  /**
   * Wherever a gap is given, it has all its suspects but only about a megabyte of their chains. The
   * other suspects have no events and no links.
   */
  Optional<Gap> gap(String id);

  /** One of the gaps that show this suspect, whose own chain it holds. */
  Optional<Gap> gapOf(String suspect);

  /** One suspect with its chain. */
  Optional<Report> suspect(String id);

  /**
   * Reports whose latest change comes after {@code sequence}, oldest change first. Start from 0. A
   * report that grows moves to the end. Reports and gaps share one sequence, which is the same on
   * every monitor. A page of large items is short, so only an empty one marks the end.
   */
  List<Change<Report>> reportsAfter(long sequence, int limit);

  /** The same for gaps, which change when they widen, close, or gain or lose a suspect. */
  List<Change<Gap>> gapsAfter(long sequence, int limit);

  /** A gap with no suspects, and with an empty list in place of any keys. */
  record BriefGap(Gap gap, int suspects) {}

  /** As {@link #gapsAfter}, but it reads no keys and no suspects, which can run to millions. */
  List<Change<BriefGap>> briefGapsAfter(long sequence, int limit);

  /**
   * Both, merged by sequence with none skipped. Each value is a {@link Report} or a {@link Gap}.
   */
  default List<Change<Record>> changesAfter(long sequence, int limit) {
    return jsonAfter(sequence, limit).stream()
        .map(change -> new Change<>(change.sequence(), change.value().parsed()))
        .toList();
  }

  /** The same as JSON. Parsing a report costs several times as much as passing it on. */
  default List<Change<Written>> jsonAfter(long sequence, int limit) {
    return jsonAfter(sequence, limit, Written.REPORTS_AND_GAPS);
  }

  /** The same for some kinds. {@code SUSPECT} brings {@code CLEARED} along. */
  List<Change<Written>> jsonAfter(long sequence, int limit, Set<Written.Kind> kinds);

  /** Reports that fit, by {@code settledAt}. {@code page} is an earlier result's next. */
  default Page search(ReportSearch search, @Nullable String page, int limit) {
    JsonPage found = searchJson(search, page, limit);
    return new Page(
        found.reports().stream()
            .map(json -> Codec.read(json.getBytes(StandardCharsets.UTF_8), Report.class))
            .toList(),
        found.next());
  }

  /** The same as JSON, for a reader that only passes it on. */
  JsonPage searchJson(ReportSearch search, @Nullable String page, int limit);

  /** The same for the suspects of all gaps. */
  Page suspects(ReportSearch search, @Nullable String page, int limit);

  /** Every group that has a report, largest first. */
  default List<Group> groups() {
    return groupsOf(ReportSearch.ALL);
  }

  /** The groups of the reports that fit, with only those counted. */
  List<Group> groupsOf(ReportSearch search);

  /** The whole group that a report is in. */
  Optional<Group> groupOf(String report);

  /** The templates of links, and the page's address, in the order of their names. */
  Map<String, String> links();

  /** The same as {@link #groupsOf} for suspects. */
  List<Group> suspectGroups(ReportSearch search);

  /** The kinds, messages and fields that agents have seen. */
  List<Sighting> catalog();

  /** As the partitions' coverage has them. */
  LeftTriggers leftTriggers();

  /** By partition, that of each one that has stated any. */
  Map<Integer, Judged> coverage();

  /** A set's latest versions, oldest first. Only the version {@code textOf} has its text. */
  List<SetVersion> versionsOf(String set, int textOf);

  /** The latest changes before the one with this number, latest first; with a set, only its own. */
  List<AuditEntry> audit(@Nullable String set, long before, int limit);

  /** Those whose ids follow this one, oldest first. Only an empty page marks the end. */
  List<GivenUpChange> givenUp(String after);

  /** The sets that have a history, by name. Those that were cleared are among them. */
  List<String> setsWithHistory();

  /** The changes that a consumer has refused, after this one and in order, each with its id. */
  List<Change<String>> refusedBy(String consumer, long after, int limit);

  /** A report or gap as it now stands, and the number of its latest change. */
  record Change<T>(long sequence, T value) {}

  /** A suspect among the changes. */
  record Suspect(Report report) {}

  /** A suspect that has proved to be no violation. */
  record Cleared(String id, String rule, String group, Instant settledAt) {}

  /** The end of a suspect that has become a quiet report. */
  record Confirmed(Cleared suspect) {}

  /** A change as JSON, on one line. */
  record Written(Kind kind, String json) {
    public static final Set<Kind> REPORTS_AND_GAPS = Set.of(Kind.REPORT, Kind.GAP);

    /** What has changed. */
    public enum Kind {
      REPORT,
      GAP,
      SUSPECT,
      CLEARED,
      CONFIRMED;

      /** As the API spells it. */
      public String word() {
        return name().toLowerCase(Locale.ROOT);
      }
    }

    public Record parsed() {
      byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
      return switch (kind) {
        case REPORT -> Codec.read(bytes, Report.class);
        case GAP -> Codec.read(bytes, Gap.class);
        case SUSPECT -> new Suspect(Codec.read(bytes, Report.class));
        case CLEARED -> Codec.read(bytes, Cleared.class);
        case CONFIRMED -> Codec.read(bytes, Confirmed.class);
      };
    }
  }

  /** {@code next} is null on the last page. */
  record Page(List<Report> reports, @Nullable String next) {}

  /** The same, with each report as JSON on one line. */
  record JsonPage(List<String> reports, @Nullable String next) {}

  /**
   * Reports that look like one bug.
   *
   * @param shape the last hops of the trigger's causes, such as "Dock receives RequestRelease"
   * @param matches how the matches stand to the trigger, such as "Bank sends Ack, after it"
   * @param first the earliest {@code settledAt}
   * @param example the id of the latest report
   * @param mark null unless it is muted or resolved
   * @param everyMs the mean time between its latest reports, unless it has only one, or a search
   *     has picked some
   * @param versions null unless some node of its reports has a version
   */
  record Group(
      String id,
      String rule,
      int clause,
      List<String> shape,
      List<String> matches,
      long count,
      Instant first,
      Instant last,
      String example,
      @Nullable GroupMark mark,
      @Nullable Long everyMs,
      @Nullable Versions versions) {}
}
