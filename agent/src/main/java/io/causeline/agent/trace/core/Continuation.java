package io.causeline.agent.trace.core;

import io.causeline.agent.trace.AskReply;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.Ticks;
import io.causeline.agent.trace.code.Authors;
import io.causeline.agent.trace.code.LibraryTasks;
import io.causeline.agent.trace.core.Frame.Mode;
import io.causeline.agent.trace.core.Frame.Relays;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.base.Sites;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A frame's run of a future's callback, or of the task of a timer or an executor.
 *
 * <p>Its strand is recorded only if it sends, waits, takes a reply for the application, or hands on
 * more of a past than its set-up's. So the framework's own callbacks, of which one ask has several,
 * leave no record.
 */
public final class Continuation {
  /** In place of a function that the callback passes by, and so is not the application's. */
  public static final Object NOT_APPLIED = new Object();

  /**
   * For tests: no continuation passes a stamp on in place of its own record. That gives the whole
   * log to compare with, at half as many records again. See
   * journal/decisions/records-only-where-order-branches.md.
   */
  private static final boolean RECORDS_ALL =
      Privileged.get(() -> Boolean.getBoolean("causeline.test.records-all"));

  /** How many futures {@link #zipped} has, ahead of their function. */
  private static final int ZIPPED = 2;

  private final Frame frame;

  /** The line of a send whose message was being made as this began. */
  private int outerSite;

  /** Null while the frame runs no continuation. */
  private @Nullable SetUp setUp;

  /** The set-up as it was made. An input that descends from it takes its place in the other. */
  private @Nullable SetUp given;

  /** That of its strand's sends, as of {@link #descentAt}. */
  private @Nullable Descent descent;

  private long descentAt;

  private @Nullable Completion inputs;
  private Object @Nullable [] zipped;

  /** A callback's function, and what it was given. */
  private @Nullable Object function;

  private @Nullable Object argument;
  private int begunInTick;
  private boolean open;

  /** Whether the frame's payload is an ask's reply that is among the inputs. */
  private boolean holdsReply;

  /** See {@link DeferredRecord#incurReply}. */
  private @Nullable EventKind owed;

  /**
   * Whether the set-up is all the past that this run has so far. What it sets up or completes then
   * has the same past, and can take the same stamp in place of a record.
   */
  public boolean bare;

  /** The latest record of its strand's beginning, unless that has received a reply. */
  private long beganWith;

  public boolean gaveTask;

  /** Null unless it is a run of a fiber that keeps an account of its own. */
  public @Nullable Witness witness;

  /** Whether it has sent a message of the application's, or has run a callback of its own. */
  boolean reachedApplication;

  /** Null unless it runs an executor's task. */
  public @Nullable Object task;

  /** A library's task that may be anybody's, until it is in doubt. */
  private @Nullable Object librarysTask;

  private boolean runsUnseenQueue;

  /** Whether it has handed its input on unchanged, which makes it transport. */
  private boolean passedOn;

  /**
   * Whether it is the framework's, and has sent the application's function on without calling it.
   */
  private boolean onlyPipes;

  /** The ends of the application's callbacks that have run inside this one, a library's. */
  private @Nullable Completion ranInside;

  /** Is told of a run's events, just before each is recorded. */
  public interface Witness {
    void beforeAct();

    void beforeWait();
  }

  public Continuation(Frame frame) {
    this.frame = frame;
  }

  /** Enters one run of a task. A repeating timer's runs share their set-up. */
  public static Frame begin(SetUp setUp) {
    return begin(setUp, null, null, null);
  }

  /** The same for one that may be a library's. */
  public static Frame beginTask(SetUp setUp, Object task) {
    Frame frame = begin(setUp);
    frame.continuation.noteTask(task);
    return frame;
  }

  /** Call it before the task runs. */
  public void noteTask(Object task) {
    this.task = task;
    LibraryTasks.Work work = LibraryTasks.workOf(task);
    librarysTask = work == LibraryTasks.Work.GIVERS ? null : task;
    runsUnseenQueue = work == LibraryTasks.Work.QUEUED_UNSEEN;
  }

