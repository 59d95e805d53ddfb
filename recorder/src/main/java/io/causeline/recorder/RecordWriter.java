package io.causeline.recorder;

import io.causeline.recorder.base.Locator;
import io.causeline.recorder.base.Memory;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.fields.AllowedMethods;
import io.causeline.recorder.fields.LoadedClasses;
import io.causeline.recorder.fields.SendFinder;
import io.causeline.recorder.fields.Sightings;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import io.causeline.recorder.ring.Dates;
import io.causeline.recorder.ring.FoundNames;
import io.causeline.recorder.ring.Hold;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.Payload;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Ties;
import io.causeline.wire.EventKind;
import io.causeline.wire.ForkedSend;
import io.causeline.wire.LossCause;
import io.causeline.wire.Mark;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.TypeNames;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns an activity's events into records, on the application's thread: looks each up in the plan,
 * reads its fields, links it to what came before, and owns up to what cannot be recorded.
 */
public final class RecordWriter {
  /**
   * A stamp from further ahead is not believed. To follow it would give this node a clock's error
   * for which the monitors count all its records as lost.
   */
  private static final long AHEAD_MAX_MICROS = 500_000;

  private static final long ROOT_FRESH_MICROS = 1_000;

  /** A past from a time when nothing was recorded. {@link #dated} gives it its true date. */
  private static final long UNRECORDED = Stamp.unknownAsOf(0, 0);

  public final Losses losses = new Losses();
  public final ExitBarrier exit = new ExitBarrier();
  private final Memory untilShared = Memory.onHeap(Segment.LOSSES);
  @Stable final Ties ties = new Ties(untilShared);
  final FoundNames foundNames = new FoundNames(untilShared);

  /** These are set before anything is recorded, and only for a real application. */
  public @Nullable Sightings sightings;

  @Nullable Locator locator;
  public @Nullable SendFinder sendFinder;
  public AllowedMethods methods = AllowedMethods.ONLY_HARMLESS;
  public LoadedClasses loadedClasses = new LoadedClasses(() -> new Class<?>[0], foundNames::add);

  public volatile Set<ForkedSend> forks = Set.of();

  /** Null while the node is not registered, is switched off, or has closed. */
  private volatile @Nullable Recording recording;

  private volatile @Nullable Registration registration;

  /**
   * Since then it has recorded without a break, as one node. No unknown past has an earlier date,
   * since an earlier clock may be another cluster's.
   */
  private volatile long recordsSince = Long.MAX_VALUE;

  volatile Runnable afterRegistering = () -> {};

  final Queue<EventWriter.Shared> toGenerate = new ConcurrentLinkedQueue<>();

  /** Gives each writer that has been used often a class of its own. Not for an actor's thread. */
  public void generateWriters() {
    for (EventWriter.Shared often; (often = toGenerate.poll()) != null; ) {
      often.replaceByGenerated();
    }
  }

  @Nullable Registration registration() {
    return registration;
  }

  @Nullable Recording recording() {
    return recording;
  }

  /** A record may have come too late for the last batch, and its event must then take no effect. */
  @ForceInline
  void holdIfExited() {
    if (recording == null) {
      exit.hold();
    }
  }

  void register(@Nullable Registration registration) {
    this.registration = registration;
    afterRegistering.run();
  }

  public void use(@Nullable Recording next) {
    Recording before = recording;
    if (before == null
        || next == null
        || before.registration().generation() != next.registration().generation()) {
      recordsSince = Long.MAX_VALUE;
    }
    recording = next;
    // The clock is read last, since until now a thread could leave an event unrecorded.
    if (next != null && recordsSince == Long.MAX_VALUE) {
      recordsSince = Math.max(next.registration().clock().now(), next.registration().trustedFrom());
    }
  }

  long unknownNow() {
    Recording current = recording;
    return current == null
        ? UNRECORDED
        : Stamp.unknownAsOf(current.registration().node(), current.registration().clock().now());
  }

