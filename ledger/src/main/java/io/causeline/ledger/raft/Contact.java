package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.group.ReplicaStatus;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.PeerCalls.Call;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Mends one instance's connections to other voters. Only {@link #answer} is for any thread. */
public final class Contact {
  /** Long enough for the leader to close its old connection and use the new one. */
  private static final long COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int COMPLAINTS_MAX = 4;

  private final RaftInstance instance;
  private final PeerCalls peers;
  private final Canvass canvass;
  private List<Voter> answering = List.of();
  private long complaintDueNanos = System.nanoTime();
  private int complaints;
  private boolean wasLed;
  private final Map<Voter, CompletableFuture<ReplicaStatus>> silent = new HashMap<>();

  public Contact(RaftInstance instance, PeerCalls peers) {
    this.instance = instance;
    this.peers = peers;
    canvass = new Canvass(instance, peers);
  }

  /** Any thread may use it. */
  public Canvass canvass() {
    return canvass;
  }

  public void onLed() {
    canvass.keepOpen();
    answering = canvass.connected();
    wasLed = true;
    complaints = 0;
  }

  /** An election needs each voter that has begun to answer. Connections that work are kept. */
  public void onLeaderless(List<ReplicaStatus> answers) {
    complaints = 0;
    if (wasLed) {
      // They may have been refused since, as when a certificate's authority is taken out.
      canvass.open();
      wasLed = false;
    }
    List<Voter> before = answering;
    answering = answers.stream().map(ReplicaStatus::self).toList();
    answering.stream().filter(one -> !before.contains(one)).forEach(instance::reconnect);
  }

  /**
   * Asks a leader that sends nothing to connect again. Returns true once that has failed several
   * times though the leader could call this monitor, so that only a new instance can help. A
   * monitor that cannot be called keeps its vote, since it could not get a new one.
   */
  public boolean isIgnoredBy(Voter leader) {
    if (System.nanoTime() - complaintDueNanos >= 0) {
      boolean called =
          peers
              .call(leader.address(), Call.UNHEARD, Codec.write(instance.self()))
              .handle((reply, failure) -> failure == null)
              .join();
      complaints = called ? complaints + 1 : 0;
      complaintDueNanos = System.nanoTime() + (called ? COMPLAINT_NANOS : 0);
    }
    return complaints >= COMPLAINTS_MAX;
  }

  /**
   * For a leader: whether a voter that does not answer it has gone on in a later generation. A
   * forced recovery can give up a majority that is only cut off, and nothing else would tell it.
   */
  public boolean isSuperseded(long clusterId, long generation) {
    List<Voter> unheard =
        instance.voters().stream()
            .filter(one -> !one.equals(instance.self()) && !instance.senders().hears(one))
            .toList();
    silent.keySet().retainAll(unheard);
    for (Voter voter : unheard) {
      CompletableFuture<ReplicaStatus> asked = silent.get(voter);
      if (asked != null && !asked.isDone()) {
        continue;
      }
      ReplicaStatus answer = asked == null ? null : asked.exceptionally(none -> null).join();
      if (answer != null
          && answer.clusterId() == clusterId
          && answer.position().generation() > generation) {
        return true;
      }
      silent.put(
          voter,
          peers
              .call(voter.address(), Call.STANDING, PeerCalls.NOTHING)
              .thenApply(json -> Codec.read(json, ReplicaStatus.class)));
    }
    return false;
  }

  /** The leader's side. It fails unless the voter can be called. */
  public byte[] answer(Voter unheard) throws IOException {
    if (!instance.leading()) {
      throw new IOException("not the leader");
    }
    peers.call(unheard.address(), Call.STANDING, PeerCalls.NOTHING).join();
    instance.reconnect(unheard);
    return PeerCalls.NOTHING;
  }
}
