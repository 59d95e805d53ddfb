package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.MessageClasses.Kind;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Stamps;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.base.ThreadNames;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.EventKind;
import io.causeline.wire.LossCause;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a thread is doing, which decides the stamp of whatever is sent meanwhile. As a
 * carrier, it holds the message that is being handled or relayed.
 */
public final class Frame extends OwnCarrier {
  /** Who is running. */
  public enum Mode {
    /** No actor and no continuation: a send is a root, after the thread's earlier ones. */
    THREAD,
    /** The framework: what it makes has a past only as an answer. See {@link Answers}. */
    FRAMEWORK,
    /** An application actor. */
    ACTOR,
    /** A continuation that has an owner or a past. */
    STRAND,
    /** The agent has lost track: what is sent has an unknown past. */
    LOST
  }

  /** Which messages keep this frame's stamp instead of being new sends. */
  public enum Relays {
    NOTHING,
    /** The same payload, however it is wrapped. */
    SAME,
    /** Whatever comes out: the frame covers nothing but one message's transport. */
    ANY
  }

  /**
   * What an actor has learned by looking. It is recorded when the actor sends, or its step ends.
   */
  public interface Findings {
    void record(Frame frame, TracedActor traced);
  }

  /** The log's other messages only start its loggers. */
  private static final ClassFacts<Boolean> LOG_LINES =
      ClassFacts.from(type -> Framework.isA(type, "event.Logging$LogEvent"));

  public final Frames stack;
  public final Context context;
  public final Activation activation = new Activation(this);

  public final Continuation continuation = new Continuation(this);

  public Mode mode = Mode.THREAD;
  public Relays relays = Relays.NOTHING;
  public @Nullable TracedActor traced;

  /** The latest set-up that others may share. */
  private @Nullable SetUp lastSetUp;

  /** The message that a relay has in hand, in its wrappers. Mostly it passes just that on. */
  public @Nullable Object wrapped;

  /** What the message in hand has last passed, in case it is lost there; see {@code Misses}. */
  public @Nullable Object via;

  /** The end of a periodic task's earlier run, until this one's first record has named it. */
  private @Nullable Completion earlierRun;

  /** The executor whose earlier tasks this one's first record has yet to name. */
  private @Nullable OneThread earlierTasks;

  /** See {@link #beforeNextRecord}. */
  private @Nullable Runnable deferred;

  /** The message of the timer that is being started. */
  public @Nullable Object timerMessage;

  /** The two futures that are being zipped. */
  public Object @Nullable [] zipped;

  /** The future whose result is being handed to a promise. */
  private @Nullable Object resultFrom;

  /** Whether this is the transport of an ask's reply, which completes a future. */
  public boolean replying;

  /** Whether one of the framework's actors has recorded the receive that it is answering. */
  public boolean answering;

  /** Whether this is a thread that has sent or waited, and so has a strand of its own. */
  private boolean onOwnStrand;

  /** Whether it has waited for something that causes all that it does from then on. */
  public boolean hasJoined;

  /** Whether an HTTP request has come in, and the application has not sent or waited since. */
  public boolean untouchedRequest;

  /** What to call that strand, in place of the thread's name. */
  private @Nullable String rootName;

  /** The task that it runs inside another frame, if its giver had no past. */
  public @Nullable Object rootsTask;

  /** Who does the rest of a task that has run for too long. It may be the task's owner. */
  private @Nullable ActorState standIn;

  private @Nullable StashReads stashReads;

  /** The actors that the running one has found gone. */
  public @Nullable Findings absences;

  private @Nullable Doubts doubts;

  /** See {@link #turn}. It is 0 until somebody asks. */
  private long turn;

  /** Whether the recorder's context was saved for this frame. */
  private boolean saved;

  /** Its place on the stack. The frame at 0 stands for the bare thread. */
  final int depth;

  Frame(Frames stack, int depth) {
    this.stack = stack;
    this.context = stack.context;
    this.depth = depth;
  }

  /** Starts on the transport of a message that has its stamp already. */
  @ForceInline
  public static Frame relay(Carrier carrier) {
    return relay(carrier.causelineRecord(), carrier.causelineTick(), carrier.causelinePayload());
  }

  @DontInline
  private static Frame relay(long record, long tick, @Nullable Object payload) {
    Frame frame = Frames.current().next();
    frame.causelineCarry(record, tick, payload);
    return frame.push(Mode.FRAMEWORK, Relays.ANY);
  }

