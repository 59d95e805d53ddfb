package io.causeline.monitor.check;

import static io.causeline.engine.host.ChainSize.EVENTS_USUAL;
import static io.causeline.engine.host.ChainSize.EVENT_BYTES;

import io.causeline.engine.host.ChainSize;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Series;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.HeldTrigger;
import io.causeline.report.Judged;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.Times;
import io.causeline.report.Totals;
import io.causeline.report.ViolatedTrigger;
import io.causeline.wire.Slices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes findings to the ledger, a few writes at a time, and merges those that come meanwhile. No
 * violation goes unsaid: when their part of the heap is full, the engine takes no more slices.
 */
final class FindingsQueue {
  /** Reports and gaps wait at most this long for company. */
  private static final long FINDINGS_MICROS = Slices.MICROS;

  /** Progress alone is worth a write this often. */
  private static final long PROGRESS_MICROS = 500_000;

  private static final long IDLE_PROGRESS_MICROS = 1_500_000;

  /**
   * Readers get a gap whole each time that it grows. So while gaps name this many keys a second,
   * all monitors write once a second and together, when the last second's triggers have been
   * judged.
   */
  private static final int KEYS_WORTH_GATHERING = 100;

  private static final long GATHERED_PAST_SECOND_MICROS = 700_000;

  private static final int WRITES_MAX = 4;

  /** Roughly the heap that a gap and a gap's key take. */
  private static final int GAP_BYTES = 4_000;

  private static final int KEY_BYTES = 100;

  /** More than this takes a ledger in health over half a second to store. */
  private static final long ROOM_BYTES_MAX = 60_000L * EVENT_BYTES;

  /** As much may wait as was stored in this time, so it is stored in about this time too. */
  private static final long ROOM_MICROS = 3 * Timing.RETRY / 2;

  /** A flood's first reports have only this much room, since cold monitors store few a second. */
  private static final long ROOM_BYTES_MIN = 100L * EVENTS_USUAL * EVENT_BYTES;

  private final Ledger ledger;
  private final HeapPool.Share share;
  private final Map<List<Object>, Report> reports = new LinkedHashMap<>();
  private final List<ViolatedTrigger> violated = new ArrayList<>();
  private final List<HeldTrigger> held = new ArrayList<>();
  private final Map<String, Gap> gaps = new LinkedHashMap<>();
  private final List<String> cleared = new ArrayList<>();
  private final Map<Integer, Long> checkedThrough = new HashMap<>();
  private final Map<String, RuleCounts> counts = new HashMap<>();
  private final Map<Integer, Totals> totals = new HashMap<>();
  private final Map<Integer, Judged> coverage = new HashMap<>();
  private OpenSince openSince = OpenSince.UNKNOWN;
  private final Queue<Write> writes = new ArrayDeque<>();
  private final Queue<Stored> latelyStored = new ArrayDeque<>();
  private Series series = new Series();
  private LongConsumer onStored = settledAt -> {};

  /** The unsent gaps are right while {@code checkedThrough} has not gone beyond this. */
  private long goodThrough = Long.MAX_VALUE;

  private long unsentBytes;
  private long sentBytes;
  private long writesStored;
  private long writtenAt = Long.MIN_VALUE / 2;
  private boolean hurried;
  private boolean late;
  private long second;
  private int keysNamed;
  private boolean gathers;
  private boolean secondBegins;

  private record Write(CompletableFuture<Void> done, Series series, long startedAt, long bytes) {
    boolean isStored() {
      return done.isDone() && !done.isCompletedExceptionally();
    }
  }

  private record Stored(long at, long bytes) {}

  /** Where the ledger is between two of its entries. */
  enum Round {
    SHORT,
    EARLY_IN_LONG,
    LATE_IN_LONG
  }

  FindingsQueue(Ledger ledger, HeapPool.Share share) {
    this.ledger = ledger;
    this.share = share;
  }

  /** Sets what hears, on any thread, when each report was settled that has just been stored. */
  void onStored(LongConsumer action) {
    onStored = action;
  }

  /** {@code told} is the {@code checkedThrough} that their gaps were held against. */
  void add(Findings findings, long told) {
    for (Report report : findings.reports()) {
      unsentBytes -= bytes(reports.get(statementOf(report)));
      unsentBytes += bytes(reports.merge(statementOf(report), report, Report::grownBy));
    }
    for (Gap gap : findings.gaps()) {
      goodThrough = Math.min(goodThrough, Math.max(told, Times.micros(gap.from())));
      keysNamed += gap.keys() == null ? 0 : gap.keys().size();
      unsentBytes -= bytes(gaps.get(gap.id()));
      unsentBytes += bytes(gaps.merge(gap.id(), gap, Gap::mergedWith));
    }
    violated.addAll(findings.violated());
    held.addAll(findings.held());
    cleared.addAll(findings.cleared());
    coverage.putAll(findings.coverage());
    openSince = openSince.then(findings.openSince());
    findings.checkedThrough().forEach((at, time) -> checkedThrough.merge(at, time, Math::max));
    findings.counts().forEach((rule, more) -> counts.merge(rule, more, RuleCounts::plus));
    findings.totals().forEach((at, stated) -> totals.merge(at, stated, Totals::then));
  }

  /** The number of the write with which everything that has been added is stored. */
  long writeOfAllSoFar() {
    return writesStored + writes.size() + (isEmpty() ? 0 : 1);
  }

  boolean hasStored(long write) {
    return writesStored >= write;
  }

  /** Whether the ledger takes no more of this engine's findings. */
  boolean isRefused() {
    return series.isRefused();
  }

