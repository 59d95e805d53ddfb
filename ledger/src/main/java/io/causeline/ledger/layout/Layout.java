package io.causeline.ledger.layout;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.disk.Database;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.Triage;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The database's keys and the values under them. All of it is part of the stored format. */
public final class Layout {
  public static final String HEAD = "head";
  public static final String RULES = "rules";
  public static final String WEBHOOKS = "webhooks";
  public static final String LINKS = "links";
  public static final String RECENT_CHANGES = "recent-changes";
  public static final String DELETION_ROUNDS = "deletion-rounds";
  public static final String AUDIT = "audit/";

  /** By id, each {@link KeptChange} that waits for a person. */
  public static final String GIVEN_UP = "given-up/";

  public static final String NODES = "node/";
  public static final String PEERS = "peer/";

  /** By sequence number, the id of the report that last changed then. */
  public static final String REPORT_CHANGES = "change/report/";

  public static final String GAP_CHANGES = "change/gap/";

  /** By the sequence number of its end, each gap that was withdrawn. */
  public static final String WITHDRAWN_GAPS = "change/withdrawn/";

  public static final String SUSPECT_CHANGES = "change/suspect/";
  public static final String CONFIRMATIONS = "change/confirmed/";
  public static final String GROUPS = "group/";

  /** By id, the {@link UnendedGaps}. */
  static final String UNENDED = "unended/";

  static final String UNENDED_IS_WHOLE = "unended-is-whole";
  public static final String SET_VERSIONS = "set-versions/";

  /** By rule, its {@code GroupMarks}. */
  public static final String MARKS = "marks/";

  static final String WAITING = "waiting";
  public static final String CLAUSE_AGES = "clause-ages";
  public static final String CATALOG = "catalog/";

  /** By partition, what it has counted, as {@link StoredTotals}. */
  static final String TOTALS = "counted/";

  /** The same in formats 3 to 5. */
  static final String JSON_TOTALS = "totals/";

  /** By partition, what it has judged. */
  public static final String COVERAGE = "coverage/";

  /** The index that holds every report. */
  public static final String BY_TIME = "by/time/";

  /** Goes before the length and id of each group, as in {@link #byGroup}. */
  static final String BY_GROUP = "by/group/";

  /** Goes before each index's key, for the same index of suspects. */
  public static final String OF_SUSPECTS = "suspects/";

  private static final int CAUSES_KEPT = 48;

  private static final long INDEX_KEY_BYTES = 45;

  /**
   * Holds {@code report} in format 1, and otherwise {@code packed}.
   *
   * @param acknowledgedAt of a packed report, in microseconds of cluster time
   */
  public record StoredReport(
      long sequence,
      String group,
      @Nullable Report report,
      @Nullable PackedReport packed,
      long acknowledgedAt,
      @Nullable Triage triage,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long wallClocksAheadMs) {
    /** As readers get it. */
    public Report shown() {
      return triage == null && wallClocksAheadMs == 0
          ? whole()
          : Codec.read(json().getBytes(StandardCharsets.UTF_8), Report.class);
    }

    /** Without its triage, and the wall clocks' distance. */
    public Report whole() {
      return packed == null
          ? requireNonNull(report)
          : packed.unpack().acknowledged(Times.instant(acknowledgedAt));
    }

    public PackedReport asPacked() {
      return packed == null ? PackedReport.of(whole()) : packed;
    }

    /** The JSON of {@link #shown}. */
    public String json() {
      return packed == null
          ? Codec.text(whole())
          : packed.json(Times.instant(acknowledgedAt), triage, wallClocksAheadMs);
    }

    public long settledMicros() {
      return packed == null ? Times.micros(whole().settledAt()) : packed.settledAt();
    }

    public long acknowledgedMicros() {
      return report == null
          ? acknowledgedAt
          : Times.micros(requireNonNull(report.acknowledgedAt()));
    }

    /** An estimate, with its index keys. The compressed JSON is stored in Base64. */
    public long diskBytes() {
      return packed == null
          ? OldHead.UNPACKED_REPORT_BYTES
          : packed.deflated().length * 4L / 3
              + INDEX_KEY_BYTES * (7L + packed.keys().size() + packed.actors().size());
    }
  }

  /**
   * Suspects and keys are stored apart, so that adding some does not rewrite the others.
   *
   * @param keyLists the digests of the lists of keys that were stated, in order; they may overlap
   * @param changedAt the ledger's time at its latest change; 0 before format 3
   * @param proved false before format 7, whose {@code checkedLate} could speak for unchecked time
   * @param statement as in {@code GapList.Item}, and so is {@code lookedAgain}
   */
  public record StoredGap(
      long sequence,
      Gap gap,
      List<String> keyLists,
      long changedAt,
      boolean proved,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long statement,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lookedAgain) {
    /** The gap, without a {@code checkedLate} that may be false. */
    public Gap trusted() {
      return proved ? gap : gap.withCheckedLate(Map.of());
    }
  }