  /** Sends a message to something that has no mailbox, and starts on its transport. */
  @DontInline
  public static Frame sendAndRelay(Object message) {
    Frames stack = Frames.current();
    Frame frame = stack.next();
    stack.top().send(message, frame);
    frame.wrapped = message;
    return frame.push(Mode.FRAMEWORK, Relays.ANY);
  }

  /** Sends an ask's reply, and starts on its transport. */
  public static Frame reply(Object message) {
    Frame frame = sendAndRelay(message);
    frame.replying = true;
    return frame;
  }

  /** Starts on work of the framework's own, which no message that is passing through causes. */
  public static Frame originate() {
    return Frames.current().next().push(Mode.FRAMEWORK, Relays.NOTHING);
  }

  /** Starts on such work inside a framework actor, which stays the parent of what it spawns. */
  public static Frame originateInActor() {
    TracedActor running = Frames.current().top().traced;
    Frame frame = originate();
    frame.traced = running;
    return frame;
  }

  /** Starts on something that comes from outside the process, whatever the thread was doing. */
  public static Frame beginRoot(String name) {
    Frame frame = Frames.current().next().push(Mode.THREAD, Relays.NOTHING);
    frame.rootName = name;
    return frame;
  }

  /** Ends a frame, and any above it that an error left behind. Null stands for no frame. */
  @ForceInline
  public static void leave(@Nullable Frame frame) {
    if (frame != null) {
      frame.end();
    }
  }

  @DontInline
  private void end() {
    if (depth == 0) {
      return;
    }
    try {
      if (mode == Mode.ACTOR) {
        activation.end();
        recordLooks();
        recordDeferred();
      } else {
        stack.noteEnd(this);
      }
    } finally {
      stack.popThrough(this);
    }
  }

  /** The actor that is running, whether the application's or the framework's. */
  public @Nullable TracedActor traced() {
    return traced;
  }

  /** What the application actor is doing, or null if none is running. */
  public @Nullable Activation activation() {
    return mode == Mode.ACTOR ? activation : null;
  }

  public boolean isBareThread() {
    return depth == 0;
  }

  public boolean isFrameworks() {
    return mode == Mode.FRAMEWORK;
  }

  /** False if nothing that the agent has seen comes before what is done now. */
  public boolean hasPast() {
    return hasOwnPast() || earlierTasks != null;
  }

  /** The same, but for the earlier tasks of an executor with one thread. */
  public boolean hasOwnPast() {
    return mode != Mode.THREAD || onOwnStrand || earlierRun != null || hasDoubts();
  }

  /** The same as {@link #hasPast}, but for its doubts. */
  boolean hasRecordedPast() {
    return mode != Mode.THREAD || onOwnStrand || earlierRun != null || earlierTasks != null;
  }

  /** {@link Stamp#NONE} until it has entered a step or a strand. */
  long latestRecord() {
    return saved && context.actor() != null ? context.current().latest : Stamp.NONE;
  }

  public Doubts doubts() {
    if (doubts == null) {
      stack.noteUse(this);
      doubts = new Doubts(this);
    }
    return doubts;
  }

  public boolean hasDoubts() {
    return doubts != null && doubts.pending() != null;
  }

  /** Whether what is done now can have records. */
  public boolean isRecorded() {
    return mode != Mode.FRAMEWORK && mode != Mode.LOST;
  }

  /** A number for this step or strand, which no other in this JVM has. */
  public long turn() {
    if (turn == 0) {
      stack.noteUse(this);
      turn = stack.newTurn(mode == Mode.THREAD);
    }
    return turn;
  }

  /** Who makes a future here: this turn, or the request of which it is a continuation. */
  public long maker() {
    long request = continuation.request();
    return request != 0 ? request : turn();
  }

  public @Nullable SetUp lastSetUp() {
    return lastSetUp;
  }

  public void shareSetUp(@Nullable SetUp setUp) {
    stack.noteUse(this);
    lastSetUp = setUp;
  }

  public @Nullable Completion earlierRun() {
    return earlierRun;
  }

  public void followRun(@Nullable Completion earlier) {
    stack.noteUse(this);
    earlierRun = earlier;
  }

  /** The same once it has begun, so that what it sets up can no longer share an older stamp. */
  public void followLater(Completion earlier) {
    followRun(earlier);
    lastSetUp = null;
    continuation.bare = false;
  }

