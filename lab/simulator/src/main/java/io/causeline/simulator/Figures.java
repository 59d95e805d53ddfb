package io.causeline.simulator;

import io.causeline.workload.Generator;
import io.causeline.workload.Layout;
import io.causeline.workload.Load;
import io.causeline.workload.Message;
import io.causeline.workload.Script;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a run really did, counted as it went. Workers' figures add up. */
public final class Figures {
  private enum Count {
    REMOTE,
    LONG_CHAINS,
    VERY_LONG_CHAINS,
    AT_FIRST_NODE,
    OLD_ACKS,

    LATE_RELEASES,
    STEADY_RELEASES,
    STEADY_LATE_RELEASES,
    OPEN_MATCHES,
    OPEN_AT_CLOSE,
    ACTORS_AT_CLOSE,
    SENT_BY_CLOSE,
    DUE_BY_CLOSE,
    CPU_NANOS
  }

  private static final int SENT = Count.values().length;
  private static final int PLANTED = SENT + Layout.all().size();
  private static final int WORST_LAG = PLANTED + Script.values().length;
  private static final int SLOTS = WORST_LAG + 1;

  /** The worst lag is its milliseconds and then its worker's number, in these low bits. */
  private static final int WORKER_BITS = 20;

  static final long LAG_MILLIS_MAX = 1_000;
  private static final double RATE_SHARE_MIN = 0.97;
  static final int BYTES = SLOTS * Long.BYTES;

  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  private final long[] counts = new long[SLOTS];
  private final Load load;
  private boolean steady;

  Figures(Load load) {
    this.load = load;
  }

  void sent(Message message, boolean remote, int hops, long visited) {
    counts[SENT + Layout.of(message).index()]++;
    if (remote) {
      add(Count.REMOTE, 1);
    }
    if (steady && message instanceof Message.DockRelease) {
      add(Count.STEADY_RELEASES, 1);
    }
    if (message instanceof Message.DockRelease && hops >= 6 && Long.bitCount(visited) >= 3) {
      add(Count.LONG_CHAINS, 1);
      add(Count.VERY_LONG_CHAINS, hops > 200 ? 1 : 0);
    } else if (message instanceof Message.Cancel
        || message instanceof Message.Invoice
        || message instanceof Message.Refund) {
      add(Count.OPEN_MATCHES, -1);
    }
  }

  /** Only the two rules that stay open for a shipment's life are counted as open matches. */
  void received(Message message, int node) {
    add(Count.AT_FIRST_NODE, node == 0 ? 1 : 0);
    if (message instanceof Message.Book || message instanceof Message.Debited) {
      add(Count.OPEN_MATCHES, 1);
    } else if (message instanceof Message.Confirm) {
      add(Count.OPEN_MATCHES, -1);
    }
  }

  /** Notes by how much a worker's generator or links trail the load. */
  void behind(int worker, double seconds) {
    counts[WORST_LAG] =
        Math.max(counts[WORST_LAG], (long) (seconds * 1_000) << WORKER_BITS | worker);
  }

  void releasedAfterAck(long nanos) {
    add(Count.OLD_ACKS, nanos > load.hardships().oldAckSeconds() * 1e9 ? 1 : 0);
    if (nanos > MINUTE_NANOS) {
      add(Count.LATE_RELEASES, 1);
      add(Count.STEADY_LATE_RELEASES, steady ? 1 : 0);
    }
  }

  /** The ramp is over, and its messages do not count towards the rate. */
  void open() {
    add(Count.SENT_BY_CLOSE, -messages());
  }

  /** The run is now as old as the longest wait, so flows of every length are ending. */
  void reachSteadyState() {
    steady = true;
  }

  /** Notes the state at the moment at which flows stop being started. */
  void close(long liveActors) {
    steady = false;
    add(Count.ACTORS_AT_CLOSE, liveActors);
    add(Count.OPEN_AT_CLOSE, get(Count.OPEN_MATCHES));
    add(Count.SENT_BY_CLOSE, messages());
  }

  void finish(Generator generator, long cpuNanos) {
    add(Count.CPU_NANOS, cpuNanos);
    add(Count.DUE_BY_CLOSE, generator.dueAfterRamp());
    for (Script script : Script.values()) {
      counts[PLANTED + script.ordinal()] += generator.planted(script);
    }
  }

  void encode(ByteBuffer out) {
    Arrays.stream(counts).forEach(out::putLong);
  }

  void addEncoded(ByteBuffer in) {
    Arrays.setAll(counts, i -> merge(i, in.getLong()));
  }

  void add(Figures other) {
    Arrays.setAll(counts, i -> merge(i, other.counts[i]));
  }

  private long merge(int slot, long other) {
    return slot == WORST_LAG ? Math.max(counts[slot], other) : counts[slot] + other;
  }