  /** Enters the run of a callback, which has received these completions. */
  public static Frame begin(
      SetUp given,
      @Nullable Completion received,
      @Nullable Object function,
      @Nullable Object argument) {
    SetUp setUp = given.forRunOf(function).latestAmong(received);
    Frame frame = Frames.current().next();
    Continuation run = frame.continuation;
    run.outerSite = Math.max(Sites.NONE, frame.context.site);
    frame.context.site = setUp.extras == null ? Sites.NONE : setUp.extras.site();
    run.given = given;
    run.setUp = setUp;
    run.inputs = received;
    run.function = function;
    run.argument = argument;
    run.begunInTick = Ticks.now();
    run.bare =
        !RECORDS_ALL
            && setUp.plain
            && setUp.extras == null
            && setUp.includesAll(received)
            && (!setUp.standsAlone || !run.isApplications());
    if (run.bare) {
      frame.shareSetUp(setUp);
      frame.push(Mode.STRAND, Relays.NOTHING);
    } else {
      run.enter(setUp, received);
    }
    OneThread executor = frame.stack.oneThread;
    if (executor != null && run.takesTurn()) {
      executor.begin(frame);
    }
    return frame;
  }

  private void enter(SetUp setUp, @Nullable Completion received) {
    boolean hasPast = setUp.hasPast() || (received != null && !received.pastless);
    for (Completion input = received; input != null; input = input.also) {
      if (input.value() != null) {
        frame.causelineCarry(input.record, input.tick, input.value());
        holdsReply = true;
      }
    }
    SetUp.Extras extras = setUp.extras;
    // A failure ends a zip by itself, without the other future.
    if (extras != null && (argument == null || !MessageClasses.isFailure(argument))) {
      zipped = extras.zipped();
    }
    for (int i = 0; zipped != null && i < ZIPPED; i++) {
      Completion part = Promises.completionOf(zipped[i]);
      hasPast |= part != null && !part.pastless;
    }
    Mode mode = hasPast ? Mode.STRAND : Mode.THREAD;
    OwnCarrier relayed = extras == null ? null : extras.relayed();
    if (relayed != null && frame.payload == null) {
      frame.causelineCarry(relayed.record, relayed.tick, relayed.payload);
      boolean addsNothing =
          !setUp.hasPast()
              && received != null
              && received.also == null
              && received.record == relayed.record
              && received.tick == relayed.tick;
      mode = hasPast && !addsNothing ? Mode.STRAND : Mode.FRAMEWORK;
    }
    frame.push(mode, frame.payload == null ? Relays.NOTHING : Relays.SAME);
    if (mode == Mode.STRAND) {
      takeOrOweReplies();
    }
  }

  private void takeOrOweReplies() {
    // The application's own function receives the reply now, however long it takes to send.
    if (function != null && MessageClasses.isApplications(function)) {
      takeReplies();
    }
    // Any other may only pass it on, which is no receive, or may call the application with it.
    EventKind named = open || function == NOT_APPLIED ? null : earliestNamed();
    if (named != null) {
      DeferredRecord.incurReply(named);
      owed = named;
    }
  }

  /** Of what this run may yet record of its replies, the earliest kind that a rule names. */
  private @Nullable EventKind earliestNamed() {
    EventKind earliest = earliestNamed(inputs, null);
    for (int i = 0; zipped != null && i < ZIPPED; i++) {
      // The other future may be complete by the time that this callback looks at it.
      earliest =
          Promises.isPending(zipped[i])
              ? EventKind.SEND
              : earliestNamed(Promises.completionOf(zipped[i]), earliest);
    }
    return earliest;
  }

  private @Nullable EventKind earliestNamed(@Nullable Completion sends, @Nullable EventKind soFar) {
    Recorder recorder = Node.recorder();
    EventKind earliest = soFar;
    for (Completion input = sends; input != null; input = input.also) {
      Object reply = input.reply == null || !input.isGiven() ? null : input.reply.message();
      // A reply with no past gets its send together with its receive.
      if (reply != null && !input.hasPast() && recorder.watchesFrameworksSend(reply)) {
        return EventKind.SEND;
      } else if (reply != null && earliest == null && recorder.watchesReply(setUp().owner, reply)) {
        earliest = EventKind.RECEIVE;
      }
    }
    return earliest;
  }

  private void oweNoReply() {
    EventKind counted = owed;
    if (counted != null) {
      owed = null;
      DeferredRecord.cancelReply(counted);
    }
  }

  /** Leaves the run that {@code frame} stands for. */
  public static void end(@Nullable Frame frame) {
    try {
      if (frame != null && !frame.continuation.bare) {
        frame.continuation.takeReplies();
        frame.continuation.letGoOfParts();
      }
    } finally {
      Frame.leave(frame);
    }
  }

  /** The same for a future's callback. Code that it has run inside goes on after it. */
  public static void endCallback(@Nullable Frame frame) {
    Completion past = null;
    try {
      if (frame != null && frame.continuation.ordersCaller()) {
        past = frame.continuation.pastForCaller();
      }
    } finally {
      end(frame);
    }
    if (past != null) {
      Frames.current().top().continuation.goOnAfter(past);
    }
  }