  public void followTasks(@Nullable OneThread earlier) {
    stack.noteUse(this);
    earlierTasks = earlier;
    if (earlier != null) {
      // What this task sets up can no longer share an older stamp.
      lastSetUp = null;
      continuation.bare = false;
    }
  }

  public boolean isOnOwnStrand() {
    return onOwnStrand;
  }

  /** Goes on in another turn, or with 0 in a new one, and returns the one that it leaves. */
  public long swapTurn(long next) {
    stack.mayChange();
    long left = turn;
    turn = next;
    return left;
  }

  /** The actor for which continuations are set up here. */
  public @Nullable ActorState owner() {
    if (mode == Mode.LOST) {
      return Node.recorder().unknownGiver;
    }
    return mode == Mode.ACTOR ? traced : mode == Mode.STRAND ? continuation.setUp().owner : standIn;
  }

  /** Stamps what is passed on through shared memory. A relayed message keeps its own stamp. */
  @DontInline
  public void handOver(Carrier out) {
    if (mode == Mode.FRAMEWORK && relays != Relays.NOTHING && payload != null) {
      Stamps.copy(this, out);
    } else {
      OwnCarrier sent = stack.scratch;
      sendBuiltIn(BuiltIn.ELEMENT, sent);
      Stamps.copy(sent, out);
    }
  }

  public void noteRequest() {
    untouchedRequest = true;
  }

  public boolean takeUntouchedRequest() {
    boolean untouched = untouchedRequest;
    untouchedRequest = false;
    return untouched;
  }

  public @Nullable Object resultFrom() {
    return resultFrom;
  }

  public void takeResultFrom(@Nullable Object future) {
    resultFrom = future;
  }

  public void zipping(Object @Nullable [] futures) {
    zipped = futures;
  }

  /** Decides the stamp of a message that is sent now, and puts it on {@code out}. */
  @ForceInline
  public void send(Object message, Carrier out) {
    // A call on a carrier is cheap only where the compiler knows its class, as it does in a hook.
    if (message == wrapped && payload != null) {
      out.causelineCarry(record, tick, payload);
    } else {
      OwnCarrier sent = stack.scratch;
      stamp(message, sent);
      // A message that is only passed on must not leave its line to what it sets off.
      context.site = Math.min(Sites.NONE, context.site);
      out.causelineCarry(sent.record, sent.tick, sent.payload);
      sent.payload = null;
    }
  }

  @DontInline
  private void stamp(Object message, OwnCarrier out) {
    Object content = MessageClasses.applicationsIn(message);
    if (content == null) {
      stampOther(message, out);
      return;
    } else if (content != message && isRecorded()) {
      Omissions.noteLayer(this, EventKind.SEND, message);
    }
    send(content, true, false, out);
  }

  @DontInline
  private void stampOther(Object message, OwnCarrier out) {
    Kind kind = MessageClasses.kindOf(message);
    if (kind == Kind.FRAMEWORK) {
      send(message, false, false, out);
    } else if (kind == Kind.LOG) {
      Omissions.published(message);
      // It has no record, since a handler that has only logged may still stash its message.
      boolean unknown = hasPast() && LOG_LINES.get(message.getClass());
      out.causelineCarry(Stamp.NONE, unknown ? 0 : Stamps.NO_PAST, message);
    } else if (kind == Kind.INTERNAL && MessageClasses.isCarrier(message)) {
      Stamps.copy((Carrier) message, out);
    } else if ((kind == Kind.ADAPTER || kind == Kind.TIMER) && relays == Relays.ANY) {
      Stamps.copy(this, out);
    } else if (kind == Kind.TERMINATED && payload == BuiltIn.DEATH_NOTICE) {
      Stamps.copy(this, out);
    } else {
      sendWrapped(message, kind, out);
    }
  }

  /** Sends a set-up or a completion. A relay's own futures do not carry the message it relays. */
  public void sendBuiltIn(BuiltIn message, OwnCarrier out) {
    if (message != BuiltIn.COMPLETION) {
      continuation.beforeHandingOn();
    }
    SetUp same = SetUp.unchangedIn(this);
    if (same != null) {
      out.causelineCarry(same.record, same.tick, message);
    } else if (mode == Mode.FRAMEWORK) {
      Answers.send(this, message, out);
    } else {
      send(message, false, false, out);
    }
  }

