package io.causeline.recorder;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Records one node's events. A stamp is passed as its two longs, {@code id} and {@code bits}; both
 * are 0 for a message that came with none.
 *
 * <p>A call that enters something replaces what the thread was doing, so callers put it between
 * {@link Context#push} and {@link Context#pop}. No call locks or waits, and none allocates once the
 * actor, the thread and the message's class have been seen under the current plan.
 */
public final class Recorder implements AutoCloseable {
  private final Scribe scribe;
  private final Lifecycle lifecycle;
  private final ThreadLocal<ActorState> threads = new ThreadLocal<>();

  /** The side of a recorder that the sender provides. */
  interface Lifecycle {
    boolean awaitPlan(Duration limit);

    void close();
  }

  Recorder(Scribe scribe, Lifecycle lifecycle) {
    this.scribe = scribe;
    this.lifecycle = lifecycle;
  }

  /**
   * Records an actor's start and enters it, so that its set-up can send. The stamp is the spawn's:
   * 0 where nothing caused the start, and {@link Stamp#UNKNOWN} where the cause is not known.
   */
  public void start(Context context, ActorState actor, long id, long bits) {
    long cause = actor.entityType == null ? id : Stamp.NONE;
    scribe.record(context, enter(context, actor), RecordKind.START, null, cause, bits);
  }

  /** Records that the actor handles a message, and enters that step. */
  public void step(Context context, ActorState actor, Object message, long id, long bits) {
    Activity activity = enter(context, actor);
    actor.step++;
    scribe.record(context, activity, RecordKind.STEP, message, received(id), bits);
  }

  /**
   * Enters a step that may yet be stashed. It is recorded, and timed, at its first send or by
   * {@link #endStep}.
   */
  public void deferStep(Context context, ActorState actor, Object message, long id, long bits) {
    defer(enter(context, actor), RecordKind.STEP, message, received(id), bits);
  }

  /** Withdraws a deferred step, and leaves it. Returns false if it is already recorded. */
  public boolean cancelStep(Context context) {
    Activity activity = context.current();
    if (activity.deferred != RecordKind.STEP) {
      return false;
    }
    // The handler may still send, which then belongs to the step that the actor has reached.
    defer(activity, RecordKind.ASIDE, BuiltIn.SIGNAL, Stamp.NONE, 0);
    return true;
  }

  /** Records the deferred step, if one is still waiting. Call it before leaving. */
  public void endStep(Context context) {
    Activity activity = context.current();
    if (activity.deferred == RecordKind.STEP) {
      recordDeferred(context, activity);
    }
  }

  /** Enters an actor outside any step. Nothing is recorded unless it sends. */
  public void enter(Context context, ActorState actor, BuiltIn why, long id, long bits) {
    defer(enter(context, actor), RecordKind.ASIDE, why, id, bits);
  }

  /** Records and enters something that is in the actor's own order but is no step. */
  public void aside(Context context, ActorState actor, Object message, long id, long bits) {
    scribe.record(context, enter(context, actor), RecordKind.ASIDE, message, id, bits);
  }

  /** Leaves a stamp that names the running step itself, as the cause of a later aside. */
  public void mark(Context context) {
    Activity activity = context.current();
    if (activity.actor == null) {
      context.leaveStamp(Stamp.UNKNOWN, 0);
      return;
    }
    if (activity.deferred != null) {
      recordDeferred(context, activity);
    }
    context.leaveStamp(activity.head, Stamp.tick(activity.clock, Stamp.OWN));
  }

  /** Leaves the stamp for a message. On a thread that has entered nothing, the send is a root. */
  public void send(Context context, Object message) {
    Activity activity = context.current();
    ActorState actor = activity.actor;
    if (actor == null) {
      recordAlone(context, RecordKind.ROOT, message, Stamp.NONE, 0);
      return;
    }
    if (activity.deferred != null) {
      recordDeferred(context, activity);
    }
    scribe.send(context, activity, actor, message);
  }

  /**
   * Records and enters a continuation, which receives its set-up message.
   *
   * @param owner the actor that set it up, if one did
   */
  public void strand(
      Context context, @Nullable ActorState owner, BuiltIn setUp, long id, long bits) {
    boolean ownerless = owner == null || owner.type == Catalog.THREAD;
    Activity activity = enterStrand(context, owner == null || ownerless ? thread() : owner);
    scribe.record(context, activity, RecordKind.STRAND, setUp, received(id), bits);
  }

  /** Records that the running continuation receives a completion or an ask's reply. */
  public void join(Context context, Object message, long id, long bits) {
    if (!context.onStrand()) {
      throw new IllegalStateException("a join needs a running continuation");
    }
    scribe.record(context, context.current(), RecordKind.JOIN, message, received(id), bits);
  }

  /** Records a failure and enters it. Called within the step that failed, it has that cause. */
  public void fail(Context context, ActorState actor, Throwable failure) {
    conclude(context, actor, RecordKind.FAIL, failure);
  }

  /** Records an actor's end and enters it, so that its death notices can be sent. */
  public void stop(Context context, ActorState actor) {
    conclude(context, actor, RecordKind.STOP, null);
  }

  /** Records an undelivered message. Does not change what the thread is doing, or its stamp. */
  public void deadLetter(Context context, Object message, long id, long bits) {
    long stampId = context.stampId();
    long stampBits = context.stampBits();
    recordAlone(context, RecordKind.DEAD_LETTER, message, received(id), bits);
    context.leaveStamp(stampId, stampBits);
  }

  /** 0 until the node is registered. */
  public int nodeId() {
    Registration registration = scribe.registration();
    return registration == null ? 0 : registration.node();
  }

  /** Tells stamps of this cluster of monitors from any other's. 0 until the node is registered. */
  public int clusterTag() {
    Registration registration = scribe.registration();
    return registration == null ? 0 : Long.hashCode(registration.cluster()) | 1;
  }

  /** Cluster time in microseconds; 0 until the node is registered. */
  public long now() {
    Registration registration = scribe.registration();
    return registration == null ? 0 : registration.clock().now();
  }

  /** Says that a peer with no agent is present, or is no longer. */
  public void unmonitoredPeer(String address, boolean present) {
    scribe.losses.unmonitoredPeer(address, present);
  }

  /** Says that a monitored peer has been removed from the application's cluster. */
  public void peerGone(int nodeId) {
    long now = now();
    if (now != 0 && nodeId > 0) {
      scribe.losses.peerGone(nodeId, now);
    }
  }

  /** Says that something went unrecorded just now. */
  public void loss(String reason) {
    scribe.losses.once(reason);
  }

  /** Says that this node cannot be recorded exactly, from now until it ends. */
  public void blind(String reason) {
    scribe.losses.fromNowOn(reason);
  }

  /** Waits for the first plan, but not once every monitor has failed. Returns whether it came. */
  public boolean awaitPlan(Duration limit) {
    return lifecycle.awaitPlan(limit);
  }

  /** Sends what is left and says goodbye, within half a second. */
  @Override
  public void close() {
    lifecycle.close();
  }

  /** A message that arrives with no stamp is never a root. */
  private static long received(long id) {
    return id == Stamp.NONE ? Stamp.UNKNOWN : id;
  }

  private Activity enter(Context context, ActorState actor) {
    // A deferred step that this one interrupts or replaces began first.
    for (int level = 0; level <= context.depth(); level++) {
      Activity outer = context.at(level);
      if (outer.deferred == RecordKind.STEP && outer.actor == actor) {
        recordDeferred(context, outer);
      }
    }
    Activity activity = context.current();
    if (activity.deferred != null) {
      activity.forgetDeferred();
    }
    activity.actor = actor;
    activity.onStrand = false;
    return activity;
  }

  private static Activity enterStrand(Context context, ActorState owner) {
    Activity activity = context.current();
    activity.clear();
    activity.actor = owner;
    activity.onStrand = true;
    activity.latest = Stamp.NONE;
    activity.clock = 0;
    return activity;
  }

  private static void defer(
      Activity activity, RecordKind kind, Object message, long id, long bits) {
    activity.deferred = kind;
    activity.deferredMessage = message;
    activity.deferredId = id;
    activity.deferredBits = bits;
  }

  private void recordDeferred(Context context, Activity activity) {
    RecordKind kind = activity.deferred;
    Object message = activity.deferredMessage;
    activity.forgetDeferred();
    if (kind != null && activity.actor != null) {
      activity.actor.step += kind == RecordKind.STEP ? 1 : 0;
      scribe.record(context, activity, kind, message, activity.deferredId, activity.deferredBits);
    }
  }

  private void conclude(
      Context context, ActorState actor, RecordKind kind, @Nullable Object failure) {
    Activity activity = context.current();
    boolean within = activity.actor == actor && !activity.onStrand;
    if (within && activity.deferred != null) {
      recordDeferred(context, activity);
    }
    long cause = within ? activity.head : Stamp.NONE;
    long bits = Stamp.tick(within ? activity.clock : 0, Stamp.OWN);
    scribe.record(context, enter(context, actor), kind, failure, cause, bits);
  }

  /** Records an event that is in no order but its own, and leaves its stamp. */
  private void recordAlone(Context context, RecordKind kind, Object message, long id, long bits) {
    context.push();
    try {
      Activity activity = enterStrand(context, thread());
      scribe.record(context, activity, kind, message, id, bits);
      context.leaveStamp(activity.latest, Stamp.tick(activity.clock, 0));
    } finally {
      context.pop();
    }
  }

  private ActorState thread() {
    String name = Thread.currentThread().getName();
    ActorState known = threads.get();
    if (known == null || !known.id.equals(name)) {
      known = new ActorState(null, name, Catalog.THREAD, String::new);
      threads.set(known);
    }
    return known;
  }
}