  /**
   * A thread or a stream may complete everybody's futures for as long as it lives, as an I/O
   * library's does. So it follows only the callbacks that it has set up itself.
   */
  private boolean ordersCaller() {
    Frame caller = frame.stack.below(frame);
    return caller.isRecorded()
        && given != null
        && (caller.mode == Mode.STRAND
            || caller.continuation.function != null
            || frame.stack.followsCallback
            || (caller.traced != null && caller.traced.role == TracedActor.Role.APPLICATION)
            || ((Frames.isThreads(given.turn) == (caller.mode == Mode.THREAD)
                    || caller.isOnOwnStrand())
                && given.turn == caller.turn()));
  }

  private @Nullable Completion pastForCaller() {
    if (!callsApplication() || onlyPipes) {
      return ranInside;
    } else if (zipped != null && !open && !frame.isOnOwnStrand()) {
      // The callback of the earlier future only keeps its value.
      return null;
    } else if (!reachedApplication && zipped == null && LibraryTasks.keepsOwnBooks(function)) {
      return null;
    }
    takeReplies();
    // Only the set-up's own completion names its turn, which spares that turn a record.
    return bare && !frame.hasDoubts() ? setUp().completion() : frame.pastSoFar();
  }

  private boolean callsApplication() {
    return zipped == null ? isApplications() : Authors.isApplication(zipped[ZIPPED]);
  }

  private void goOnAfter(Completion callback) {
    if (callsApplication()) {
      reachedApplication = true;
      Waits.follow(frame, callback);
    } else {
      ranInside = Completion.both(callback, ranInside);
    }
  }

  /**
   * Whether sending the frame's payload passes it on. What the application's own code sends is a
   * new send, since nobody can tell the reply from a constant that the replier has sent too.
   *
   * @param adapted whether the framework sends it, for a function of the application's to adapt
   */
  public boolean mayPassOn(boolean adapted) {
    return !holdsReply || adapted || !isApplications();
  }

  /** Notes that it sends a value which an actor will adapt in a later step. */
  void notePiping() {
    onlyPipes = function != null && Framework.owns(function.getClass());
  }

  /** Notes that it passes the payload on, and says whether that has all of this run's inputs. */
  public boolean passOnPayload() {
    notePassedOn();
    return !holdsReply || (!open && Objects.requireNonNull(inputs).also == null);
  }

  /** Whether this is a library's callback, and has only returned the future that it follows. */
  public boolean returnsInput(@Nullable Completion returned) {
    boolean same =
        returned != null
            && returned == inputs
            && !open
            && !frame.isOnOwnStrand()
            && function != null
            && (!MessageClasses.isApplications(function) || isScalas());
    if (same) {
      notePassedOn();
    }
    return same;
  }

  public SetUp setUp() {
    return Objects.requireNonNull(setUp);
  }

  /** The set-up's send, if a continuation is running. */
  public @Nullable Completion giving() {
    return given == null ? null : given.completion();
  }

  @Nullable Completion inputs() {
    return inputs;
  }

  /** The message of the timer that is firing, if one is and has a message. */
  public @Nullable Object timerMessage() {
    return setUp == null || setUp.extras == null ? null : setUp.extras.timerMessage();
  }

  /** Whether a continuation is running, and has neither sent, waited nor given a task. */
  public boolean isIdle() {
    return setUp != null && !open && !gaveTask;
  }

  /** Notes that it sends a message or hands work on. A library's loop may do that for anybody. */
  public void beforeHandingOn() {
    if (librarysTask != null) {
      librarysTask = null;
      beganIn(Ticks.longAgo());
      if (runsUnseenQueue) {
        Waits.receive(frame, BuiltIn.COMPLETION, Stamp.NONE, 0, "", false);
      }
    }
  }

  /** The same for completing a future, unless that came with the task from its giver. */
  public void beforeCompleting(Object future) {
    Object doubted = librarysTask;
    if (doubted != null && !isMadeByGiver(future) && !LibraryTasks.wasMadeWith(doubted, future)) {
      beforeHandingOn();
    }
  }

  /** Notes that it is about to send a message, or to write to another service. */
  public void beforeAct() {
    if (witness != null) {
      witness.beforeAct();
    }
  }

  void beforeWait() {
    if (witness != null) {
      witness.beforeWait();
    }
  }

  /** See {@link SetUp#request}. */
  long request() {
    return setUp == null ? 0 : setUp.request;
  }