  /** Sends that come after all that has been done here. It opens no strand for them. */
  public @Nullable Completion pastSoFar() {
    Completion inputs =
        mode == Mode.STRAND && earlierRun == null && earlierTasks == null && !hasDoubts()
            ? continuation.pastUnlessOpen()
            : null;
    if (inputs != null || !isRecorded() || !hasPast()) {
      return inputs;
    }
    OwnCarrier sent = stack.scratch;
    sendBuiltIn(BuiltIn.COMPLETION, sent);
    return new Completion(sent.record, sent.tick, 0, null, "", null, continuation.descentOf(sent));
  }

  /** Null unless an application actor is running. */
  public @Nullable StashReads stashReads() {
    if (mode == Mode.ACTOR && stashReads == null) {
      stashReads = new StashReads(this);
    }
    return stashReads;
  }

  @ForceInline
  private void recordLooks() {
    if (stashReads != null) {
      stashReads.record();
    }
    if (absences != null && traced != null) {
      absences.record(this, traced);
    }
  }

  /** Takes a stashed message up again, in place of the one that was being handled. */
  public void resume(Parcel stashed) {
    turn = 0;
    doubts = null;
    if (mode == Mode.ACTOR) {
      activation.resume(stashed);
    } else if (mode == Mode.FRAMEWORK) {
      Stamps.copy(stashed, this);
      wrapped = null;
      answering = false;
    }
  }

  /** Gives up on this frame after an error. A bare thread has nothing that could be confused. */
  public void lose() {
    if (depth > 0) {
      mode = Mode.LOST;
      wrapped = null;
      continuation.bare = false;
      relays = Relays.NOTHING;
    }
  }

  public Frame push(Mode mode, Relays relays) {
    if (this.mode != mode) {
      this.mode = mode;
    }
    if (this.relays != relays) {
      this.relays = relays;
    }
    stack.setTop(this);
    return this;
  }

  /** Keeps what the recorder has entered further down the stack out of this frame's records. */
  public void saveContext() {
    if (!saved) {
      context.push();
      saved = true;
    }
  }

  /** Says that the {@link Lane} has saved the context for this frame. */
  public void adoptContext() {
    saved = true;
  }

  @DontInline
  private void sendWrapped(Object message, Kind kind, OwnCarrier out) {
    if ((kind == Kind.WRAPPER || kind == Kind.UNDELIVERED) && isRecorded()) {
      Omissions.note(this, EventKind.SEND, message);
    }
    Object content = MessageClasses.unwrap(message);
    Object timed = kind == Kind.TIMER ? continuation.timerMessage() : null;
    if (timed != null) {
      content = MessageClasses.unwrap(timed);
    }
    boolean adapted = kind == Kind.ADAPTER;
    if (adapted) {
      continuation.notePiping();
    }
    boolean applications = MessageClasses.isApplications(content);
    if (adapted && !passesOn(content, true) && !MessageClasses.isDeclared(content)) {
      // A future's failure or plain value: only the message made from it has a useful name.
      if (message instanceof CallSites.Sited piped) {
        piped.causelineSite(Math.max(Sites.NONE, context.site));
      }
      send(BuiltIn.COMPLETION, applications, true, out);
      out.payload = null;
    } else {
      send(content, applications, adapted, out);
    }
  }

  public boolean passesOn(Object content) {
    return passesOn(content, false);
  }

  private boolean passesOn(Object content, boolean adapted) {
    return relays == Relays.ANY
        || (relays == Relays.SAME && content == payload && continuation.mayPassOn(adapted));
  }

  private void passOn(Object content, OwnCarrier out) {
    if (content != payload && payload != null) {
      Omissions.extracted(this, payload, content);
    }
    if (continuation.passOnPayload()) {
      out.causelineCarry(record, tick, content);
    } else {
      passOnAfterWaits(content, out);
    }
  }

  /** The future waited for more than its reply, which is still sent only once. */
  @DontInline
  private void passOnAfterWaits(Object content, OwnCarrier out) {
    open();
    Node.recorder().send(context, BuiltIn.COMPLETION);
    out.causelineCarry(context.stampId(), context.stampBits(), content);
  }

