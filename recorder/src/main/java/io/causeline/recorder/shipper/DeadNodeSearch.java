package io.causeline.recorder.shipper;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.recovery.DeadNode;
import io.causeline.recorder.shipper.recovery.LeftFile;
import io.causeline.recorder.shipper.recovery.LeftRing;
import io.causeline.recorder.shipper.recovery.LeftSpool;
import io.causeline.recorder.shipper.recovery.Remains;
import io.causeline.recorder.shipper.recovery.RemainsFinder;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.Moment;
import io.causeline.recorder.shipper.spool.UnheardNote;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Looks for the files of JVMs that have died, and has a {@link DeadNode} ship each one's. */
public final class DeadNodeSearch implements RemainsFinder.Taker {
  /** In place of a cluster: whichever the monitors turn out to be. */
  public static final long ANY_CLUSTER = 0;

  /** A finder that lacks some of a node's records gives others this long to ship them. */
  static final Duration SUCCESSOR_WAIT = Duration.ofMinutes(1);

  private static final long SEARCH_EVERY = SECONDS.toNanos(1);

  /** Between two attempts the files lie unlocked for long enough that every finder looks. */
  static final long RETRY_AFTER = 2 * SEARCH_EVERY;

  private static final Duration SALVAGED_FOR = Duration.ofMinutes(10);

  private static final int AT_ONCE_MAX = 3;
  private static final int WARNINGS_MAX = 1000;

  /** A spool's lock tells only of the sender's death, and a ring's of the application's too. */
  private record Found(long token, boolean withRing) {}

  /** The attempts at one node. */
  private static final class Attempts {
    final DeadNode.Death death;
    long nextAt;

    /** What became of the last one; null before the first, or if a file could not be read. */
    DeadNode.@Nullable Outcome last;

    /** When the monitors first turned the node away. */
    long disownedAt;

    /** When no monitor would last serve it, and how long it was then left alone. */
    long failedAt;

    long pause;

    Attempts(DeadNode.Death death, long nextAt) {
      this.death = death;
      this.nextAt = nextAt;
    }
  }

  private final RecorderConfig config;
  private final RemainsFinder finder;
  private final UnheardRuns unheardRuns;
  private final KnownHistory history;
  private final Dialer dialer;
  private final List<DeadNode> shipping = new ArrayList<>();
  private final Map<Found, Attempts> attempts = new HashMap<>();

  /** The tokens of the nodes that the monitors have disowned since their recovery. */
  private final Set<Long> turnedAway = new HashSet<>();

  private final Set<String> warnings = new HashSet<>();
  private List<String> members = List.of();
  private long wantedCluster;

  private long searchedAt;
  private long searchAt = System.nanoTime();
  private long ownNodeKnownAt = searchAt;
  private boolean holdsDeadMemory;

  public DeadNodeSearch(RecorderConfig config, RingFolders rings, Dialer dialer) {
    this.config = config;
    this.dialer = dialer;
    finder = new RemainsFinder(config, rings, this);
    unheardRuns = new UnheardRuns(rings, dialer);
    history = new KnownHistory(() -> config.withMembers(members), dialer);
  }

  public void membersAre(List<String> latest) {
    members = latest;
  }

  public void monitorsWereRecoveredAt(@Nullable Moment moment) {
    history.recoveredAt = moment;
  }

  /**
   * The monitors have confirmed a batch of the finder's own node, which it sent after this time.
   */
  public void ownNodeWasKnownAt(long nanoTime) {
    ownNodeKnownAt = nanoTime;
  }

  public void work(long now, long cluster) {
    wantedCluster = cluster;
    history.cluster = cluster == ANY_CLUSTER ? history.cluster : cluster;
    if (now - searchAt >= 0) {
      search(now);
    }
    if (!shipping.isEmpty() && shipping.removeIf(node -> !goesOn(node, now))) {
      searchAt = now;
    }
    var unused = goOnTelling();
  }

  /** Works for each {@link StandIn}, and returns false once there is none. */
  public boolean goOnTelling() {
    try {
      history.work();
      return unheardRuns.work() || history.isAsking();
    } catch (IOException e) {
      cannotShip(e.toString());
      return false;
    }
  }

  boolean isShipping() {
    return !shipping.isEmpty();
  }

  private void search(long now) {
    searchedAt = now;
    searchAt = now + SEARCH_EVERY;
    if (holdsDeadMemory && shipping.isEmpty()) {
      // Only a collection unmaps a ring, and frees its memory. This is never the application's JVM.
      holdsDeadMemory = false;
      System.gc();
    }
    try {
      finder.search();
      unheardRuns.search(config.withMembers(members));
    } catch (IOException | RuntimeException e) {
      cannotShip(e.toString());
    }
    // Another finder has shipped those.
    if (shipping.isEmpty()) {
      attempts.values().removeIf(it -> now - it.nextAt > LeftRing.KEPT.toNanos());
    }
  }

  @Override
  public boolean serves(Identity node) {
    return isOfThisHistory(node) || mayBeSalvaged(node);
  }

  /** For a while, recovered monitors take what the nodes of the lost history have left. */
  private boolean mayBeSalvaged(Identity node) {
    long now = config.localNanos().getAsLong();
    return history.recoveredAt != null
        && now - history.recoveredAt.earliest(now) < SALVAGED_FOR.toNanos()
        && !turnedAway.contains(node.token());
  }