  /** An unknown past with a date, as it may leave this JVM. */
  long dated(long unknown) {
    Registration node = registration;
    long since = recordsSince;
    if (node == null || since == Long.MAX_VALUE) {
      return Stamp.UNKNOWN;
    }
    return Stamp.dateOf(unknown) > since ? unknown : Stamp.unknownAsOf(node.node(), since);
  }

  /** What a stamp says for one of an activity's records, which may have been lost. */
  private long inStamp(Activity activity, long record) {
    if (record != Stamp.UNKNOWN) {
      return record;
    }
    Registration node = registration;
    return node == null ? UNRECORDED : Stamp.unknownAsOf(node.node(), activity.clock);
  }

  /** Leaves the stamp of the activity's latest send, or with none of its latest record. */
  void leaveStamp(Context context, Activity activity) {
    context.leaveStamp(
        inStamp(activity, activity.latest), Stamp.tick(activity.clock, activity.sends));
  }

  /** Records an event that becomes the activity's head. */
  public void record(
      Context context,
      Activity activity,
      RecordKind kind,
      @Nullable Object message,
      long cause,
      long bits) {
    record(context, activity, kind, message, cause, bits, null);
  }

  /** The same for a step that is tentative, if a hold is given. */
  @DontInline
  public void record(
      Context context,
      Activity activity,
      RecordKind kind,
      @Nullable Object message,
      long cause,
      long bits,
      @Nullable HeldRecord hold) {
    ActorState actor = activity.actor;
    if (actor == null) {
      throw new IllegalStateException("nothing is entered");
    }
    Recording current = recordingOrMiss();
    if (current == null) {
      Registration off = registration;
      long sentAt = Stamp.clock(bits);
      skip(activity, actor, off != null && isFarAhead(off, sentAt) ? 0 : sentAt);
      return;
    }
    Registration node = current.registration();
    follow(node, activity, actor);
    long believed = cause;
    long sentAt = Stamp.clock(bits);
    if (isBelieved(node, cause, sentAt, activity.clock)) {
      activity.clock = Math.max(activity.clock, sentAt);
    } else if (Stamp.isRecord(cause)) {
      believed = sentAt < node.trustedFrom() ? UNRECORDED : Stamp.UNKNOWN;
    }
    believed = Stamp.isDated(believed) ? dated(believed) : believed;
    RoleReader role = current.appliedPlan().readerOf(actor);
    Reading reading =
        kind == RecordKind.STEP && message != null
            ? role.receive(Snapshot.messageOf(message))
            : readingOfNoStep(role, kind, message, cause);
    if (kind == RecordKind.FAIL && locator != null && message instanceof Throwable failure) {
      reading = reading.at(locator.ofFailure(failure));
    }
    int index = Stamp.index(bits);
    activity.dateOfCause =
        Stamp.isRecord(believed) && isOldElsewhere(node, cause, sentAt) ? sentAt : 0;
    boolean receives =
        kind == RecordKind.STEP || kind == RecordKind.JOIN || kind == RecordKind.WAIT;
    if (receives && Stamp.isRecord(believed) && !(message instanceof Marked)) {
      activity.sentAt = sentAt;
    }
    if (hold == null) {
      write(node, context, activity, actor, kind, reading, message, believed, index);
    } else {
      int holding = Hold.OPEN | Hold.TENTATIVE;
      put(node, context, activity, actor, kind, reading, message, believed, index, hold, holding);
    }
    activity.head = activity.latest;
  }

  /** Replaces an actor's class. What a rule has missed for lack of it is a loss. */
  void retype(ActorState actor, Class<?> type) {
    synchronized (actor) {
      actor.setType(type);
      settleIfKnown(actor);
    }
  }