  @DontInline
  private void send(Object content, boolean applications, boolean adapted, OwnCarrier out) {
    if (passesOn(content, adapted)) {
      passOn(content, out);
      return;
    }
    if (mode == Mode.FRAMEWORK) {
      Answers.send(this, content, out);
      return;
    } else if (mode == Mode.LOST) {
      if (applications) {
        Node.recorder()
            .loss(
                LossCause.Kind.KIND_UNKNOWN,
                "a message was sent by an actor whose class was not known yet");
      }
      out.causelineCarry(Stamp.NONE, 0, content);
      return;
    } else if (!(applications
        || hasPast()
        || MessageClasses.isRequest(content)
        || sendsCommon(content))) {
      out.causelineCarry(Stamp.NONE, Stamps.NO_PAST, content);
      return;
    }
    if (applications) {
      untouchedRequest = false;
      continuation.reachedApplication = true;
      continuation.beforeHandingOn();
    }
    if (content != BuiltIn.COMPLETION && content != BuiltIn.CALLBACK && content != BuiltIn.TASK) {
      continuation.beforeAct();
    }
    open();
    Object recorded = applications ? content : MessageClasses.asRecorded(content);
    Node.recorder()
        .send(context, adapted && content == BuiltIn.COMPLETION ? BuiltIn.PIPED : recorded);
    out.causelineCarry(context.stampId(), context.stampBits(), content);
  }

  /** Whether the application sends one of the framework's own classes, such as {@code Done}. */
  @DontInline
  private boolean sendsCommon(Object content) {
    return (MessageClasses.isCommon(content) || MessageClasses.isPillOrKill(content))
        && continuation.isApplications();
  }

  /** Records whatever must come before the frame's next send or wait. */
  public void open() {
    stack.mayChange();
    if (mode == Mode.ACTOR) {
      activation.open();
      recordLooks();
    } else if (mode == Mode.STRAND || !onOwnStrand) {
      openStrand();
    } else if (rootName == null && mode == Mode.THREAD) {
      Node.recorder().renameThread(context, ThreadNames.current());
    }
    if (earlierRun != null) {
      recordEarlierRun(earlierRun);
    }
    OneThread executor = earlierTasks;
    if (executor != null) {
      earlierTasks = null;
      executor.precede(this);
    }
    if (doubts != null) {
      doubts.record();
    }
    recordDeferred();
  }

  /** Call it only once the frame has entered its step or strand. */
  public void recordDeferred() {
    Runnable due = deferred;
    if (due != null) {
      deferred = null;
      due.run();
    }
  }

  /** Puts off some records until this frame sends or waits again, or its step ends. */
  public void beforeNextRecord(Runnable records) {
    open();
    swapDeferred(records);
  }

  /**
   * Puts these off in place of those that it returns. It records nothing, so it settles no step.
   */
  public @Nullable Runnable swapDeferred(@Nullable Runnable records) {
    Runnable before = deferred;
    shareSetUp(null);
    deferred = records;
    return before;
  }

  @DontInline
  private void openStrand() {
    stack.noteUse(this);
    if (mode == Mode.STRAND) {
      continuation.open();
      if (continuation.hasRunLong()) {
        Node.recorder().overrun(context, ThreadNames.current());
        standIn = context.actor();
        mode = Mode.THREAD;
        onOwnStrand = true;
      }
    } else {
      saveContext();
      String name = rootName == null ? ThreadNames.current() : rootName;
      Node.recorder().thread(context, name);
      onOwnStrand = true;
    }
  }

  @DontInline
  private void recordEarlierRun(Completion earlier) {
    earlierRun = null;
    if (doubts != null) {
      doubts.join(earlier);
    }
    for (Completion send = earlier; send != null; send = send.also) {
      Node.recorder().waited(context, BuiltIn.COMPLETION, send.record, send.tick);
    }
  }

  /** Makes the bare thread forget its past. */
  void startAfresh() {
    turn = 0;
    onOwnStrand = false;
    hasJoined = false;
    earlierRun = null;
    earlierTasks = null;
    deferred = null;
    doubts = null;
    lastSetUp = null;
  }

  void clear() {
    startAfresh();
    if (traced != null) {
      activation.clear();
      traced = null;
      stashReads = null;
      absences = null;
    }
    rootName = null;
    rootsTask = null;
    standIn = null;
    if (saved) {
      saved = false;
      context.pop();
    }
    payload = null;
    wrapped = null;
    via = null;
    continuation.clear();
    timerMessage = null;
    zipped = null;
    resultFrom = null;
    replying = false;
    untouchedRequest = false;
    answering = false;
  }
}
