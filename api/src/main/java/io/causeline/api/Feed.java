package io.causeline.api;

import io.causeline.ledger.ClusterIds;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.SkippedPositions;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One reader's way through the change feed, a page at a time. Readers pull, so a slow one holds up
 * nobody else. It proves that this monitor is current when it begins and whenever it has nothing to
 * give. In a flood, a proof for each page would take far longer than the page.
 */
public final class Feed {
  public static final long LOOK_UP_MILLIS = 100;

  private final Ledger ledger;
  private final StoredFindings proven;
  private final String lineage;
  private Set<StoredFindings.Written.Kind> kinds = StoredFindings.Written.REPORTS_AND_GAPS;
  private final Runnable meanwhile;
  private long position;
  private @Nullable GapsAhead ahead;
  private long noticedThrough;

  /**
   * Starts again from 0 if the reader's place is of another cluster, or of a history that was lost.
   *
   * @param lineageOfPosition null if the reader does not say
   * @param meanwhile is run ten times a second while it waits, and may throw
   */
  public Feed(
      Ledger ledger,
      StoredFindings archive,
      long position,
      @Nullable String lineageOfPosition,
      Runnable meanwhile) {
    this.ledger = ledger;
    this.meanwhile = meanwhile;
    proven = archive.proven(meanwhile);
    View view = ledger.view();
    lineage = ClusterIds.shownLineage(view, lineageOfPosition);
    boolean foreign =
        lineageOfPosition == null
            ? mayBeSkipped(position, view.storage().skipped())
            : !lineageOfPosition.equals(lineage);
    long start = foreign || position > view.sequence() ? 0 : position;
    // Positions do not begin at 1, and the reader of an empty feed must still wait.
    this.position = start == 0 && view.reports() + view.gaps() == 0 ? view.sequence() : start;
  }

  public Feed(
      Ledger ledger, StoredFindings archive, long position, @Nullable String lineageOfPosition) {
    this(ledger, archive, position, lineageOfPosition, () -> {});
  }

  /** Where the leaps are forgotten, only an item proves a position. Each page ends at one. */
  private boolean mayBeSkipped(long place, SkippedPositions skipped) {
    return skipped.contains(place)
        || (place > 0
            && skipped.mayHaveContained(place)
            && proven
                .jsonAfter(place - 1, 1, EnumSet.allOf(StoredFindings.Written.Kind.class))
                .stream()
                .noneMatch(item -> item.sequence() == place));
  }

  /** Says what {@link #changes}, {@link #written} and {@link #json} give. */
  public Feed giving(Set<StoredFindings.Written.Kind> wanted) {
    kinds = wanted;
    return this;
  }

  /** Lets gaps pass the other items in {@link #written} and {@link #json}. */
  public Feed passedBy(GapsAhead gaps) {
    ahead = gaps;
    return this;
  }

  public static String lineageOf(View view) {
    return ClusterIds.shownLineage(view, null);
  }

  public long position() {
    return position;
  }

  public String lineage() {
    return lineage;
  }

  /** Waits up to {@code wait} for a change to read. */
  public boolean await(Duration wait) throws InterruptedException {
    if (ledger.view().sequence() > position) {
      return true;
    }
    StoredFindings fresh = ledger.archiveFromNow();
    boolean changed = awaitChange(wait);
    if (!changed) {
      fresh.proven(meanwhile);
      requireSameLineage();
    }
    return changed;
  }

  public Page changes(int limit) {
    return page(
        inTurn(limit).stream()
            .map(it -> new StoredFindings.Change<>(it.sequence(), it.value().parsed()))
            .toList());
  }

  public Page gaps(int limit) {
    return page(read(proven::gapsAfter, limit));
  }

  public Page briefGaps(int limit) {
    return page(read(proven::briefGapsAfter, limit));
  }

  /** Notices of the gaps beyond the page are first, with the position that the reader had. */
  public List<StoredFindings.Change<StoredFindings.Written>> written(int limit) {
    if (ahead == null || !kinds.contains(StoredFindings.Written.Kind.GAP)) {
      return inTurn(limit);
    }
    long had = position;
    // They are read first, so that no older version can follow one.
    var fresh = ahead.beyond(Math.max(had, noticedThrough), proven);
    var page = inTurn(limit);
    if (fresh.isEmpty() || !ahead.isFarBehind(had, page)) {
      return page;
    }
    noticedThrough = fresh.getFirst().sequence();
    List<StoredFindings.Change<StoredFindings.Written>> all = new ArrayList<>();
    GapsAhead.notices(
            fresh.stream()
                .filter(it -> it.sequence() > position)
                .map(it -> it.value().gap())
                .toList())
        .forEach(notice -> all.add(new StoredFindings.Change<>(had, notice)));
    all.addAll(page);
    return all;
  }

  private List<StoredFindings.Change<StoredFindings.Written>> inTurn(int limit) {
    return read((after, most) -> proven.jsonAfter(after, most, kinds), limit);
  }

  /** The JSON of {@link #changes}, made without parsing the reports. */
  public String json(int limit) {
    List<StoredFindings.Change<StoredFindings.Written>> changes = written(limit);
    StringBuilder json = new StringBuilder("{\"changes\":[");
    String comma = "";
    for (StoredFindings.Change<StoredFindings.Written> change : changes) {
      json.append(comma).append("{\"position\":").append(change.sequence());
      json.append(",\"").append(change.value().kind().word()).append("\":");
      json.append(change.value().json()).append('}');
      comma = ",";
    }
    json.append("],\"next\":").append(position).append(",\"more\":").append(!changes.isEmpty());
    return json.append(",\"lineage\":\"").append(lineage).append("\"}").toString();
  }

  private <T> List<StoredFindings.Change<T>> read(
      BiFunction<Long, Integer, List<StoredFindings.Change<T>>> after, int limit) {
    long end = Math.max(position, ledger.view().sequence());
    List<StoredFindings.Change<T>> changes = after.apply(position, limit);
    requireSameLineage();
    // An empty page steps to the feed's known end, past the positions of deleted reports.
    position = changes.isEmpty() ? end : changes.get(changes.size() - 1).sequence();
    return changes;
  }

  private void requireSameLineage() {
    if (!ClusterIds.shownLineage(ledger.view(), lineage).equals(lineage)) {
      throw Refusal.unavailable("the cluster has just been recovered from older data");
    }
  }

  private boolean awaitChange(Duration wait) throws InterruptedException {
    long reached = position;
    CountDownLatch changed = new CountDownLatch(1);
    Consumer<View> check =
        view -> {
          if (view.sequence() > reached) {
            changed.countDown();
          }
        };
    Runnable stopListening = ledger.onChange(check);
    try {
      check.accept(ledger.view());
      for (long left = wait.toMillis(); left > 0; left -= LOOK_UP_MILLIS) {
        if (changed.await(Math.min(left, LOOK_UP_MILLIS), TimeUnit.MILLISECONDS)) {
          break;
        }
        meanwhile.run();
      }
      return changed.getCount() == 0;
    } finally {
      stopListening.run();
    }
  }

  private Page page(List<? extends StoredFindings.Change<? extends Record>> stored) {
    List<Change> changes = stored.stream().map(it -> Change.of(it.sequence(), it.value())).toList();
    return new Page(changes, position, !changes.isEmpty(), lineage);
  }
}
