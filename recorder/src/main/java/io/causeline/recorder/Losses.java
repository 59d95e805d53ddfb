package io.causeline.recorder;

import io.causeline.wire.Notice;
import io.causeline.wire.Notice.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What a node has to own up to. Any thread raises a flag; the sender lowers it when it ends a batch
 * and declares a loss for that batch's whole time, so no thread has to agree with it on a clock.
 */
final class Losses {
  private static final int GONE_MAX = 4096;

  private final AtomicBoolean stepsDropped = new AtomicBoolean();
  private final AtomicBoolean eventsDropped = new AtomicBoolean();
  private final AtomicBoolean missedAtStart = new AtomicBoolean();
  private final AtomicReference<@Nullable String> other = new AtomicReference<>();
  private final Set<String> unmonitored = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable String> departedPeer = new AtomicReference<>();
  private final Map<Integer, Long> gone = new ConcurrentHashMap<>();
  private volatile @Nullable String blindness;
  private @Nullable String lastPeer;

  void dropped(boolean watched) {
    raise(watched ? eventsDropped : stepsDropped);
  }

  /** Something happened while the node was not recording. */
  void missed() {
    raise(missedAtStart);
  }

  /** Reads first, so that threads which all drop at once do not fight over the flag's line. */
  private static void raise(AtomicBoolean flag) {
    if (!flag.get()) {
      flag.set(true);
    }
  }

  void once(String reason) {
    other.set(reason);
  }

  void fromNowOn(String reason) {
    blindness = reason;
  }

  void unmonitoredPeer(String address, boolean present) {
    if (present) {
      unmonitored.add(address);
    } else if (unmonitored.contains(address)) {
      departedPeer.set(address);
      unmonitored.remove(address);
    }
  }

  void peerGone(int node, long clock) {
    if (gone.size() < GONE_MAX) {
      gone.putIfAbsent(node, clock);
    }
  }

  /** Declares a peer with no agent once more, after the batches that did so were dropped. */
  void repeatPeer() {
    departedPeer.compareAndSet(null, lastPeer);
  }

  /** Node ids mean nothing to another cluster of monitors. */
  void forgetGone() {
    gone.clear();
  }

  /** Whether anything was missed since the last call. */
  boolean takeMissed() {
    return missedAtStart.getAndSet(false);
  }

  /** Lowers the flags. The clock is read after that, so each loss ends after its last event. */
  List<Notice> take(long from, ClusterClock clock) {
    boolean steps = stepsDropped.getAndSet(false);
    boolean events = eventsDropped.getAndSet(false);
    String reason = other.getAndSet(null);
    String lasting = blindness;
    String peer =
        unmonitored.isEmpty() ? null : unmonitored.stream().min(String::compareTo).orElse(null);
    String departed = departedPeer.getAndSet(null);
    long to = Math.max(from, clock.now());

    List<Notice> notices = new ArrayList<>();
    if (events || steps) {
      Scope scope = events ? Scope.ALL : Scope.STEPS;
      notices.add(new Notice.Loss(from, to, scope, "the agent's ring was full"));
    }
    if (reason != null) {
      notices.add(new Notice.Loss(from, to, Scope.ALL, reason));
    }
    if (lasting != null) {
      notices.add(new Notice.Loss(from, to, Scope.ALL, lasting));
    }
    if (peer != null || departed != null) {
      lastPeer = peer != null ? peer : departed;
      String named = "peer " + lastPeer + " has no agent, or its agent has not reached a monitor";
      notices.add(new Notice.Loss(from, to, Scope.PEER, named));
    }
    for (int node : gone.isEmpty() ? List.<Integer>of() : List.copyOf(gone.keySet())) {
      Long since = gone.remove(node);
      if (since != null) {
        notices.add(new Notice.Gone(node, since));
      }
    }
    return notices;
  }
}