  /** {@code reason} is the digest under which it may be the {@link LatestIncident}. */
  public record StoredIncident(long parts, String reason) {}

  /** The incident that a gap with some reason last joined, and when. */
  public record LatestIncident(String id, long at) {}

  /** A suspect's place in the {@code SuspectFeed}. */
  public record SuspectChange(long sequence, StoredFindings.@Nullable Cleared cleared) {}

  public record KeyList(List<Map<String, Object>> keys) {}

  /**
   * The reports of one shape.
   *
   * @param matches null in a group that an early release stored
   * @param fingerprint that of the clause of its latest report, if that has one. Earlier reports
   *     may be of another clause that had the same number
   * @param fingerprintAt when that report was settled, or 0
   * @param wording the clause's text with no white space. It stands in for a fingerprint in marks
   * @param madeIn the format under which its first report came; 0 before format 14
   * @param causes as its shape, but further back, for the report that gave the wording. Marks of an
   *     earlier format are compared with these
   */
  public record StoredGroup(
      String rule,
      int clause,
      List<String> shape,
      @Nullable List<String> matches,
      long count,
      @Nullable String fingerprint,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long fingerprintAt,
      @Nullable String wording,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int madeIn,
      @Nullable List<String> causes) {
    public static StoredGroup emptyLike(Report example) {
      return new StoredGroup(
          example.rule(),
          example.clause(),
          ChainShape.of(example),
          ChainShape.ofMatches(example),
          0,
          null,
          0,
          null,
          0,
          null);
    }

    public StoredGroup madeIn(int format) {
      return new StoredGroup(
          rule, clause, shape, matches, count, fingerprint, fingerprintAt, wording, format, causes);
    }

    public StoredGroup shapedAs(List<String> itsShape, List<String> itsMatches) {
      return new StoredGroup(
          rule,
          clause,
          itsShape,
          itsMatches,
          count,
          fingerprint,
          fingerprintAt,
          wording,
          madeIn,
          causes);
    }

    public StoredGroup plus(long reports) {
      return new StoredGroup(
          rule,
          clause,
          shape,
          matches,
          count + reports,
          fingerprint,
          fingerprintAt,
          wording,
          madeIn,
          causes);
    }

    public StoredGroup ofClause(@Nullable String print, long at) {
      return new StoredGroup(
          rule,
          clause,
          shape,
          matches,
          count,
          print,
          print == null ? 0 : at,
          wording,
          madeIn,
          causes);
    }

    public StoredGroup wordedAs(Report report) {
      String text = report.clauseText().replaceAll("\\s", "");
      List<String> further = madeIn == 0 ? null : ChainShape.causesOf(report, CAUSES_KEPT);
      return new StoredGroup(
          rule, clause, shape, matches, count, fingerprint, fingerprintAt, text, madeIn, further);
    }
  }

  private Layout() {}

  /** A set's {@link SetVersion}s, without their texts. */
  /** By id, the open gaps of one incident. */
  public static String openPartsOf(String incident) {
    return "open-parts/" + Codec.digest(Codec.write(incident)) + "/";
  }

  public static String setVersions(String set) {
    return SET_VERSIONS + set;
  }

  /** Followed by the number of each change that this consumer has refused, and has yet to take. */
  public static String refusedBy(String consumer) {
    return prefix("refused/", consumer);
  }

  /** Followed by the number of each of a set's entries in the record of changes. */
  public static String auditOf(String set) {
    return prefix("audit-of/", set);
  }

  public static String auditedOnce(List<String> what) {
    return "audited/" + Codec.digest(Codec.write(what));
  }

  /** What it takes to repeat the change that has this number in the record. */
  public static String repeatOf(long entry) {
    return "repeat/" + sortable(entry);
  }

  /** Marks a given-up change that needs no further decision. */
  public static String settled(String id) {
    return "settled/" + id;
  }

  /** Marks a certificate as revoked, even once it has expired. */
  public static String revoked(String serial) {
    return "revoked/" + serial;
  }

  /** The origin of the last deleted node that ran in this container. */
  public static String forgottenIn(String container) {
    return "forgotten-in/" + container;
  }

  public static String appliesOf(String set) {
    return "set-applies/" + set;
  }

  public static String setText(String set, int version) {
    return prefix("set-text/", set) + version;
  }

  public static String report(String id) {
    return "report/" + id;
  }

  /** One of the {@link WaitingReports}. */
  static String waiting(long number) {
    return "waiting/" + sortable(number);
  }