  /** Returns false if a record has left without the identity that the actor now has. */
  boolean closeStart(ActorState actor) {
    synchronized (actor) {
      boolean exact =
          actor.identity == 0 || (actor.startOpen && actor.early != null && actor.early.restate());
      actor.startOpen = false;
      settleIfKnown(actor);
      return exact;
    }
  }

  void releaseEarly(ActorState actor) {
    synchronized (actor) {
      if (actor.early != null) {
        actor.early.release();
      }
    }
  }

  private void settleIfKnown(ActorState actor) {
    EarlyRecords early = actor.early;
    if (early != null && !actor.typePending) {
      long since = early.confirm();
      if (!actor.awaitsIdentity()) {
        early.release();
        actor.early = null;
      }
      if (since != EarlyRecords.NEVER) {
        String kind = TypeNames.simpleName(Objects.requireNonNull(actor.type).getName());
        losses.since(
            since,
            LossCause.Kind.KIND_UNKNOWN,
            "a " + kind + " acted before its set-up showed its kind");
      }
    }
  }

  /** Leaves a send's stamp in the context. Only a send that a rule names has a record. */
  @DontInline
  public void send(Context context, Activity activity, ActorState actor, Object message) {
    Recording current = recordingOrMiss();
    if (current == null) {
      context.leaveStamp(UNRECORDED, Stamp.tick(activity.clock, 0));
      return;
    }
    Registration node = current.registration();
    Reading reading = current.appliedPlan().readerOf(actor).send(message);
    boolean root =
        activity.ofThread && !(message instanceof BuiltIn && isFresh(activity, activity.latest));
    if (isAdrift(node, activity, actor)
        || (!root && !reading.watched() && activity.sends == Stamp.INDEX_MAX)) {
      resume(context, activity);
    }
    boolean hasLine =
        !(message instanceof BuiltIn) || (message == BuiltIn.PIPED && !activity.ofThread);
    int site = hasLine ? context.takeSite() : Sites.NONE;
    if (root || reading.watched()) {
      RecordKind kind = root ? RecordKind.ROOT : RecordKind.SEND;
      write(
          node,
          context,
          activity,
          actor,
          kind,
          located(node, reading, site),
          message,
          activity.head,
          Stamp.OWN);
    } else {
      Reading line = asideBefore(node, reading, site);
      if (line != null) {
        write(
            node, context, activity, actor, RecordKind.ASIDE, line, null, activity.head, Stamp.OWN);
      }
      activity.sends++;
    }
    leaveStamp(context, activity);
  }

  /** The aside that gives a send with no record its line, if it is to have one. */
  @ForceInline
  @Nullable Reading asideBefore(Registration node, Reading send, int site) {
    return site == Sites.NONE
        ? null
        : send.sources().asideAt(site, node.clock().notEarlierThan(), forks, locator);
  }

  /** The reading for a send's own record. */
  @ForceInline
  Reading located(Registration node, Reading send, int site) {
    return site == Sites.NONE && !send.watched()
        ? send
        : send.sources().at(site, node.clock().notEarlierThan(), locator);
  }

  /** Whether a rule names this event. */
  boolean watches(ActorState actor, EventKind event, Object message) {
    Recording current = recordingOrMiss();
    return current != null && current.appliedPlan().readerOf(actor).note(event, message).watched();
  }

  boolean watchesSend(ActorState sender, Object message) {
    Recording current = recording;
    return current != null && current.appliedPlan().readerOf(sender).send(message).watched();
  }

  /** Whether a rule may need the time of the actor's step, or with no message, of its start. */
  boolean watchesBeginning(ActorState actor, @Nullable Object message) {
    Recording current = recording;
    if (current == null) {
      return false;
    }
    RoleReader role = current.appliedPlan().readerOf(actor);
    return message == null
        ? role.start(false).watched()
        : role.stepsCount || role.receive(message).watched();
  }