  private boolean isOfThisHistory(Identity node) {
    return wantedCluster == ANY_CLUSTER
        ? !history.mayHaveLost(node.cluster())
        : wantedCluster == node.cluster();
  }

  /** That JVM may have run on past the recovery, whose own gap ends there, and never found it. */
  @Override
  public boolean takeForeign(LeftSpool spool, Identity node) {
    return history.recoveredAt != null
        && unheardRuns.tellOfSpool(
            spool,
            new UnheardNote(node.name(), node.token() ^ history.cluster, history.recoveredAt),
            config.withMembers(members));
  }

  @Override
  public boolean take(Remains remains) {
    Attempts earlier = attemptsAt(remains);
    if (shipping.size() == AT_ONCE_MAX || searchedAt - earlier.nextAt < 0) {
      return false;
    }
    earlier.death.overdue = earlier.last == DeadNode.Outcome.INCOMPLETE || waitLeft(remains) == 0;
    return shipping.add(new DeadNode(remains, earlier.death, dialer, config.withMembers(members)));
  }

  /** The wait counts from the first finder's attempt, since none may run for as long. */
  private static long waitLeft(Remains remains) {
    LeftFile file = remains.lastingFile();
    Duration waited = file == null ? Duration.ZERO : file.ageOf(LeftFile.Mark.WAITING);
    return Math.max(0, SUCCESSOR_WAIT.minus(waited).toNanos());
  }

  private Attempts attemptsAt(Remains remains) {
    return attempts.computeIfAbsent(
        new Found(remains.node().token(), remains.ring() != null),
        first -> new Attempts(new DeadNode.Death(config.localNanos().getAsLong()), searchedAt));
  }

  private boolean goesOn(DeadNode node, long now) {
    Attempts these = attemptsAt(node.remains);
    try {
      if (node.work(System.nanoTime())) {
        return true;
      }
      these.nextAt = now + conclude(node, these);
    } catch (IOException | RuntimeException | InternalError e) {
      // The last is how a JVM tells of a mapped page that cannot be read.
      these.nextAt = now + SUCCESSOR_WAIT.toNanos();
      cannotShip(node.identity().name() + ": " + e);
    }
    these.last = node.outcome();
    holdsDeadMemory |= node.remains.ring() != null && these.last != DeadNode.Outcome.UNREACHABLE;
    letGo(node);
    return false;
  }

  /** Removes the files if nobody can use them, and returns how long to leave any others alone. */
  private long conclude(DeadNode node, Attempts these) throws IOException {
    if (!node.members().isEmpty()) {
      members = node.members();
      // After a recovery, a welcome may be for a node of the lost history.
      history.cluster = history.recoveredAt == null ? node.identity().cluster() : history.cluster;
    }
    return switch (Objects.requireNonNull(node.outcome())) {
      case ENDED -> {
        node.remains.delete();
        yield 0;
      }
      case INCOMPLETE -> {
        Objects.requireNonNull(node.remains.lastingFile()).mark(LeftFile.Mark.WAITING);
        yield waitLeft(node.remains);
      }
      case UNREACHABLE -> backOff(these);
      case DISOWNED -> {
        if (mayBeSalvaged(node.identity())) {
          turnedAway.add(node.identity().token());
        }
        boolean isNews = these.last != DeadNode.Outcome.DISOWNED;
        these.disownedAt = isNews ? System.nanoTime() : these.disownedAt;
        if (wantedCluster == ANY_CLUSTER && isNews) {
          history.askAbout(node.identity().cluster());
        }
        if (node.identity().cluster() != history.cluster && isNews) {
          // Another cluster's monitors may still want them.
          yield LeftRing.KEPT.toNanos();
        } else if (!knowsHistorySince(these.disownedAt) || !isOfThisHistory(node.identity())) {
          yield RETRY_AFTER;
        }
        Log.warn(
            "removing the files of the killed node "
                + node.identity().name()
                + ", since the monitors take no more of its records");
        node.remains.delete();
        yield 0;
      }
    };
  }

  /**
   * Monitors that serve the finder's own node, and not this one, are in no outage that could soon
   * end. Each attempt takes time from a living application, so they become rare.
   */
  private long backOff(Attempts these) {
    boolean isAlone =
        these.last == DeadNode.Outcome.UNREACHABLE && ownNodeKnownAt - these.failedAt > 0;
    these.pause = isAlone ? Math.min(2 * these.pause, SUCCESSOR_WAIT.toNanos()) : RETRY_AFTER;
    these.failedAt = System.nanoTime();
    return these.pause;
  }

  private boolean knowsHistorySince(long nanoTime) {
    return wantedCluster == ANY_CLUSTER ? !history.isAsking() : ownNodeKnownAt - nanoTime > 0;
  }

  /** Leaves what it has not shipped for another agent. */
  public void end() {
    shipping.forEach(this::letGo);
    shipping.clear();
    history.end();
    try {
      unheardRuns.end();
    } catch (IOException e) {
      cannotShip(e.toString());
    }
  }

  private void letGo(DeadNode node) {
    node.disconnect();
    try {
      node.remains.close();
    } catch (IOException e) {
      cannotShip(e.toString());
    }
  }

  @Override
  public void cannotShip(String reason) {
    if (warnings.size() == WARNINGS_MAX) {
      warnings.clear();
    }
    if (warnings.add(reason)) {
      Log.warn("cannot ship what a killed JVM has left: " + reason);
    }
  }
}
