package io.causeline.recorder;

import static java.util.Objects.requireNonNull;

import io.causeline.recorder.base.Locator;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.base.ThreadNames;
import io.causeline.recorder.fields.Collected;
import io.causeline.recorder.fields.LoadedClasses;
import io.causeline.recorder.fields.SendFinder;
import io.causeline.recorder.jit.Stable;
import io.causeline.recorder.launch.ShipperKeeper;
import io.causeline.recorder.ring.Payload;
import io.causeline.wire.EventKind;
import io.causeline.wire.LossCause;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Undelivered;
import io.causeline.wire.batch.IdCodes;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records one node's events. A stamp is passed as its two longs, {@code id} and {@code bits}; both
 * are 0 for a message that came with none.
 *
 * <p>A call that enters something replaces what the thread was doing, so callers put it between
 * {@link Context#push} and {@link Context#pop}. No call waits, none locks once its actor has
 * started and has its class, and none allocates once the actor, the thread and the message's class
 * have been seen under the current plan.
 */
public final class Recorder implements AutoCloseable {
  @Stable final RecordWriter recordWriter;
  private final Lifecycle lifecycle;

  /** A cache by name of the stand-in actors of roots, dead letters and ownerless strands. */
  private final AtomicReferenceArray<@Nullable ThreadState> threads =
      new AtomicReferenceArray<>(512);

  private final ActorState framework =
      new ActorState(null, "(framework)", AppliedPlan.THREAD, () -> "");

  /** The owner of a continuation that any actor may have set up. */
  public final ActorState unknownGiver =
      new ActorState(null, "(unknown)", AppliedPlan.THREAD, () -> "");

  /** The side of a recorder that the sender provides. */
  public interface Lifecycle {
    default void beginConnecting() {}

    default void connect() {}

    boolean awaitPlan(Duration limit);

    void suspend(boolean suspended);

    void close();
  }

  public Recorder(RecordWriter recordWriter, Lifecycle lifecycle) {
    this.recordWriter = recordWriter;
    this.lifecycle = lifecycle;
    unknownGiver.setParent(AppliedPlan.ANY_GIVER);
  }

  /**
   * Records an actor's start and enters it, so that its set-up can send. The stamp is the spawn's:
   * 0 where nothing caused the start, and {@link Stamp#UNKNOWN} where the cause is not known.
   */
  public void start(Context context, ActorState actor, long id, long bits) {
    if (actor.entityType != null || actor.identity != 0) {
      recordWriter.ties.hostEntity();
    }
    long cause = actor.entityType == null ? id : Stamp.NONE;
    recordWriter.record(context, enter(context, actor), RecordKind.START, null, cause, bits);
  }

  /** The same, for an actor that may turn out to be persistent until {@link #closeStart}. */
  public void openStart(Context context, ActorState actor, long id, long bits) {
    actor.startOpen = recordWriter.ties.hasPersistence() && actor.identity == 0;
    start(context, actor, id, bits);
  }

  /** Puts an entity's start, which is recorded next, after a send that does not cause it. */
  public void waitToStart(Context context, ActorState entity, long id, long bits) {
    Activity activity = enter(context, entity);
    recordWriter.record(context, activity, RecordKind.WAIT, BuiltIn.SPAWN, received(id), bits);
  }

  /**
   * Gives the actor's records the identity that it has now, if any. Returns false if it had to
   * {@link #startAgain} instead. Does not change what the thread is doing.
   */
  public boolean closeStart(Context context, ActorState actor) {
    if (actor.identity != 0) {
      recordWriter.ties.hostEntity();
    }
    boolean inTime = recordWriter.closeStart(actor);
    if (!inTime) {
      startAgain(context, actor);
    }
    return inTime;
  }

  /**
   * Records that an actor which has started goes on as an incarnation of a persistent one. No rule
   * sees this start. Does not change what the thread is doing.
   */
  public void startAgain(Context context, ActorState actor) {
    recordWriter.ties.hostEntity();
    context.push();
    try {
      Activity activity = enter(context, actor);
      recordWriter.record(context, activity, RecordKind.START, BuiltIn.PERSISTED, Stamp.NONE, 0);
    } finally {
      context.pop();
    }
  }

  /** Replaces the actor's class, for runtimes that learn it only once the actor is set up. */
  public void retype(ActorState actor, Class<?> type) {
    recordWriter.retype(actor, type);
  }

  /**
   * Says that the actor's class will stay pending for a while, so that its records need not wait.
   */
  public void releaseEarly(ActorState actor) {
    recordWriter.releaseEarly(actor);
  }

  /** Reads a message's fields now, for a later {@link #step} that is given the result instead. */
  public Object snapshot(Context context, ActorState actor, Object message) {
    return recordWriter.snapshot(context, actor, message);
  }

  /** Whether a rule may name the actor's receive of this message, or with none, its start. */
  public boolean watchesBeginning(ActorState actor, @Nullable Object message) {
    return recordWriter.watchesBeginning(actor, message);
  }

  /** Whether any rule or {@code show} is installed. */
  public boolean hasRules() {
    Recording current = recordWriter.recording();
    return current != null && !current.appliedPlan().noRules;
  }

  /** Whether a rule names the send of this message, if the framework has made it. */
  public boolean watchesFrameworksSend(Object message) {
    return recordWriter.watchesSend(framework, message);
  }

  public boolean watchesSend(ActorState sender, Object message) {
    return recordWriter.watchesSend(sender, message);
  }

  /** Whether a rule would name this receive, on a {@link #strand} with this owner. */
  public boolean watchesReply(@Nullable ActorState owner, Object reply) {
    Recording current = recordWriter.recording();
    return current != null
        && current.appliedPlan().readerOf(actorOfStrand(owner, false)).wouldWatchReceive(reply);
  }

  /** What can stand for a message in anybody's later receive. Null if a rule needs it itself. */
  public @Nullable Collected standInForReceive(Object message) {
    Recording current = recordWriter.recording();
    if (current == null) {
      return null;
    }
    AppliedPlan applied = current.appliedPlan();
    return applied.mayNameReceive.of(message) == 0
        ? new Collected(message.getClass(), Map.of())
        : applied.fixedPartOf(applied.readerOf(actorOfStrand(null, false)), message);
  }

  /**
   * Counts the callbacks that run with such a reply before its receive is recorded. If the JVM is
   * killed while there is one, rules on receives lose its last moment.
   *
   * @param earliest the receive, or the send if that is recorded with it. Then all rules do
   */
  public void countOwedReplies(EventKind earliest, int change) {
    recordWriter.losses.countOwedReplies(earliest, change);
  }

  /** Counts the running handlers whose step is not written yet. A kill may then hide an order. */
  public void countOwedSteps(int change) {
    recordWriter.losses.countOwedSteps(change);
  }

  public boolean owesReplies() {
    return recordWriter.losses.owesReplies();
  }

  /** Whether a rule names the actor's writing of this event. */
  public boolean watchesWrite(ActorState actor, Object event) {
    return recordWriter.watches(actor, EventKind.PERSIST, event);
  }

  /** Records that the actor handles a message, and enters that step. */
  public void step(Context context, ActorState actor, Object message, long id, long bits) {
    Activity activity = enter(context, actor);
    recordWriter.record(context, activity, RecordKind.STEP, message, received(id), bits);
    actor.step++;
  }

  /** The same for a message that may yet be stashed. It is tentative until {@link #settleStep}. */
  public void holdStep(
      Context context, ActorState actor, Object message, long id, long bits, HeldRecord hold) {
    Activity activity = enter(context, actor);
    hold.clear();
    recordWriter.record(context, activity, RecordKind.STEP, message, received(id), bits, hold);
    actor.step++;
  }

  /** Says whether that was a step. Call it before the actor sends or records anything else. */
  public void settleStep(Context context, ActorState actor, HeldRecord hold, boolean handled) {
    if (!handled) {
      actor.step--;
    }
    hold.settle(context.current(), actor, handled);
  }

  /**
   * Enters an actor outside any step. Nothing is recorded unless it sends. The stamp is 0, or one
   * that {@link #mark} left.
   */
  public void enter(Context context, ActorState actor, BuiltIn why, long id, long bits) {
    Activity activity = enter(context, actor);
    activity.deferred = why;
    activity.deferredId = id;
    activity.deferredBits = bits;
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
      root(context, ThreadNames.current(), message, false);
      return;
    }
    if (isBackAtWrite(activity, actor) && watchesSend(actor, message)) {
      goOnInStep(activity, actor);
    } else if (activity.deferred != null) {
      recordDeferred(context, activity);
    }
    recordWriter.send(context, activity, actor, message);
  }

  /**
   * Records that the running actor has persisted this or left it unhandled, if a rule asks. Returns
   * the record, or else {@link Stamp#NONE}.
   */
  public long note(Context context, EventKind event, Object message) {
    return note(context, event, message, Sites.NONE);
  }

  /** The same with the line that has asked for it. */
  public long note(Context context, EventKind event, Object message, int site) {
    ActorState actor = context.actor();
    if (actor == null || !recordWriter.watches(actor, event, message)) {
      return Stamp.NONE;
    }
    if (isBackAtWrite(context.current(), actor)) {
      goOnInStep(context.current(), actor);
    }
    Activity activity = entered(context);
    return recordWriter.note(context, activity, actor, event, message, site);
  }

  /** Makes a {@code persists} that was just noted the cause of what the running actor does next. */
  public void followPersists(Context context, long record) {
    entered(context).head = record;
  }

  /** Adds one of several {@code persists} of one write to the causes of what it does next. */
  public void joinPersists(Context context, long record) {
    join(context, BuiltIn.PERSISTED, record, Stamp.tick(entered(context).clock, Stamp.OWN));
  }

  /** False if {@link #omit} would record nothing for this message's class, whatever the event. */
  public boolean mayWatchOmitted(Object message) {
    Recording current = recordWriter.recording();
    return current != null && current.appliedPlan().mayNameUnrecorded.of(message) != 0;
  }

  /**
   * Owns up to an event if it is never recorded and a rule names it; see {@link UnrecordedEvents}.
   * Does not change what the thread is doing.
   */
  public void omit(Context context, @Nullable ActorState actor, EventKind event, Class<?> type) {
    ActorState whose = actor == null ? framework : actor;
    omit(context, whose, type, events -> events.reading(framework, event, type));
  }

  /** The same for the send of a message that went inside an envelope of the application's. */
  public void omitSendInside(Context context, Class<?> envelope, Class<?> type) {
    omit(context, framework, envelope, events -> events.ofExtracted(framework, envelope, type));
  }

  private void omit(
      Context context, ActorState whose, Class<?> type, Function<UnrecordedEvents, Reading> which) {
    if (recordWriter.watchesOmitted(whose, which)) {
      context.push();
      try {
        enterThread(context, framework);
        recordWriter.omit(context, context.current(), whose, which, type);
      } finally {
        context.pop();
      }
    }
  }

  /**
   * Records where the running actor is in its journal, by a mark that {@link Mark#hasJournalState}.
   */
  public void journal(Context context, Mark mark, JournalState state) {
    recordWriter.ties.hostEntity();
    Activity activity = entered(context);
    recordWriter.mark(context, activity, mark, state);
    if (mark.writesJournal()) {
      noteWriting(activity);
    }
  }

  public GoneRecorder gone() {
    return new GoneRecorder(this, recordWriter);
  }

  public CrossingRecorder crossings() {
    return new CrossingRecorder(this, recordWriter);
  }

  /** Gives named sends and failures their source lines. Call it before anything is recorded. */
  public void locateWith(Locator locator) {
    recordWriter.locator = locator;
  }

  /** Lets it find the classes of loaders that name no class path. Call it as early. */
  public void findClassesAmong(Supplier<Class<?>[]> loaded) {
    recordWriter.loadedClasses = new LoadedClasses(loaded, recordWriter.foundNames::add);
  }

  /** A rule may name the kind before any of its entities has started. */
  public void hasEntityType(String name) {
    recordWriter.foundNames.add(name);
  }

  /** Lets it tell the application's messages from its other classes. Call it as early. */
  public void findSendsWith(SendFinder finder) {
    recordWriter.sendFinder = finder;
  }

  /** Leaves the stamp of a send with no past. Does not change what this thread is doing. */
  public void root(Context context, String thread, Object message) {
    // A tracer carries the span of a set-up over to the thread that runs the continuation.
    root(context, thread, message, message != BuiltIn.TASK && message != BuiltIn.CALLBACK);
  }

  private void root(Context context, String thread, Object message, boolean ofAnotherThread) {
    Payload payload = context.payload();
    payload.isOfAnotherThread = ofAnotherThread;
    context.push();
    try {
      Activity activity = enterStrand(context, thread(thread));
      recordWriter.record(context, activity, RecordKind.ROOT, message, Stamp.NONE, 0);
      recordWriter.leaveStamp(context, activity);
    } finally {
      payload.isOfAnotherThread = false;
      context.pop();
    }
  }

  /**
   * Records and enters a continuation, which receives its set-up message.
   *
   * @param owner the actor that set it up, if one did
   */
  public void strand(
      Context context, @Nullable ActorState owner, BuiltIn setUp, long id, long bits) {
    strand(context, owner, false, setUp, id, bits);
  }

  /** The same, with what {@link Context#followsNoRead} said where it was set up. */
  public void strand(
      Context context,
      @Nullable ActorState owner,
      boolean followsNoRead,
      BuiltIn setUp,
      long id,
      long bits) {
    Activity activity = enterStrand(context, actorOfStrand(owner, followsNoRead));
    recordWriter.record(context, activity, RecordKind.STRAND, setUp, received(id), bits);
  }

  private ActorState actorOfStrand(@Nullable ActorState owner, boolean followsNoRead) {
    ActorState actor =
        giverOf(owner) != null ? requireNonNull(owner) : unreadThread(ThreadNames.current());
    return followsNoRead ? actor : ThreadState.afterRead(actor);
  }

  /** Enters a new strand of a thread's own. Its sends are roots, in order with its waits. */
  public void thread(Context context, String name) {
    enterThread(context, unreadThread(name));
  }

  /** Gives the strand of a thread's own, which has been entered, the thread's present name. */
  public void renameThread(Context context, String name) {
    Activity activity = context.current();
    ActorState named = activity.actor;
    if (activity.ofThread && named != null && !named.id.equals(name)) {
      rename(context, named, name);
    }
  }

  /** Calls the running thread so from its next send on, or with null by its own name again. */
  public void nameThread(Context context, @Nullable String name) {
    ThreadNames.give(name);
    Activity activity = context.current();
    if (activity.actor instanceof ThreadState named) {
      rename(context, named, ThreadNames.current());
      if (!activity.ofThread) {
        // A strand's sends bear the name of the record before them.
        recordWriter.resume(context, entered(context));
      }
    }
  }

  private void rename(Context context, ActorState named, String name) {
    Activity activity = context.current();
    ThreadState renamed =
        named.parent == null ? unreadThread(name) : ThreadState.of(name, named.parent);
    activity.actor = context.followsNoRead() ? renamed : ThreadState.afterRead(renamed);
    activity.underOldName = activity.latest;
  }

  private static void enterThread(Context context, ActorState thread) {
    Activity activity = enterStrand(context, thread);
    activity.ofThread = true;
    activity.head = Stamp.NONE;
    activity.generation = 0;
  }

  /** Whether a thread's next built-in send would name this record, as its last one did. */
  public boolean isFresh(Context context, long record) {
    return recordWriter.isFresh(context.current(), record);
  }

  /** Records the receipt of a completion or an ask's reply, which causes what follows. */
  public void join(Context context, Object message, long id, long bits) {
    recordWriter.take(context, entered(context), RecordKind.JOIN, message, received(id), bits);
  }

  /** Records a read that comes after this send, which does not cause what follows. */
  public void waited(Context context, Object message, long id, long bits) {
    recordWriter.take(context, entered(context), RecordKind.WAIT, message, received(id), bits);
  }

  /**
   * Leaves a continuation that has run for too long, and goes on as a strand of its thread. It is
   * then unknown whether it still acts for its owner.
   */
  public void overrun(Context context, String thread) {
    send(context, BuiltIn.LONG_TASK);
    ThreadState standIn = ThreadState.of(thread, giverOf(context.actor()));
    enterThread(context, context.followsNoRead() ? standIn : ThreadState.afterRead(standIn));
    recordWriter.record(
        context,
        context.current(),
        RecordKind.OVERRUN,
        BuiltIn.LONG_TASK,
        context.stampId(),
        context.stampBits());
  }

  /** Records a failure and enters it. Called within the step that failed, it has that cause. */
  public void fail(Context context, ActorState actor, Throwable failure) {
    conclude(context, actor, RecordKind.FAIL, failure);
  }

  /** Records an actor's end and enters it, so that its death notices can be sent. */
  public void stop(Context context, ActorState actor) {
    conclude(context, actor, RecordKind.STOP, null);
  }

  /**
   * Records an undelivered message on a strand of its own, and leaves its stamp. Does not change
   * what the thread is doing.
   *
   * @param findGone records on that strand whose end the message has missed, if anybody's
   */
  public void deadLetter(Context context, Object message, long id, long bits, Runnable findGone) {
    deadLetter(context, message, id, bits, findGone, null);
  }

  /** The same, for a message that was sent to something other than an actor. */
  public void deadLetter(
      Context context,
      Object message,
      long id,
      long bits,
      Runnable findGone,
      @Nullable Undelivered to) {
    context.push();
    try {
      thread(context, to == null ? ThreadNames.current() : to.threadName);
      findGone.run();
      Activity activity = context.current();
      recordWriter.record(context, activity, RecordKind.DEAD_LETTER, message, received(id), bits);
      context.leaveStamp(activity.latest, Stamp.tick(activity.clock, 0));
    } finally {
      context.pop();
    }
  }

  /** 0 until the node is registered. */
  public int nodeId() {
    Registration registration = recordWriter.registration();
    return registration == null ? 0 : registration.node();
  }

  /** Tells stamps of this cluster of monitors from any other's. 0 until the node is registered. */
  public int clusterTag() {
    Registration registration = recordWriter.registration();
    return registration == null ? 0 : Long.hashCode(registration.cluster()) | 1;
  }

  /** For names that all nodes of this cluster of monitors must code alike. */
  public IdCodes idCodes() {
    Registration registration = recordWriter.registration();
    return registration == null ? IdCodes.OPEN : new IdCodes(registration.cluster());
  }

  /** Has a task run whenever {@link #clusterTag} may have changed. It replaces any earlier one. */
  public void afterRegistering(Runnable task) {
    recordWriter.afterRegistering = task;
  }

  /** Cluster time in microseconds; 0 until the node is registered. */
  public long now() {
    Registration registration = recordWriter.registration();
    return registration == null ? 0 : registration.clock().now();
  }

  /** A stamp's first long for an unknown past that can grow no more. */
  public long unknownNow() {
    return recordWriter.unknownNow();
  }

  /** A stamp's first long, as another node may get it. */
  public long forPeer(long id) {
    return Stamp.isDated(id) ? recordWriter.dated(id) : id;
  }

  /** Promises to call {@link #associated} for every peer. Without it, any node may be one. */
  public void watchesPeers() {
    recordWriter.ties.watch();
  }

  /** Names a monitored peer, before any message passes between the two in either direction. */
  public void associated(int nodeId) {
    recordWriter.ties.associate(nodeId);
  }

  /**
   * Says that no message can pass to or from a peer until it is {@link #associated} again.
   *
   * @param removed whether its cluster has removed it
   */
  public void parted(int nodeId, boolean removed) {
    recordWriter.ties.part(nodeId, now(), removed);
  }

  /** Says that the application has what it takes to use a journal. */
  public void canPersist() {
    recordWriter.ties.canPersist();
  }

  /** Says that the actor system with this home has seen a member of its cluster come up. */
  public void memberUp(int home, long uid) {
    recordWriter.ties.members().add(home, uid);
  }

  /** Says that a peer with no agent is present, or is no longer. */
  public void unmonitoredPeer(String address, boolean present) {
    recordWriter.losses.unmonitoredPeer(address, present);
  }

  /** Says that this node has left a peer with no agent, which may run on. */
  public void lostSightOfPeer(String address) {
    recordWriter.losses.lostSightOfPeer(address);
  }

  /** Says that a monitored peer has been removed from the application's cluster. */
  public void peerGone(int nodeId) {
    long now = now();
    if (now != 0 && nodeId > 0) {
      recordWriter.losses.peerGone(nodeId, now);
    }
  }

  /** Says that something went unrecorded just now. */
  public void loss(LossCause.Kind kind, String reason) {
    recordWriter.losses.once(kind, reason);
  }

  /** The same for all the time since a record's clock. */
  public void lossSince(long clock, LossCause.Kind kind, String reason) {
    recordWriter.losses.since(clock, kind, reason);
  }

  /** Says that this node cannot be recorded exactly, from now until it ends. */
  public void blind(String reason) {
    recordWriter.losses.fromNowOn(reason);
  }

  /** Starts in the background on what {@link #connect} waits for. */
  public void beginConnecting() {
    lifecycle.beginConnecting();
  }

  /** Lets a recorder that was {@linkplain ShipperKeeper#prepare prepared} become a node. */
  public void connect() {
    lifecycle.connect();
  }

  /** Waits for the first plan, but not once every monitor has failed. Returns whether it came. */
  public boolean awaitPlan(Duration limit) {
    return lifecycle.awaitPlan(limit);
  }

  /**
   * For simulations: freezes the sender's work for this node, as if its JVM were paused. Closing it
   * while it is frozen drops its connection with no goodbye, as if it were killed.
   */
  public void suspend(boolean suspended) {
    lifecycle.suspend(suspended);
  }

  /** Sends what is left and says goodbye, within half a second. */
  @Override
  public void close() {
    lifecycle.close();
  }

  /** The actor itself, or for a thread, the actor whose long task it goes on with. */
  private static @Nullable ActorState giverOf(@Nullable ActorState actor) {
    return actor != null && actor.type == AppliedPlan.THREAD ? actor.parent : actor;
  }

  /** A message that arrives with no stamp is never a root. */
  private static long received(long id) {
    return id == Stamp.NONE ? Stamp.UNKNOWN : id;
  }

  static Activity enter(Context context, ActorState actor) {
    Activity activity = context.current();
    activity.actor = actor;
    activity.onStrand = false;
    activity.ofThread = false;
    activity.deferred = null;
    return activity;
  }

  public static Activity enterStrand(Context context, ActorState owner) {
    Activity activity = enter(context, owner);
    activity.onStrand = true;
    activity.latest = Stamp.NONE;
    activity.clock = 0;
    return activity;
  }

  Activity entered(Context context) {
    Activity activity = context.current();
    if (activity.actor == null) {
      throw new IllegalStateException("nothing is entered");
    }
    if (activity.deferred != null) {
      recordDeferred(context, activity);
    }
    return activity;
  }

  static void noteWriting(Activity activity) {
    if (!activity.onStrand) {
      requireNonNull(activity.actor).noteWriting(activity.head);
    }
  }

  private static boolean isBackAtWrite(Activity activity, ActorState actor) {
    return activity.deferred == BuiltIn.PERSISTED && actor.isStillAtWriteOf(activity.deferredId);
  }

  /** The journal's answer needs no record where the next event has one, with the same cause. */
  private static void goOnInStep(Activity activity, ActorState actor) {
    activity.deferred = null;
    activity.head = activity.deferredId;
    activity.latest = actor.latest;
    activity.clock = actor.clock;
    activity.generation = actor.generation;
    // If that event has none after all, it must not show the time of the write.
    activity.sends = Stamp.INDEX_MAX;
  }

  private void recordDeferred(Context context, Activity activity) {
    BuiltIn why = activity.deferred;
    activity.deferred = null;
    if (why == BuiltIn.FOR_ELEMENT) {
      requireNonNull(requireNonNull(activity.actor).elements).record(context, activity);
    } else {
      recordWriter.record(
          context, activity, RecordKind.ASIDE, why, activity.deferredId, activity.deferredBits);
    }
  }

  private void conclude(
      Context context, ActorState actor, RecordKind kind, @Nullable Object failure) {
    Activity activity = context.current();
    boolean within = activity.actor == actor && !activity.onStrand;
    long cause = Stamp.NONE;
    long bits = 0;
    if (within) {
      boolean deferred = activity.deferred != null;
      cause = deferred ? activity.deferredId : activity.head;
      bits = deferred ? activity.deferredBits : Stamp.tick(activity.clock, Stamp.OWN);
    }
    recordWriter.record(context, enter(context, actor), kind, failure, cause, bits);
  }

  ActorState thread(String name) {
    return ThreadState.afterRead(unreadThread(name));
  }

  private ThreadState unreadThread(String name) {
    int slot = name.hashCode() & (threads.length() - 1);
    ThreadState known = threads.get(slot);
    if (known == null || !known.id.equals(name)) {
      known = ThreadState.of(name, null);
      threads.set(slot, known);
    }
    return known;
  }
}