  /** Whether a continuation is running that this turn has set up. */
  public boolean isSetUpIn(long turn) {
    return setUp != null && setUp.turn == turn;
  }

  private boolean isMadeByGiver(Object future) {
    long giver = setUp().request != 0 ? setUp().request : setUp().turn;
    return giver != 0 && Outcomes.noted(future).causelineMaker() == giver;
  }

  /** Says that the run began earlier than its frame did. */
  public void beganIn(int tick) {
    begunInTick = tick;
  }

  /** Whether this is the framework's own work on a message that a relay had in hand. */
  public boolean servesRelayed() {
    return setUp != null && setUp.extras != null && setUp.extras.relayed() != null;
  }

  /** Such a run may be a loop that polls the outside. */
  public boolean hasRunLong() {
    return Ticks.isOverSecondSince(begunInTick);
  }

  /** Whether this is a task, whose set-up came too early to bring it anything of this time. */
  public boolean isTaskSetUpBefore(long clock) {
    return setUp != null && inputs == null && Stamp.clock(setUp.tick) < clock;
  }

  /** Whether this run comes after a send already, and is caused by it. */
  public boolean follows(Completion send) {
    for (Completion input = inputs; input != null; input = input.also) {
      if (input.record == send.record && input.tick == send.tick) {
        return true;
      }
    }
    return setUp != null && setUp.includes(send);
  }

  /** Whether this run's own sends come after this one send, and are caused by its causes. */
  public boolean isSetUpAfter(Completion send) {
    return setUp != null && (open || bare) && setUp.includes(send);
  }

  /** The set-up and the inputs, while they are all of this run's past. */
  public @Nullable Completion pastUnlessOpen() {
    return open ? null : Completion.both(setUp().completion(), inputs);
  }

  /** Records the strand's beginning, unless that is done. */
  public void open() {
    if (open) {
      return;
    }
    open = true;
    bare = false;
    frame.saveContext();
    Recorder recorder = Node.recorder();
    Context context = frame.context;
    SetUp from = setUp();
    if (from.hasPast()) {
      recorder.strand(context, from.owner, from.followsNoRead, from.kind, from.record, from.tick);
    } else {
      recorder.root(context, from.thread, from.kind);
      recorder.strand(context, from.owner, true, from.kind, context.stampId(), context.stampBits());
    }
    boolean tookReply = false;
    if (zipped == null) {
      tookReply = join(inputs);
    } else {
      for (int i = 0; i < ZIPPED; i++) {
        tookReply |= join(Promises.completionOf(zipped[i]));
      }
    }
    descentAt = context.current().latest;
    beganWith = tookReply ? Stamp.NONE : descentAt;
    oweNoReply();
  }

  /**
   * A {@code through} passes all strands of an actor or none, and so it does those of a request.
   * Each other strand of a thread stands alone, and a stream is passed element by element.
   */
  private static boolean mayDescend(SetUp from) {
    return !RECORDS_ALL
        && from.plain
        && from.turn != 0
        && (from.request != 0
            || (from.owner instanceof TracedActor actor
                && actor.role == TracedActor.Role.APPLICATION));
  }

  /** That of a built-in send which the frame has just made. */
  public @Nullable Descent descentOf(OwnCarrier sent) {
    if (bare) {
      return setUp().descent;
    } else if (!open
        || frame.mode != Mode.STRAND
        || !Stamps.isPlainSend(sent.record, sent.tick)
        || !mayDescend(setUp())) {
      return null;
    }
    boolean isRequests = setUp().owner == null;
    if (isRequests && sent.record != descentAt) {
      // Its later record may be a read, which begins another request.
      return null;
    } else if (descent == null) {
      // A strand belongs to the request that has set it up, whatever it receives.
      descent = Descent.of(setUp(), isRequests || zipped != null ? null : inputs);
    } else if (sent.record != descentAt) {
      descent = descent.after(descentAt);
    }
    descentAt = sent.record;
    return descent;
  }

  /** The set-up's send, if its strand has recorded no more than that. */
  public @Nullable Completion onlySetUp() {
    SetUp from = setUp;
    return from != null && isEventless() && zipped == null && from.includesAll(inputs)
        ? from.completion()
        : null;
  }

  /** Whether its strand has nothing so far that a rule could name, and has read no crossing. */
  public boolean isEventless() {
    return open && beganWith != Stamp.NONE && frame.context.isAt(beganWith);
  }