  /** Drops all but the violations, which are true whatever else is stored, for a new engine. */
  void startAfresh() {
    Findings all = takeAll();
    all.reports().forEach(report -> reports.put(statementOf(report), report));
    violated.addAll(all.violated());
    unsentBytes = reports.values().stream().mapToLong(FindingsQueue::bytes).sum();
    series = new Series();
  }

  /** Makes the next write due at once. */
  void hurry() {
    hurried = true;
  }

  /** Takes the cluster's time, and how far all checking has come. */
  void follow(long time, long checked) {
    // While checking is late, progress that waits for its turn could cost the leader's gap.
    late = time - checked > Timing.NODE_SILENT;
    long current = (time - GATHERED_PAST_SECOND_MICROS) / Timing.RETRY;
    if (current != second) {
      second = current;
      gathers = keysNamed >= KEYS_WORTH_GATHERING;
      keysNamed = 0;
      secondBegins = true;
    }
  }

  /** Whether its findings could wait for a long round and still leave most of the {@link #room}. */
  boolean hasLittle() {
    return gaps.isEmpty() && unsentBytes + sentBytes < Math.min(bytesMax(), ROOM_BYTES_MIN) / 2;
  }

  private long bytesMax() {
    return share.roomWith(unsentBytes + sentBytes);
  }

  boolean isFull() {
    return unsentBytes + sentBytes > bytesMax();
  }

  /** How many further reports could be stored without much delay. It may be negative. */
  int room() {
    long pace = 0;
    for (Stored stored : latelyStored) {
      pace += stored.bytes();
    }
    long most = Math.min(bytesMax(), Math.min(ROOM_BYTES_MAX, Math.max(ROOM_BYTES_MIN, pace)));
    return (int) ((most - unsentBytes - sentBytes) / (EVENTS_USUAL * EVENT_BYTES));
  }

  boolean isStuck(long now) {
    return !writes.isEmpty() && now - writes.element().startedAt() > Timing.AGENT_RESENDS;
  }

  /** Starts a write if one is due. {@code now} is on the monotonic clock. */
  void send(long now, boolean idle, Round round) {
    while (!writes.isEmpty() && isOver(writes.element())) {
      long bytes = writes.remove().bytes();
      sentBytes -= bytes;
      latelyStored.add(new Stored(now, bytes));
      writesStored++;
    }
    latelyStored.removeIf(stored -> now - stored.at() > ROOM_MICROS);
    boolean urgent =
        !reports.isEmpty()
            || !gaps.isEmpty()
            || !coverage.isEmpty()
            || late
            || round == Round.LATE_IN_LONG;
    long period = urgent ? FINDINGS_MICROS : idle ? IDLE_PROGRESS_MICROS : PROGRESS_MICROS;
    boolean gathering =
        gathers && !secondBegins && !late && unsentBytes < Math.min(bytesMax(), ROOM_BYTES_MIN) / 2;
    // A long turn may have passed over the round's end.
    boolean awaitsEnd = round == Round.EARLY_IN_LONG && now - writtenAt < Ledger.LONG_ROUND_MICROS;
    boolean lastCall = round == Round.LATE_IN_LONG && !reports.isEmpty();
    if (isEmpty()
        || (((now - writtenAt < period && !lastCall) || gathering || awaitsEnd) && !hurried)
        || writes.size() >= WRITES_MAX
        || writes.stream().anyMatch(write -> write.done().isDone() && !isOver(write))) {
      return;
    }
    long good = goodThrough;
    long[] settled =
        reports.values().stream().mapToLong(it -> Times.micros(it.settledAt())).toArray();
    CompletableFuture<Void> done = ledger.submit(takeAll(), series, good);
    var unused = done.thenRun(() -> LongStream.of(settled).forEach(onStored));
    writes.add(new Write(done, series, now, unsentBytes));
    sentBytes += unsentBytes;
    unsentBytes = 0;
    writtenAt = now;
    hurried = false;
    secondBegins = false;
  }

  /** Any other failure than that of an earlier engine's write holds up all that follow. */
  private boolean isOver(Write write) {
    return write.isStored() || (write.done().isDone() && !write.series().equals(series));
  }

  private boolean isEmpty() {
    return reports.isEmpty()
        && violated.isEmpty()
        && gaps.isEmpty()
        && cleared.isEmpty()
        && checkedThrough.isEmpty()
        && counts.isEmpty()
        && totals.isEmpty();
  }

  private Findings takeAll() {
    var all =
        new Findings(
            List.copyOf(reports.values()),
            List.copyOf(gaps.values()),
            List.copyOf(cleared),
            Map.copyOf(checkedThrough),
            Map.copyOf(counts),
            openSince,
            Map.copyOf(totals),
            List.copyOf(violated),
            List.copyOf(held),
            Map.copyOf(coverage));
    held.clear();
    violated.clear();
    reports.clear();
    gaps.clear();
    cleared.clear();
    checkedThrough.clear();
    counts.clear();
    totals.clear();
    coverage.clear();
    openSince = OpenSince.UNKNOWN;
    goodThrough = Long.MAX_VALUE;
    return all;
  }

  /** Each key of a race states its one report, and the ledger must hear the values of all. */
  private static List<Object> statementOf(Report report) {
    return List.of(report.id(), report.bindings());
  }

  private static long bytes(@Nullable Report report) {
    return report == null
        ? 0
        : (long) Math.max(EVENTS_USUAL, ChainSize.eventsOf(report)) * EVENT_BYTES;
  }

  private static long bytes(@Nullable Gap gap) {
    return gap == null
        ? 0
        : GAP_BYTES
            + (gap.keys() == null ? 0 : (long) gap.keys().size() * KEY_BYTES)
            + gap.suspects().stream().mapToLong(FindingsQueue::bytes).sum();
  }
}
