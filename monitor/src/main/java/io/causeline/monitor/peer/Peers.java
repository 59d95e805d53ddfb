package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the other monitors last said, and which of them are live. A peer is live if it has lately
 * echoed one of this monitor's heartbeats, so a link that works only one way counts as down at both
 * ends, and so does a backlog of old heartbeats. One thread updates it, and any may read.
 */
public final class Peers {
  private static final long LIVE_MICROS = Timing.MONITOR_SILENT;
  private static final long PAUSE_MICROS = 400_000;

  /** Monitors that are starting can take this long to read a heartbeat. */
  private static final long DELAY_MICROS_MAX = 500_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final String self;
  private final LongSupplier monotonic;
  private final Map<String, Peer> heard = new ConcurrentHashMap<>();

  /** The peers whose ports have refused a connection since they were last live. */
  private final Set<String> stopped = ConcurrentHashMap.newKeySet();

  private volatile List<String> members;
  private volatile List<String> voters;
  private volatile long lineage;
  private volatile long inTouchSince = NEVER;
  private volatile long lastTick = NEVER;
  private volatile long resumedAt = NEVER;

  /**
   * Another monitor. Times are on this monitor's monotonic clock.
   *
   * @param confirmedAt when this monitor sent the latest heartbeat that the peer has echoed
   */
  public record Peer(
      String name, Heartbeat latest, Heartbeat.Details details, long heardAt, long confirmedAt) {
    public MonitorState standing() {
      return latest.standing();
    }

    public ChainTip chain(int partition) {
      return standing().chains().get(partition);
    }
  }

  public Peers(String self, List<String> members, LongSupplier monotonic) {
    this.self = self;
    this.members = members;
    voters = members;
    this.monotonic = monotonic;
  }

  public String self() {
    return self;
  }

  /** The monitors that share the work. This one is not among them until it has been admitted. */
  public List<String> members() {
    return members;
  }

  public int majority() {
    return voters.size() / 2 + 1;
  }

  List<String> otherVoters() {
    return voters.stream().filter(name -> !name.equals(self)).toList();
  }

  /** How many of those make a majority, together with this monitor if it votes. */
  int othersForMajority() {
    return voters.contains(self) ? majority() - 1 : majority();
  }

  /** A member that has been admitted, and may not even have started, does not vote yet. */
  public void setMembers(List<String> names, List<String> voterNames) {
    members = names;
    voters = voterNames;
  }

  /** The id of the one history that this monitor's stages work in; 0 until they know it. */
  public long lineage() {
    return lineage;
  }

  /** Takes the ledger's lineage if it is the first, and returns whether it is still the same. */
  public boolean worksIn(long id) {
    lineage = lineage == 0 ? id : lineage;
    return lineage == id;
  }

  /** Whether a peer works in another history, so that nothing that it says holds in this one. */
  public boolean isForeign(String name) {
    Peer peer = heard.get(name);
    return peer != null && isForeign(peer);
  }

  private boolean isForeign(Peer peer) {
    return lineage != 0 && peer.latest().lineage() != 0 && peer.latest().lineage() != lineage;
  }

  /** Call it often. */
  public void tick() {
    long now = monotonic.getAsLong();
    // Monitors that do not vote may be many, and cut off together.
    long heardVoters = voters.stream().filter(it -> it.equals(self) || live(it) != null).count();
    boolean inTouch = members.contains(self) && heardVoters >= majority();
    if (!inTouch) {
      inTouchSince = NEVER;
    } else if (inTouchSince == NEVER || now - lastTick > LIVE_MICROS) {
      inTouchSince = now;
    }
    resumedAt = now - lastTick > PAUSE_MICROS ? now : resumedAt;
    lastTick = now;
  }

  /** Whether this monitor stood still so lately that its peers have had no time to answer. */
  public boolean justPaused() {
    long now = monotonic.getAsLong();
    return now - lastTick > PAUSE_MICROS || now - resumedAt < PAUSE_MICROS;
  }

  /** Whether this monitor has run, and heard a majority, without a break for this long. */
  public boolean inTouchFor(long micros) {
    long now = monotonic.getAsLong();
    long since = inTouchSince;
    return since != NEVER && now - since >= micros && now - lastTick <= LIVE_MICROS;
  }

