package io.causeline.ledger.store;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.ledger.AgentNotes;
import io.causeline.ledger.Deletions;
import io.causeline.ledger.Format;
import io.causeline.ledger.GivenUp;
import io.causeline.ledger.Lineage;
import io.causeline.ledger.Meter;
import io.causeline.ledger.Overdue;
import io.causeline.ledger.Retention;
import io.causeline.ledger.SkippedPositions;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.View;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.ForgottenNodes;
import io.causeline.report.OpenSince;
import io.causeline.report.Outage;
import io.causeline.report.RuleCounts;
import io.causeline.report.Totals;
import io.causeline.report.UnheardJvms;
import io.causeline.report.coverage.Reviews;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the state that is small enough to be written with every entry. Collections other than
 * {@code sessions} are immutable, so that views can share them.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Head implements Cloneable {
  /** 0 in a database of format 1, which names no release either. */
  int format;

  @Nullable String release;
  long clusterId;
  Lineage lineage = Lineage.FIRST;

  /** The time that a recovery lost ends only when the ledger next learns the time. */
  boolean losingTime;

  /** Until a monitor first takes agents. The time before that is no outage. */
  boolean founding;

  /** Whether the list of peers has taken in those that an earlier release knew. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean listsPeers;

  List<Outage> outages = List.of();

  UnheardJvms unheardJvms = UnheardJvms.NONE;

  AgentNotes agentNotes = AgentNotes.NONE;
  Position applied = Position.NONE;
  public long time;
  long sequence;
  SkippedPositions skipped = SkippedPositions.NONE;
  long reports;
  int sightings;
  long gaps;
  long openGaps;

  /** Of the open gaps, those beyond the first of their incident. */
  long furtherOpenParts;

  Set<String> openLosses = Set.of();
  public @Nullable OldOverloadGap overloadGap;
  Overdue overdue = Overdue.NONE;

  /** The earliest of {@link #checkedThrough} as it was before the latest entry. */
  long checkedBefore;

  /** While the overdue gap is open: what was settled after this time had its answer in time. */
  long lateThrough;

  /** It is at least this late, since a monitor has shown that gap. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long shownAt;

  int lastNode;
  ForgottenNodes forgottenNodes = ForgottenNodes.NONE;
  long rosterChangedAt;

  /** The number of the latest of the {@link RecentChanges}. */
  long lastChange;

  /** For each forced recovery, by its generation, the position that it went on from. */
  Map<Long, Position> forcedFrom = Map.of();

  /**
   * For each of those since format 11, the last change of the feed that it knew to be committed.
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  Map<Long, Long> forcedAfter = Map.of();

  /** The feed's end before this generation took in entries that may never have been committed. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long committedAtStart;

  GivenUp givenUp = GivenUp.NOTHING;
  long reportBytes;
  long deletedThrough;

  /** Null until the first deletion in format 4. */
  @Nullable Deletions deletions;

  Retention retention = Retention.EVERYTHING;
  boolean fleetOff;
  Set<String> nodesOff = Set.of();
  public List<Long> checkedThrough = List.of();
  OpenSince openSince = OpenSince.UNKNOWN;
  Reviews reviews = Reviews.NONE;

  /** The sums of the partitions' totals. Readers get them as {@link ViolatedMarks} raises them. */
  Map<String, RuleCounts> counts = Map.of();

  /** By partition, the totals that this process last stored, so that it need not read them back. */
  @JsonIgnore Map<Integer, Totals> storedTotals = Map.of();

  /** Null until the first entry of format 5. */
  @Nullable ViolatedMarks violated;

  /** The time of the oldest list of marks, if this process has read it. None goes before that. */
  @JsonIgnore long oldestMarksAt = Long.MIN_VALUE;

  /** The format of the entry that is being applied, for {@code OldEntries}. */
  @JsonIgnore int entryFormat = Format.CURRENT;

  Map<String, Meter> meters = Map.of();
  public Map<String, Long> cursors = Map.of();
  Map<String, View.Missed> missed = Map.of();

  /** By consumer, the changes that its cursor has passed, and that it still needs. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  Map<String, List<Long>> asideChanges = Map.of();

  /** As {@link UnorderedReaches} keeps them. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  Map<String, List<Long>> unorderedReaches = Map.of();

  /** How far most monitors' wall clocks are ahead of cluster time. It is only shown. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long wallClocksAheadMs;

  /** The page's address among the {@link StoredLinks}, for readers that cannot wait. */
  @Nullable String page;

  long auditEntries;

  /** When each revoked certificate expires, by its serial number. */
  Map<String, Long> revoked = Map.of();

  /** The fingerprints of the hash keys that have been replaced, perhaps since they had leaked. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  Set<Long> retiredKeyPrints = Set.of();

  Membership membership = Membership.NONE;
  List<String> workers = List.of();

  /** By monitor, since when its disk has been low. */
  Map<String, Long> lowSince = Map.of();

  /** The latest batch of each recent process, least recent first. */
  Map<Long, Receipt> sessions = new LinkedHashMap<>();

  /** What a batch's commands gave, by their place in it. Most give nothing. */
  public record Receipt(long number, Map<Integer, Outcome> outcomes) {}

  public record Outcome(long value, @Nullable String refusal) {}

  /** A copy to go back to. It shares {@code sessions}, which no command changes. */
  @Override
  public Head clone() {
    try {
      return (Head) super.clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  /** Notes that the report or gap of this time and this latest change has been deleted. */
  public void deleted(
      List<String> rules,
      long itsTime,
      boolean isLoss,
      long change,
      View.Missed one,
      Predicate<String> isOwedTo) {
    deletions =
        knownDeletions()
            .plus(rules, itsTime, isLoss || !OldEntries.tellsDeletedLosses(entryFormat));
    deletedThrough = Math.max(deletedThrough, itsTime);
    Map<String, View.Missed> now = new HashMap<>(missed);
    cursors.forEach(
        (consumer, read) -> {
          if (isUnread(change, consumer) && isOwedTo.test(consumer)) {
            now.merge(consumer, one, View.Missed::plus);
          }
        });
    missed = Map.copyOf(now);
  }

  boolean isUnread(long change, String consumer) {
    return cursors.getOrDefault(consumer, change) < change
        || asideChanges.getOrDefault(consumer, List.of()).contains(change);
  }

  public void advance(String cursor, long to) {
    Map<String, Long> now = new HashMap<>(cursors);
    now.merge(cursor, to, Math::max);
    cursors = Map.copyOf(now);
  }

  void noteAside(Command.SetAside aside) {
    Map<String, List<Long>> now = new HashMap<>(asideChanges);
    Stream<Long> later =
        now.getOrDefault(aside.consumer(), List.of()).stream().filter(it -> it > aside.through());
    now.put(aside.consumer(), Stream.concat(later, aside.changes().stream()).distinct().toList());
    now.values().removeIf(List::isEmpty);
    asideChanges = Map.copyOf(now);
  }

  /** What an earlier format has set aside is read again, and is no longer so once it is passed. */
  void dropAsideBehind(Command.AdvanceCursor cursor) {
    for (String consumer : asideChanges.keySet()) {
      if (cursor.consumer().equals(consumer + StoredWebhook.ASIDE)) {
        noteAside(new Command.SetAside(consumer, cursor.sequence(), List.of()));
      }
    }
  }

  void dropConsumers(Predicate<String> isGone) {
    cursors = without(isGone, cursors);
    missed = without(isGone, missed);
    asideChanges = without(isGone, asideChanges);
  }

  private static <T> Map<String, T> without(Predicate<String> isGone, Map<String, T> all) {
    Map<String, T> left = new HashMap<>(all);
    left.keySet().removeIf(isGone);
    return Map.copyOf(left);
  }

  /** As {@link View#promisedThrough}. */
  public long promisedThrough() {
    return Math.max(Collections.min(checkedThrough), cursors.getOrDefault(View.FLAGGED, 0L));
  }

  Deletions knownDeletions() {
    return deletions == null ? Deletions.ofUnknownRules(deletedThrough) : deletions;
  }

  public View.Storage storage(Set<Integer> nodesWithPeers) {
    Set<String> voters = Membership.names(membership.voters());
    List<String> low = lowSince.keySet().stream().filter(membership::admits).sorted().toList();
    long fullSince =
        voters.stream()
            .map(lowSince::get)
            .filter(Objects::nonNull)
            .sorted()
            .skip(Math.max(0, voters.size() - 1) / 2)
            .findFirst()
            .orElse(0L);
    return new View.Storage(
        low,
        fullSince,
        reportBytes,
        retention,
        deletedThrough,
        knownDeletions(),
        missed,
        lineage,
        forgottenNodes,
        nodesWithPeers,
        unorderedReaches,
        outages,
        unheardJvms,
        founding,
        skipped,
        agentNotes,
        page,
        new GivenUp(
            givenUp.changes(),
            givenUp.first(),
            givenUp.holders().stream().filter(membership::admits).collect(Collectors.toSet())),
        revoked.keySet());
  }
}
