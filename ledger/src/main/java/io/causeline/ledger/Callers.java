package io.causeline.ledger;

import io.causeline.ledger.Peers.Call;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells a leader that it cannot be called. Its own entries still commit then, so Raft keeps it, but
 * no other monitor's write reaches it. Only {@link #onWrite} is for any thread.
 */
final class Callers {
  /** A write that has gone unanswered this long is stalled. */
  static final long STALLED_MILLIS = 2_000;

  private final Peers peers;
  private volatile long writtenAtNanos = System.nanoTime();
  private long askedAtNanos = System.nanoTime();
  private List<CompletableFuture<Boolean>> stalled = List.of();

  Callers(Peers peers) {
    this.peers = peers;
  }

  void onWrite() {
    writtenAtNanos = System.nanoTime();
  }

  /**
   * For a monitor that does not lead. Writes that waited for an election must first find the
   * winner.
   */
  void onFollowing() {
    onWrite();
  }

  /** Whether no write has come for a while, though most voters that answer have one waiting. */
  boolean areShutOut(Life leader) {
    if (isRecent(writtenAtNanos, STALLED_MILLIS)) {
      stalled = List.of();
      return false;
    }
    if (!stalled.stream().allMatch(CompletableFuture::isDone)) {
      return false;
    }
    List<Boolean> answers =
        stalled.stream()
            .filter(one -> !one.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    boolean fresh = isRecent(askedAtNanos, STALLED_MILLIS);
    stalled = List.of();
    if (!isRecent(askedAtNanos, STALLED_MILLIS / 2)) {
      askedAtNanos = System.nanoTime();
      stalled =
          leader.voters().stream()
              .filter(voter -> !voter.equals(leader.self()))
              .map(voter -> peers.call(voter.address(), Call.STALLED, Peers.NOTHING))
              .map(reply -> reply.thenApply(json -> Codec.read(json, Boolean.class)))
              .toList();
    }
    return fresh && answers.stream().filter(Boolean::booleanValue).count() > answers.size() / 2;
  }

  private static boolean isRecent(long nanos, long millis) {
    return System.nanoTime() - nanos < TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