  /** Takes a heartbeat. Returns whether it echoes a recent one, and so tells the time. */
  public boolean heard(String name, Heartbeat heartbeat) {
    long now = monotonic.getAsLong();
    Heartbeat.Times timing = heartbeat.times();
    boolean echoes =
        timing.echo() != Heartbeat.Times.NO_ECHO && timing.echo() - timing.heldFor() <= now;
    long confirmedAt = echoes ? timing.echo() - timing.heldFor() : NEVER;
    Peer before = heard.get(name);
    Heartbeat.Details details = before == null ? Heartbeat.Details.NONE : before.details();
    details = Objects.requireNonNullElse(heartbeat.details(), details);
    heard.put(name, new Peer(name, heartbeat, details, now, confirmedAt));
    boolean isRecent = now - confirmedAt <= LIVE_MICROS;
    if (isRecent) {
      stopped.remove(name);
    }
    return isRecent;
  }

  /** Its machine has refused a connection, so its process has ended, and no silence is awaited. */
  public void refused(String name) {
    stopped.add(name);
  }

  /** Whether its process is known to have ended. One that is only unheard may be starved. */
  public boolean hasStopped(String name) {
    return stopped.contains(name);
  }

  /** The times for a heartbeat that goes to a peer now. */
  public Heartbeat.Times timesFor(String name, ClusterClock clock, long wallClock) {
    long now = monotonic.getAsLong();
    long time = clock.known() ? clock.now() : 0;
    Peer peer = heard.get(name);
    if (peer == null) {
      return new Heartbeat.Times(
          now, Heartbeat.Times.NO_ECHO, 0, time, clock.ownError(), wallClock);
    }
    long heldFor = now - peer.heardAt();
    long echo = peer.latest().times().sentAt() + heldFor;
    return new Heartbeat.Times(now, echo, heldFor, time, clock.ownError(), wallClock);
  }

  /**
   * The median of the members' wall clocks, so that a wrong one cannot drag the cluster's time. If
   * that bears this monitor's own clock out, it is the own one, which no message has delayed.
   */
  public long medianWallClock(long own) {
    List<Long> readings = wallClocks(own);
    long median = readings.get((readings.size() - 1) / 2);
    return own >= median && own - median <= DELAY_MICROS_MAX ? own : median;
  }

  /** The members' wall clocks, earliest first. */
  public List<Long> wallClocks(long own) {
    long now = monotonic.getAsLong();
    List<Long> readings = new ArrayList<>(List.of(own));
    for (Peer peer : heard.values()) {
      if (members.contains(peer.name())) {
        readings.add(peer.latest().times().wallClock() + now - peer.heardAt());
      }
    }
    readings.sort(null);
    return readings;
  }

  /**
   * The cluster time since which a majority has said how far checking has come, or 0. This monitor
   * counts as saying it {@code now}.
   */
  public long majoritySpokeAt(long now) {
    int others = othersForMajority();
    long[] times =
        ofThisHistory()
            .filter(peer -> voters.contains(peer.name()) && peer.latest().checkedThrough() > 0)
            .mapToLong(peer -> Math.min(now, peer.latest().times().time()))
            .sorted()
            .toArray();
    return others == 0 ? now : times.length < others ? 0 : times[times.length - others];
  }

  /** The furthest that any peer has said checking to have come. */
  public long checkedThrough() {
    return ofThisHistory().mapToLong(peer -> peer.latest().checkedThrough()).max().orElse(0);
  }

  private Stream<Peer> ofThisHistory() {
    return heard.values().stream().filter(peer -> peer.latest().lineage() == lineage);
  }

  /** The other members that are live, in the members' order. */
  public List<Peer> live() {
    List<Peer> live = new ArrayList<>();
    for (String name : members) {
      Peer peer = live(name);
      if (peer != null) {
        live.add(peer);
      }
    }
    return live;
  }

  public @Nullable Peer live(String name) {
    Peer peer = heard.get(name);
    return peer != null
            && !isForeign(peer)
            && !hasStopped(name)
            && monotonic.getAsLong() - peer.confirmedAt() <= LIVE_MICROS
        ? peer
        : null;
  }

  /** The members that have been dead here for long enough that the others know it too, if so. */
  public List<String> longUnheard() {
    long now = monotonic.getAsLong();
    List<String> unheard = new ArrayList<>();
    for (String name : inTouchFor(LIVE_MICROS) ? members : List.<String>of()) {
      Peer peer = heard.get(name);
      if (!name.equals(self) && (peer == null || now - peer.confirmedAt() > 2 * LIVE_MICROS)) {
        unheard.add(name);
      }
    }
    return unheard;
  }
}