  /** One of the {@code DeletedReturns}. */
  public static String deletedReturn(String id) {
    return "maybe-returned/" + id;
  }

  public static String gap(String id) {
    return "gap/" + id;
  }

  public static String incident(String id) {
    return "incident/" + id;
  }

  public static String latestIncident(String reasonDigest) {
    return "reason/" + reasonDigest;
  }

  /** A suspect as a {@link PackedReport}. */
  public static String suspect(String id) {
    return "suspicion/" + id;
  }

  /** Followed by each suspect's id. Only in format 1 is the suspect itself the value. */
  public static String suspectsOf(String gap) {
    return prefix("suspect/", gap);
  }

  public static String suspectChange(String id) {
    return "suspect-change/" + id;
  }

  /** Followed by the id of each suspect that the gap had until it was cleared. */
  public static String clearedIn(String gap) {
    return prefix("cleared-in/", gap);
  }

  public static String keysOf(String gap) {
    return prefix("keys/", gap);
  }

  /** The ids of the gaps that show this suspect. */
  public static String gapsOf(String suspect) {
    return "suspected/" + suspect;
  }

  /** Keeps a slower monitor from bringing back a suspect that was cleared. */
  public static String cleared(String suspect) {
    return "cleared/" + suspect;
  }

  /** Followed by the id of each of the {@code DeletedReports} of a round. */
  public static String deletedIn(long round) {
    return "deleted/" + round + "/";
  }

  /** One of the {@code ViolatedMarks}. */
  public static String violated(long code) {
    return "violated/" + sortable(code);
  }

  public static String violatedList(long number) {
    return "violated-list/" + sortable(number);
  }

  /** Begins the rows of a rule's {@link DeployCounts.Count}s. */
  static String deploysOf(String rule) {
    return prefix("deploys/", rule);
  }

  /** The versions on which a clause has held, as {@link DeployCounts} keeps them. */
  static String heldOf(String rule, String fingerprint) {
    return prefix("held/", rule) + fingerprint;
  }

  static String byRule(String rule) {
    return prefix("by/rule/", rule);
  }

  public static String byKey(String value) {
    return prefix("by/key/", value);
  }

  static String byActor(String actor) {
    return prefix("by/actor/", actor);
  }

  static String byTrace(String id) {
    return prefix("by/trace/", id);
  }

  public static String byGroup(String group) {
    return prefix(BY_GROUP, group);
  }

  /** Each index key of a report: an index's prefix, then its settling time and id. */
  public static List<String> indexKeys(StoredReport stored) {
    return indexKeys(stored.asPacked(), stored.group());
  }

  public static List<String> indexKeys(PackedReport report, String group) {
    List<String> keys = new ArrayList<>(broadKeys(report, group));
    keys.addAll(narrowKeys(report));
    return keys;
  }

  /**
   * Since format 12 a key, an actor or a trace has the report's group, so that none need be read to
   * count them.
   */
  public static void index(PackedReport report, Database.Writing writing) {
    broadKeys(report, report.group()).forEach(writing::mark);
    byte[] group = report.group().getBytes(StandardCharsets.UTF_8);
    narrowKeys(report).forEach(key -> writing.putBytes(key, group));
  }

  private static List<String> broadKeys(PackedReport report, String group) {
    String place = placeOf(report);
    return List.of(BY_TIME + place, byRule(report.rule()) + place, byGroup(group) + place);
  }

  private static List<String> narrowKeys(PackedReport report) {
    String place = placeOf(report);
    List<String> keys = new ArrayList<>();
    report.keys().forEach(value -> keys.add(byKey(value) + place));
    report.actors().forEach(actor -> keys.add(byActor(actor) + place));
    report.traces().forEach(trace -> keys.add(byTrace(trace) + place));
    return keys;
  }

  public static String placeOf(PackedReport report) {
    return sortable(report.settledAt()) + report.id();
  }

  /** Begins the rows of a report's {@code FurtherKeys}. */
  public static String furtherKeysOf(String id) {
    return prefix("further-keys/", id);
  }

  public static String idAt(String place) {
    return place.substring(16);
  }

  public static Instant timeAt(String place) {
    return Times.instant(number(place));
  }

  static String sortable(Instant time) {
    return sortable(Times.micros(time));
  }

  public static String sortable(long number) {
    return HexFormat.of().toHexDigits(number ^ Long.MIN_VALUE);
  }

  public static long number(String sortable) {
    return HexFormat.fromHexDigitsToLong(sortable, 0, 16) ^ Long.MIN_VALUE;
  }

  /** The length keeps one value from being the start of another, whatever its characters. */
  private static String prefix(String index, String value) {
    return index + value.length() + "/" + value + "/";
  }
}