  /** Says how the simulators fell short of the load, or is null if they held it. */
  public @Nullable String shortfall() {
    long lagMillis = counts[WORST_LAG] >>> WORKER_BITS;
    double share = (double) get(Count.SENT_BY_CLOSE) / get(Count.DUE_BY_CLOSE);
    return lagMillis <= LAG_MILLIS_MAX && share >= RATE_SHARE_MIN
        ? null
        : String.format(
            Locale.ROOT,
            "they sent %.1f%% of the messages that were due, and thread %d was up to %.1f s behind",
            100 * share,
            counts[WORST_LAG] & ((1 << WORKER_BITS) - 1),
            lagMillis / 1e3);
  }

  private void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
  }

  public long messages() {
    return Arrays.stream(counts, SENT, PLANTED).sum();
  }

  /** How many flows followed that script. */
  public long planted(Script script) {
    return counts[PLANTED + script.ordinal()];
  }

  /** The figures by name, for a run under those rules. */
  public Map<String, Object> summary(String rules) {
    long releases = sentOf(List.of(Message.DockRelease.class));
    List<Class<?>> named =
        Layout.all().stream()
            .<Class<?>>map(Layout::type)
            .filter(
                type ->
                    Pattern.compile("(sends|receives|letter) " + type.getSimpleName() + "\\b")
                        .matcher(rules)
                        .find())
            .toList();
    Map<String, Object> summary = new LinkedHashMap<>();
    summary.put("messages", messages());
    summary.put("messagesPerSecond", Math.round(get(Count.SENT_BY_CLOSE) / load.seconds()));
    summary.put("heldRate", shortfall() == null);
    summary.put("behindMillisMax", counts[WORST_LAG] >>> WORKER_BITS);
    summary.put("betweenNodesShare", share(get(Count.REMOTE), messages()));
    summary.put("matchedShare", share(sentOf(named), messages()));
    summary.put("liveActors", get(Count.ACTORS_AT_CLOSE));
    summary.put("openMatches", get(Count.OPEN_AT_CLOSE));
    summary.put("flows", Arrays.stream(counts, PLANTED, WORST_LAG).sum());
    summary.put("plantedBugs", plantedOf(Script.Outcome.BUG));
    // A shipment's id ends in the number of its script.
    Map<Integer, Long> byScript = new LinkedHashMap<>();
    for (Script script : Script.values()) {
      if (script.outcome() == Script.Outcome.BUG) {
        byScript.put(script.ordinal(), planted(script));
      }
    }
    summary.put("plantedBugsByScript", byScript);
    summary.put("nearMisses", plantedOf(Script.Outcome.NEAR_MISS));
    summary.put("bugsToldToBusyActor", planted(Script.ACK_TO_BUSY_ACTOR));
    summary.put("nearMissesToldToBusyActor", planted(Script.ACK_THROUGH_UNRELATED));
    summary.put("releases", releases);
    summary.put("releasesOverSixHopsAndThreeNodesShare", share(get(Count.LONG_CHAINS), releases));
    summary.put("releasesAMinuteAfterAckShare", share(get(Count.LATE_RELEASES), releases));
    if (load.hardships().awkward()) {
      summary.put("releasesOver200HopsShare", share(get(Count.VERY_LONG_CHAINS), releases));
      // Each such ack sets off two nudges.
      summary.put(
          "keylessAckShare",
          share(
              sentOf(List.of(Message.Nudge.class)) / 2, sentOf(List.of(Message.CaptureAck.class))));
      summary.put("busiestNodeShare", share(get(Count.AT_FIRST_NODE), messages()));
    }
    if (load.hardships().oldAckSeconds() > 0) {
      summary.put("releasesAfterOldAckShare", share(get(Count.OLD_ACKS), releases));
    }
    if (get(Count.STEADY_RELEASES) > 0) {
      summary.put(
          "releasesAMinuteAfterAckSteadyShare",
          share(get(Count.STEADY_LATE_RELEASES), get(Count.STEADY_RELEASES)));
    }
    summary.put(
        "messagesPerWorkerCoreSecond",
        Math.round(messages() * 1e9 / Math.max(1, get(Count.CPU_NANOS))));
    return summary;
  }

  private long sentOf(List<Class<?>> types) {
    return Layout.all().stream()
        .filter(layout -> types.contains(layout.type()))
        .mapToLong(layout -> counts[SENT + layout.index()])
        .sum();
  }

  private long plantedOf(Script.Outcome outcome) {
    return Arrays.stream(Script.values())
        .filter(script -> script.outcome() == outcome)
        .mapToLong(this::planted)
        .sum();
  }

  private static double share(long part, long whole) {
    return Math.round(1000.0 * part / Math.max(1, whole)) / 1000.0;
  }

  private long get(Count count) {
    return counts[count.ordinal()];
  }
}
