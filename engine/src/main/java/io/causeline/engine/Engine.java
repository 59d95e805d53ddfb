package io.causeline.engine;

import io.causeline.engine.log.ActorIndex;
import io.causeline.engine.log.Appender;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Fleet;
import io.causeline.engine.loss.FleetGaps;
import io.causeline.engine.match.Matcher;
import io.causeline.report.Findings;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.RuleCounts;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the batches of all nodes into reports and gaps. It does no I/O and reads no clock: time is
 * what watermarks and the roster say. One thread calls it. It starts with no partition.
 */
public final class Engine {
  /** A batch with a larger clock error is its node's loss, so that it cannot hold up the others. */
  public static final int CLOCK_ERROR_MICROS_MAX = Appender.CLOCK_ERROR_MICROS_MAX;

  private final StepLog log;
  private final Coverage coverage = new Coverage();
  private final FleetGaps gaps;
  private final Fleet fleet;
  private final Matcher matcher;
  private final Ingestion ingestion;
  private long purgedAt;

  public Engine(EngineConfig config) {
    Team team = new Team(config.threads, config.executor);
    log = new StepLog(config.stepLogBytes, config.stepLogMicros);
    ActorIndex index = new ActorIndex(log, team.size());
    gaps = new FleetGaps(log, coverage);
    fleet = new Fleet(log, coverage, gaps);
    matcher = new Matcher(config, team, log, index, coverage, gaps);
    ingestion = new Ingestion(log, index, coverage, gaps, matcher, team);
  }

  /** Sets rules that take the place of no others. */
  public void install(List<InstalledRule> rules) {
    install(rules, List.of());
  }

  /**
   * Sets the rules that are on. Call it before the first batch that was read under them.
   *
   * @param ended at least those that ended after some partition's {@code checkedThrough}
   */
  public void install(List<InstalledRule> rules, List<EndedRule> ended) {
    matcher.finishAdoptions();
    matcher.install(rules, ended);
    ingestion.planChanged();
    Map<Integer, FleetGaps.NewRules> bySince = new HashMap<>();
    for (InstalledRule rule : rules) {
      bySince
          .computeIfAbsent(
              rule.since(), unused -> new FleetGaps.NewRules(rule.installedAt(), new ArrayList<>()))
          .names()
          .add(rule.rule().name());
    }
    gaps.rules(bySince);
  }

  /**
   * Sets the nodes. No node that is missing here has a record at or before {@code rosterTime}, and
   * nothing later than that is judged. Cheap when {@code nodes} is the same list as last time.
   */
  public void roster(List<NodeState> nodes, long rosterTime) {
    fleet.roster(nodes, rosterTime);
  }

  /**
   * Takes batches of nodes in the roster, each node's in order. Batches that were skipped, or that
   * cannot be read, become a loss, which lasts until the node's next epoch starts.
   */
  public void ingest(List<byte[]> batches) {
    matcher.finishAdoptions();
    expire();
    ingestion.ingest(batches);
  }

  /** Says, before the first batch, that the streams of the roster's nodes begin after this time. */
  public void startsAfter(long time) {
    fleet.skipUnreadThrough(time);
  }

  /**
   * Says that time is being skipped, so that most triggers before this one end unchecked. Their
   * gaps then have no suspects, and name keys only if those are few: both would cost more than
   * checking.
   */
  public void hurryUntil(long time) {
    matcher.hurryUntil(time);
  }

  /** Judges what has become due, and says what the partitions that act have found. */
  public Findings advance() {
    matcher.finishAdoptions();
    fleet.advance();
    gaps.noteBlindTime();
    gaps.stateLosses();
    Findings findings = matcher.advance();
    expire();
    return findings;
  }

  /**
   * Starts to hold a partition, standing by. The engine brings the snapshot up to date from its own
   * step log; whatever neither of them has is a loss.
   *
   * @return false if the snapshot is of another format or damaged, and so counts as lost
   */
  public boolean adopt(int partition, byte @Nullable [] snapshot, long checkedThrough) {
    ingestion.hasJoined();
    return matcher.adopt(partition, snapshot, checkedThrough);
  }

  /** Adopts every partition and acts for it, for an engine that works alone. */
  public void actForAll() {
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      adopt(partition, null, 0);
      act(partition);
    }
  }

  public byte[] export(int partition) {
    matcher.finishAdoptions();
    return matcher.export(partition);
  }

  public void release(int partition) {
    matcher.release(partition);
  }

  /** Keeps a partition's events and judges nothing. Call it again as the ledger's time moves on. */
  public void standBy(int partition, long checkedThrough) {
    matcher.standBy(partition, checkedThrough);
  }

  /** Takes what the ledger has stored of all monitors' findings. It keeps new gaps narrow. */
  public void stored(OpenSince openSince) {
    matcher.stored(openSince);
  }

  /** Takes the ledger's counts, which name the patterns that matched before this engine began. */
  public void stored(Map<String, RuleCounts> counts) {
    matcher.stored(counts);
  }

  /**
   * Takes the ledger's open gaps of declared losses, so as to close those that others have left.
   */
  public void storedOpenLosses(Set<String> ids) {
    gaps.stored(ids);
  }

  /** Judges everything in a partition that was settled after the last {@link #standBy} time. */
  public void act(int partition) {
    matcher.act(partition);
  }

  /** While a partition is shed, its events are ignored, and if it acts its key range is a gap. */
  public void shed(int partition, boolean shed) {
    matcher.shed(partition, shed);
  }

  /** The time through which this engine could vouch for a partition that it acts for. */
  public long progress() {
    return matcher.progress();
  }

  /** How many receives have been ingested. */
  public long messages() {
    return ingestion.messages();
  }

  /** Whether a held partition can act with no gap: the ledger has what its last holder found. */
  public boolean ready(int partition) {
    return matcher.ready(partition);
  }

  /** Whether this copy of a partition has dropped events for lack of room. */
  public boolean forgot(int partition) {
    return matcher.forgot(partition);
  }

  /** The bytes that open matches, look-back events and their excerpts take up. */
  public long stateBytes() {
    return matcher.stateBytes();
  }

  /**
   * Takes a little of the memory that a burst would need. Its first use costs processor time, so
   * call this when there is time to spare.
   */
  public void reserveMemory() {
    log.reserve();
  }

  public long stepLogBytes() {
    return log.bytes();
  }

  /** How long a record stays in the step log at the present rate. */
  public long stepLogMicros() {
    return log.retentionMicros();
  }

  private void expire() {
    long before = log.horizon();
    log.expire(coverage.complete());
    if (log.horizon() > Math.max(before, coverage.complete())) {
      // Memory ran out before these records could be judged.
      coverage.loseLinks(coverage.complete(), log.horizon());
    }
    if (log.horizon() - purgedAt > Math.max(1_000_000, log.retentionMicros() / 3)) {
      purgedAt = log.horizon();
      ingestion.purge();
    }
  }
}
