package io.causeline.monitor.check;

import io.causeline.engine.Engine;
import io.causeline.ledger.View;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Peers;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fills a new engine's step log from this monitor's own disk, while the ledger is still starting.
 * That disk may be old, so the engine holds no partition and judges nothing, and it is kept only if
 * the ledger then agrees with what it went by.
 */
final class HeadStart {
  private static final long ROUND_MICROS = 500_000;

  final Engine engine;
  final Feed feed;
  final long stepLogMicrosMax;

  /** It has no verdicts, but notes which patterns have matched and which fields are unreadable. */
  final List<Findings> findings = new ArrayList<>();

  private final View remembered;
  private final long end;
  private boolean done;

  /** {@code checkpoint} is the earliest one that it may come to restore. */
  HeadStart(BatchLog log, Counters counters, Engine engine, View remembered, long checkpoint) {
    this.engine = engine;
    this.remembered = remembered;
    stepLogMicrosMax = engine.stepLogMicros();
    feed = new Feed(log, checkpoint - stepLogMicrosMax);
    end = Math.min(Math.min(checkpoint, remembered.rosterTime()), wholeThrough(log));
    // The monitor's own rulebook only moves forwards, so it must not see rules that may be lost.
    Rulebook rulebook = new Rulebook(Runnable::run, counters);
    rulebook.follow(remembered);
    engine.roster(remembered.roster(), 0);
    engine.startsAfter(feed.from());
    engine.install(rulebook.current().rules(), List.of());
  }

  /** The earliest recent checkpoint of the partitions that are this monitor's; 0 if it has none. */
  static long earliestCheckpoint(long[] times, Peers peers) {
    Placement placement = new Placement(peers.members());
    long latest = Arrays.stream(times).max().orElse(0);
    return IntStream.range(0, times.length)
        .filter(partition -> placement.holders(partition).contains(peers.self()))
        .mapToLong(partition -> times[partition])
        .filter(time -> Checkpointer.isRecent(time, latest))
        .min()
        .orElse(0);
  }

  /** Reads a little. Returns true if there is more. */
  boolean read() {
    if (done) {
      return false;
    }
    long horizon = Math.min(end, feed.position() + ROUND_MICROS);
    for (List<byte[]> batches = next(horizon); !batches.isEmpty(); batches = next(horizon)) {
      engine.ingest(batches);
    }
    engine.roster(remembered.roster(), Math.min(end, feed.position()));
    findings.add(engine.advance());
    done = horizon == end || feed.position() < horizon;
    return !done;
  }

  /** Whether it is on the way of a replay that the ledger's view would begin at {@code start}. */
  boolean fits(View view, long start) {
    boolean sameRules =
        view.rules().equals(remembered.rules()) || view.earlierRules().contains(remembered.rules());
    return view.clusterId() == remembered.clusterId()
        && sameRules
        && view.roster().equals(remembered.roster())
        && feed.from() <= start
        && start <= feed.position();
  }

  private List<byte[]> next(long horizon) {
    return feed.next(horizon, 0, false, remembered, remembered.rules().version());
  }

  /** No peer can be asked yet for what is missing, so reading stops short of that. */
  private long wholeThrough(BatchLog log) {
    long through = Long.MAX_VALUE;
    for (NodeState node : remembered.roster()) {
      long held = Math.max(log.node(node.id()).watermark(), Math.max(feed.from(), node.joinedAt()));
      if (node.status() == NodeState.Status.LIVE || held < node.since()) {
        through = Math.min(through, held);
      }
    }
    return through;
  }
}