  /** The message itself if none of its fields is read. */
  Object snapshot(Context context, ActorState actor, Object message) {
    Recording current = recording;
    Reading reading =
        current == null ? null : current.appliedPlan().readerOf(actor).receive(message);
    if (reading == null || reading.fields().length == 0) {
      return message;
    }
    Payload payload = context.payload();
    payload.inUse = true;
    try {
      payload.at = 0;
      reading.packFields(message, payload);
      return new Snapshot(message, reading, payload.toArray());
    } finally {
      payload.inUse = false;
    }
  }

  /** Records what is persisted or left unhandled, as a send that nobody receives. */
  long note(
      Context context,
      Activity activity,
      ActorState actor,
      EventKind event,
      Object message,
      int site) {
    Recording current = recordingOrMiss();
    if (current == null) {
      return Stamp.UNKNOWN;
    }
    Reading reading = current.appliedPlan().readerOf(actor).note(event, message);
    writeWithin(current, context, activity, RecordKind.SEND, reading.at(site), message);
    return activity.latest;
  }

  /** Whether a rule names an event that is never recorded. */
  boolean watchesOmitted(ActorState actor, Function<UnrecordedEvents, Reading> which) {
    Recording current = recording;
    return current != null
        && which.apply(current.appliedPlan().readerOf(actor).unrecorded).watched();
  }

  /** Says that such an event has happened, by a root of the activity's stand-in. */
  void omit(
      Context context,
      Activity activity,
      ActorState actor,
      Function<UnrecordedEvents, Reading> which,
      Class<?> type) {
    Recording current = recordingOrMiss();
    if (current != null) {
      Reading reading = which.apply(current.appliedPlan().readerOf(actor).unrecorded);
      if (reading.watched()) {
        writeWithin(current, context, activity, RecordKind.ROOT, reading, type);
      }
    }
  }

  /** Records a journal's mark. With no rules, nobody has said whether its code may leave. */
  void mark(Context context, Activity activity, Mark mark, JournalState state) {
    Recording current = recordingOrMiss();
    if (current != null && !current.appliedPlan().noRules) {
      Reading reading =
          current.appliedPlan().readerOf(Objects.requireNonNull(activity.actor)).mark(mark, true);
      writeWithin(current, context, activity, RecordKind.ASIDE, reading, state);
    }
  }

  /** The same for a mark that a query needs. */
  void mark(Context context, Activity activity, Marked message) {
    Recording current = recordingOrMiss();
    if (current != null && !current.appliedPlan().noRules) {
      RoleReader role = current.appliedPlan().readerOf(Objects.requireNonNull(activity.actor));
      Reading reading = role.mark(message.mark, message.fromIds);
      writeWithin(current, context, activity, RecordKind.ASIDE, reading, message);
    }
  }

  /** Writes a record that the activity's head causes, and that does not take its place. */
  private void writeWithin(
      Recording current,
      Context context,
      Activity activity,
      RecordKind kind,
      Reading reading,
      Object message) {
    Registration node = current.registration();
    ActorState actor = Objects.requireNonNull(activity.actor);
    if (isAdrift(node, activity, actor)) {
      resume(context, activity);
    }
    write(node, context, activity, actor, kind, reading, message, activity.head, Stamp.OWN);
  }

  /** Records a join or a wait, after what the activity has done so far. */
  void take(
      Context context, Activity activity, RecordKind kind, Object message, long cause, long bits) {
    Registration node = registration;
    if (node != null && isAdrift(node, activity, Objects.requireNonNull(activity.actor))) {
      resume(context, activity);
    }
    long head = activity.head;
    record(context, activity, kind, message, cause, bits);
    if (kind == RecordKind.WAIT) {
      activity.head = head;
    }
  }

  /**
   * A send with no record shows the time of the record before it. A thread may have slept since, so
   * only its built-in sends go without one, and only for a short while.
   */
  boolean isFresh(Activity thread, long record) {
    Registration node = registration;
    return node != null
        && thread.generation == node.generation()
        && thread.latest == record
        && thread.underOldName != record
        && Stamp.isRecord(record)
        && thread.clock + ROOT_FRESH_MICROS >= node.clock().notEarlierThan();
  }

