package io.causeline.recorder;

import java.time.Duration;

/** One node's recorder. A stamp is passed as its two longs, {@code id} and {@code bits}. */
public final class Recorder implements AutoCloseable {
  /** Records an actor's start and enters it, so that its set-up can send. */
  public void start(Context context, ActorState actor, long id, long bits) {}

  /** Records that the actor handles a message, and enters that step. */
  public void step(Context context, ActorState actor, Object message, long id, long bits) {}

  /** Enters a step that may yet be stashed. It is recorded at its first send, or by endStep. */
  public void deferStep(Context context, ActorState actor, Object message, long id, long bits) {}

  /** Withdraws a deferred step. Returns false if it is already recorded. */
  public boolean cancelStep(Context context) {
    return false;
  }

  /** Records the deferred step, if one is still waiting. Call it before leaving. */
  public void endStep(Context context) {}

  /** Enters an actor outside any step. Nothing is recorded unless it sends. */
  public void enter(Context context, ActorState actor, BuiltIn why, long id, long bits) {}

  /** Records and enters something that is in the actor's own order but is no step. */
  public void aside(Context context, ActorState actor, Object message, long id, long bits) {}

  /** Leaves a stamp that names the running step itself, as the cause of a later aside. */
  public void mark(Context context) {}

  /** Leaves the stamp for a message. On a thread that has entered nothing, the send is a root. */
  public void send(Context context, Object message) {}

  /** Records and enters a continuation of {@code owner}, which receives its set-up message. */
  public void strand(
      Context context,
      @org.jspecify.annotations.Nullable ActorState owner,
      BuiltIn setUp,
      long id,
      long bits) {}

  /** Records that the running continuation receives a completion or an ask's reply. */
  public void join(Context context, Object message, long id, long bits) {}

  public void fail(Context context, ActorState actor, Throwable failure) {}

  /** Records an actor's end and enters it, so that its death notices can be sent. */
  public void stop(Context context, ActorState actor) {}

  /** Records an undelivered message. Does not change what the thread is doing. */
  public void deadLetter(Context context, String recipient, Object message, long id, long bits) {}

  /** 0 until the node is registered. */
  public int nodeId() {
    return 0;
  }

  /** Tells stamps of this cluster of monitors from any other's. 0 until the node is registered. */
  public int clusterTag() {
    return 0;
  }

  /** Cluster time in microseconds. */
  public long now() {
    return 0;
  }

  /** Says that a peer with no agent is present, or is no longer. */
  public void unmonitoredPeer(String address, boolean present) {}

  /** Says that a monitored peer has been removed from the application's cluster. */
  public void peerGone(int nodeId) {}

  /** Says that something went unrecorded just now. */
  public void loss(String reason) {}

  /** Says that this node cannot be recorded exactly, from now until it ends. */
  public void blind(String reason) {}

  /** Waits for the first plan, but not once every monitor has refused. Returns whether it came. */
  public boolean awaitPlan(Duration limit) {
    return false;
  }

  /** Sends what is left and says goodbye, within half a second. */
  @Override
  public void close() {}
}