  /** The completion to hand on, if this run only moves a result from one future to the next. */
  public @Nullable Completion passOn(@Nullable Object result) {
    Completion input = inputs;
    if (input == null || open || frame.isOnOwnStrand() || zipped != null || frame.hasDoubts()) {
      return null;
    } else if (passedOn) {
      // The reply has gone its way. What waits for this run follows it, but does not receive it.
      return new Completion(input.record, input.tick, 0, null, input.thread, input.also);
    } else if ((!frame.hasPast() || isRelayed(input))
        && input.reply == null
        && input.also == null) {
      return input;
    } else if (MessageClasses.valueOf(argument) == MessageClasses.valueOf(result)
        && !isApplications()) {
      notePassedOn();
      SetUp from = setUp();
      // Others may wait for a promise, who do not come after whoever handed it a future.
      return from.extras != null && from.extras.completes() && from.hasPast()
          ? Folds.shorten(Completion.both(from.completion(), input), from.owner)
          : input;
    }
    // Scala's own callback has thrown the value away, as that of `failed` does.
    if (result != null && MessageClasses.isFailure(result) && isScalas()) {
      notePassedOn();
    }
    return null;
  }

  /** Whether the framework works on a relayed message, whose stamp the input has already. */
  private boolean isRelayed(Completion input) {
    return frame.isFrameworks() && input.record == frame.record && input.tick == frame.tick;
  }

  /** It will not receive the future's value now, but may still receive what that waited for. */
  private void notePassedOn() {
    passedOn = true;
    if (holdsReply && zipped == null && Objects.requireNonNull(inputs).also == null) {
      oweNoReply();
    }
  }

  public void clear() {
    if (setUp != null) {
      frame.context.site = outerSite;
      outerSite = Sites.NONE;
      setUp = null;
      given = null;
      descent = null;
      inputs = null;
      zipped = null;
      function = null;
      argument = null;
      open = false;
      holdsReply = false;
      bare = false;
      ranInside = null;
      onlyPipes = false;
      witness = null;
      task = null;
      librarysTask = null;
      oweNoReply();
    }
    passedOn = false;
    gaveTask = false;
    reachedApplication = false;
  }

  private boolean isScalas() {
    return function != null
        && Framework.isPlatform(function.getClass().getName())
        && !isApplications();
  }

  /** True also for a task, and where no continuation is running. */
  public boolean isApplications() {
    return function == null || Authors.isApplication(function);
  }

  /**
   * Whether it follows the other tasks of an executor with one thread. A store's plugin serves
   * every persistent actor, by default on its actor's only thread, which orders none of them.
   */
  boolean takesTurn() {
    return isApplications()
        && !(setUp != null
            && setUp.owner instanceof TracedActor owner
            && owner.storesThread == Thread.currentThread().getId());
  }

  /** An application's callback receives a reply even if it does nothing with it. */
  private void takeReplies() {
    if (open || passedOn || zipped != null || frame.mode != Mode.STRAND) {
      return;
    }
    for (Completion input = inputs; input != null; input = input.also) {
      if (input.reply != null
          && input.reply.message() != null
          && input.isGiven()
          && isApplications()) {
        open();
        return;
      }
    }
  }

  /** An {@code allOf} that has had a callback keeps only replies whose receive a rule names. */
  private void letGoOfParts() {
    for (Completion input = passedOn ? null : inputs; input != null; input = input.also) {
      AskReply part = input.isGiven() ? null : input.reply;
      Object message = part == null ? null : part.message();
      if (part != null
          && message != null
          && !Node.recorder().watchesReply(setUp().owner, message)) {
        part.letGo();
      }
    }
  }

  /** A stream's operator may set several callbacks on one future, but it reads the result once. */
  private boolean isOperators() {
    return setUp().owner instanceof TracedActor traced
        && traced.role == TracedActor.Role.OPAQUE
        && !isApplications();
  }

  /** Returns whether it has received a reply. */
  private boolean join(@Nullable Completion completions) {
    boolean tookReply = false;
    Recorder recorder = Node.recorder();
    Context context = frame.context;
    for (Completion input = completions; input != null; input = input.also) {
      // Whoever it passes the reply on to receives that.
      Object message =
          passedOn && input.value() != null
              ? BuiltIn.COMPLETION
              : isOperators()
                  ? input.messageForRead()
                  : input.isGiven() ? input.messageForCallback() : BuiltIn.COMPLETION;
      tookReply |= message != BuiltIn.COMPLETION;
      if (!input.hasPast()) {
        recorder.root(context, input.thread, message);
        recorder.join(context, message, context.stampId(), context.stampBits());
      } else if (!setUp().includes(input) && !Objects.requireNonNull(completions).covers(input)) {
        recorder.join(context, message, input.record, input.tick);
      }
    }
    return tookReply;
  }
}