  /** Whether the activity's next record could not name its latest one as what came before. */
  private static boolean isAdrift(Registration node, Activity activity, ActorState actor) {
    if (activity.generation != node.generation()) {
      if (activity.ofThread && activity.head == Stamp.NONE) {
        follow(node, activity, actor);
        return false;
      }
      activity.head = Stamp.UNKNOWN;
      return true;
    }
    // A thread lasts, so one record must own up to its lost cause, and not each of its sends.
    return activity.onStrand
        ? activity.ofThread && activity.head == Stamp.UNKNOWN
        : activity.latest != actor.latest;
  }

  /** Goes on under a new record: after nested steps of the same actor, or when indexes run out. */
  @DontInline
  void resume(Context context, Activity activity) {
    long bits = Stamp.tick(activity.head == Stamp.UNKNOWN ? 0 : activity.clock, Stamp.OWN);
    record(context, activity, RecordKind.ASIDE, null, inStamp(activity, activity.head), bits);
  }

  /** Looks again after raising the flag, so the sender either sees the flag or gets the record. */
  private @Nullable Recording recordingOrMiss() {
    Recording current = recording;
    if (current == null) {
      exit.hold();
      losses.missed();
      return recording;
    }
    return current;
  }

  /** The clock still passes through an event that goes unrecorded. */
  private static void skip(Activity activity, ActorState actor, long sentAt) {
    activity.head = Stamp.UNKNOWN;
    activity.latest = Stamp.UNKNOWN;
    activity.sends = 0;
    activity.clock = Math.max(sentAt, activity.onStrand ? activity.clock : actor.clock);
    if (!activity.onStrand) {
      actor.latest = Stamp.UNKNOWN;
      actor.clock = activity.clock;
    }
  }

  /** Puts the activity after whatever is before it in its order. */
  private static void follow(Registration node, Activity activity, ActorState actor) {
    if (!activity.onStrand) {
      activity.latest = actor.latest;
      activity.clock = actor.clock;
      activity.generation = actor.generation;
      actor.generation = node.generation();
    }
    if (activity.generation != node.generation()) {
      activity.generation = node.generation();
      activity.latest = activity.latest == Stamp.NONE ? Stamp.NONE : Stamp.UNKNOWN;
      activity.clock = 0;
    }
  }

  /** Whether a stamp's record and time can be taken as they are, by an actor with this clock. */
  @ForceInline
  static boolean isBelieved(Registration node, long cause, long sentAt, long clock) {
    boolean foreign = Stamp.node(cause) != node.node();
    return sentAt >= node.trustedFrom() && !(foreign && sentAt > clock && isFarAhead(node, sentAt));
  }

  /**
   * Whether the batch must say when this cause was made. Otherwise a timer or a kept future would
   * make a node that has ended seem to run on.
   */
  @ForceInline
  static boolean isOldElsewhere(Registration node, long cause, long sentAt) {
    return Stamp.node(cause) != node.node()
        && sentAt + Notice.OldCauses.AGE_MICROS < node.clock().notEarlierThan();
  }

  /** Reads the clock only for a stamp that is well beyond what the sender last saw. */
  @ForceInline
  private static boolean isFarAhead(Registration node, long sentAt) {
    return sentAt > node.clock().notEarlierThan() + AHEAD_MAX_MICROS
        && sentAt > node.clock().now() + AHEAD_MAX_MICROS;
  }

  @DontInline
  private static Reading readingOfNoStep(
      RoleReader role, RecordKind kind, @Nullable Object message, long cause) {
    if (message == null) {
      return switch (kind) {
        case START -> role.start(cause != Stamp.NONE);
        case STOP -> role.stop();
        default -> role.bare;
      };
    }
    return switch (kind) {
      case ROOT -> role.send(message);
      case DEAD_LETTER -> role.deadLetter(message);
      case FAIL -> role.failure(message.getClass());
      case START, ASIDE -> role.aside(message);
      default -> role.receive(message);
    };
  }

