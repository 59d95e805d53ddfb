package io.causeline.engine.story;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Scan;
import io.causeline.engine.protocol.ScanReply;
import io.causeline.engine.protocol.Span;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.StoryQuery.Page;
import io.causeline.wire.Slices;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds one page of the records that carry a value, by reading time backward in stretches. */
final class Matches {
  /** A stretch takes each monitor about a fifth of a second at the reference load. */
  private static final int SLICES_LEAST = 400;

  /** A long search has about so many stretches, since each costs a round of messages. */
  private static final int STRETCHES = 200;

  private static final int SLICES_MOST = 6_000;

  /** Reading less than this takes less time than the round's messages do. */
  private static final long FEW_BYTES = 4 << 20;

  /** So many slices at a time are read before the first, if one may hold a later record. */
  private static final int SLICES_BEFORE = 20;

  private final Asker asker;
  private final Scan scan;
  private final Missing missing;
  private final NavigableMap<Scan.Place, Vertex> found = new TreeMap<>();
  private final Plan plan;
  private final Map<Scan.Place, Long> weights = new HashMap<>();
  private long firstKept = Long.MAX_VALUE;
  private boolean hasMore;

  Matches(Asker asker, Scan scan, Missing missing, Plan plan) {
    this.plan = plan;
    this.asker = asker;
    this.scan = scan;
    this.missing = missing;
  }

  /** {@code soFar} is given all the matches whenever there are more. */
  void find(LongConsumer progress, Consumer<Collection<Vertex>> soFar) {
    long first = scan.slices().first();
    long last = Math.min(scan.slices().last(), scan.before().slice());
    long usual = SLICES_LEAST;
    long stretch = usual;
    while (last >= first && !hasMore) {
      Span slices = new Span(Math.max(first, last - stretch + 1), last);
      int before = found.size();
      ScanReply reply = read(slices);
      if (found.size() > before) {
        soFar.accept(records());
      }
      if (slices.first() == first && reply.latestEarlier >= scan.from()) {
        first -= SLICES_BEFORE;
      }
      first = Math.max(first, firstKept);
      last = slices.first() - 1;
      usual = Math.max(usual, (last - first) / STRETCHES);
      stretch =
          Math.min(SLICES_MOST, Math.max(usual, reply.bytesRead < FEW_BYTES ? 2 * stretch : 0));
      progress.accept(Math.max(scan.from(), Slices.firstMicro(slices.first())));
    }
  }

  private ScanReply read(Span slices) {
    ScanReply reply = new ScanReply();
    int wanted = scan.limit() - found.size();
    asker.scan(scan.of(slices, wanted), false, reply);
    Span due = due(slices, reply);
    if (!reply.holdings.cover(due.first(), due.last(), any -> true)) {
      asker.scan(scan.of(due, wanted), true, reply);
    }
    firstKept = Math.min(firstKept, reply.firstKept);
    missing.add(due(slices, reply), reply);
    found.putAll(reply.found);
    cutToPage();
    return reply;
  }

  /** Keeps the latest records that fit a page, of which there is at least one. */
  private void cutToPage() {
    int records = 0;
    long bytes = 0;
    long triggers = 0;
    for (var entry : found.descendingMap().entrySet()) {
      Vertex record = entry.getValue();
      records++;
      bytes += record.heapBytes();
      triggers += weights.computeIfAbsent(entry.getKey(), unused -> Trigger.weightOf(record, plan));
      if (!ScanReply.fitsPage(scan, records, bytes)
          || (records > 1 && triggers > Verdicts.TRIGGERS_OF_PAGE)) {
        hasMore = true;
        found.headMap(entry.getKey(), true).clear();
        return;
      }
    }
  }

  /** Whether the page has fewer events than were asked for, although there are more. */
  boolean endsEarly() {
    return hasMore && found.size() < scan.limit();
  }

  /** The slices that should have been read. */
  private static Span due(Span asked, ScanReply reply) {
    return new Span(
        Math.max(asked.first(), Math.max(reply.stoppedAt, reply.firstKept)), asked.last());
  }

  Collection<Vertex> records() {
    return found.values();
  }

  /** The earliest time of which any monitor has records; {@code Long.MAX_VALUE} if none has. */
  long recordsFrom() {
    return firstKept == Long.MAX_VALUE ? firstKept : Slices.firstMicro(firstKept);
  }

  @Nullable Page next() {
    Scan.Place end = hasMore ? found.firstKey() : null;
    return end == null
        ? null
        : new Page(scan.from(), scan.to(), end.slice(), end.clock(), end.record());
  }
}