  private void write(
      Registration node,
      Context context,
      Activity activity,
      ActorState actor,
      RecordKind kind,
      Reading reading,
      @Nullable Object message,
      long cause,
      int causeIndex) {
    if (reading.role.kindOpen || actor.awaitsIdentity()) {
      writeEarly(node, context, activity, actor, kind, reading, message, cause, causeIndex);
    } else {
      put(node, context, activity, actor, kind, reading, message, cause, causeIndex, null, 0);
    }
  }

  @DontInline
  private void writeEarly(
      Registration node,
      Context context,
      Activity activity,
      ActorState actor,
      RecordKind kind,
      Reading reading,
      @Nullable Object message,
      long cause,
      int causeIndex) {
    EarlyRecords.Event event = reading.watched() ? eventOf(kind, reading, message) : null;
    int holding = EarlyRecords.flagsOf(actor, reading.role, event);
    HeldRecord hold = new HeldRecord();
    put(node, context, activity, actor, kind, reading, message, cause, causeIndex, hold, holding);
    synchronized (actor) {
      if (actor.early == null) {
        actor.early = new EarlyRecords(actor);
      }
      actor.early.add(hold, activity, event, reading.role);
      // A continuation may have raced with the set-up's end.
      settleIfKnown(actor);
    }
  }

  private static EarlyRecords.Event eventOf(
      RecordKind kind, Reading reading, @Nullable Object message) {
    Shape shape = reading.shape();
    EventKind event = shape != null && shape.standsFor() != null ? shape.standsFor() : kind.event();
    Class<?> type =
        message == null || kind == RecordKind.FAIL ? null : Snapshot.messageOf(message).getClass();
    return new EarlyRecords.Event(Objects.requireNonNull(event), type);
  }

  @DontInline
  private void put(
      Registration node,
      Context context,
      Activity activity,
      ActorState actor,
      RecordKind kind,
      Reading reading,
      @Nullable Object message,
      long cause,
      int causeIndex,
      @Nullable HeldRecord hold,
      int holding) {
    // Fields are read before a slot is claimed, since a rule's method may take any time.
    Payload payload = context.payload();
    payload.inUse = true;
    payload.holding = holding;
    long dateOfCause = activity.dateOfCause;
    activity.dateOfCause = 0;
    boolean goesOn =
        (kind == RecordKind.SEND || (kind == RecordKind.ASIDE && message == null))
            && Stamp.isRecord(cause)
            && cause == activity.head;
    long sentAt = goesOn ? ActorState.HEARD_NOTHING : activity.sentAt;
    activity.sentAt = ActorState.HEARD_NOW;
    try {
      reading.pack(actor, message, payload);
    } finally {
      payload.inUse = false;
    }
    boolean tellsNews = kind == RecordKind.STEP && reading.role.stepsCount;
    payload.endWithDate(Dates.of(dateOfCause, tellsNews ? actor.newsAfter(activity.latest) : 0));
    if (!activity.onStrand) {
      actor.hear(activity.latest, sentAt);
    }
    long seq =
        Slots.write(
            node.ring(), kind, activity, actor, reading, payload, cause, causeIndex, node.clock());
    holdIfExited();
    if (seq == Ring.FULL) {
      losses.dropped(reading.watched());
      activity.latest = Stamp.UNKNOWN;
    } else {
      if (hold != null) {
        hold.begin(node, payload.position, payload.words[0], activity.latest);
      }
      activity.latest = Stamp.record(node.node(), seq);
    }
    activity.sends = 0;
    if (!activity.onStrand) {
      actor.latest = activity.latest;
      actor.clock = activity.clock;
    }
  }
}
