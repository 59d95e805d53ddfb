package io.causeline.recorder;

import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.base.ClassTable;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.base.LastingClasses;
import io.causeline.recorder.fields.Collected;
import io.causeline.recorder.fields.IdForm;
import io.causeline.recorder.fields.Namesakes;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What one version of the plan says about the events of all actors of one role. */
public final class RoleReader implements LastingClasses.Holder {
  private static final int PLACES = 256;

  // How far each of a class's events lies from that class's place.
  private static final int SENT = 0;
  private static final int RECEIVED = 1;
  private static final int OTHER = 2;

  public final AppliedPlan appliedPlan;
  public final Role role;
  public final IdForm idForm;

  /** Whether the actor's class may yet be replaced. It then reads whatever any class could need. */
  public final boolean kindOpen;

  /** Whether a rule's window counts the actor's steps. */
  public final boolean stepsCount;

  /** For a record that has no message and that no rule can name. */
  public final Reading bare;

  public final UnrecordedEvents unrecorded = new UnrecordedEvents(this);

  private final ClassTable<Reading> sends = new ClassTable<>();
  private final ClassTable<Reading> receives = new ClassTable<>();
  private final ClassTable<Reading> deadLetters = new ClassTable<>();
  private final ClassTable<Reading> persisted = new ClassTable<>();
  private final ClassTable<Reading> unhandled = new ClassTable<>();
  private final ClassTable<Reading> failures = new ClassTable<>();
  private final ClassTable<Boolean> namedReceives = new ClassTable<>();
  private final Map<String, Reading> behind = new ConcurrentHashMap<>();

  /** Some of the sends, receives and writes, by {@linkplain #placeOf class word}. */
  private final @Nullable Reading[] byWord = new Reading[PLACES];

  /** The same for the writers. */
  private final @Nullable EventWriter[] writers = new EventWriter[PLACES];

  private final Reading[] builtIns = new Reading[BuiltIn.values().length];
  private final Reading[] sentBuiltIns;
  private final @Nullable CurrentSpan currentSpan;
  private final @Nullable Reading[] marked = new Reading[2 * Mark.values().length];
  private final Reading spawned;
  private final Reading started;
  private final Reading stopped;

  @SuppressWarnings("NullAway") // The readings only keep a reference to this.
  RoleReader(AppliedPlan appliedPlan, Role role, IdForm idForm, boolean kindOpen) {
    this.appliedPlan = appliedPlan;
    this.role = role;
    this.idForm = idForm;
    this.kindOpen = kindOpen;
    bare = Reading.withoutFields(this, false, null);
    for (BuiltIn builtIn : BuiltIn.values()) {
      builtIns[builtIn.ordinal()] =
          Reading.withoutFields(this, false, appliedPlan.shapeOf(builtIn));
    }
    currentSpan = role.nature() == Role.Nature.THREAD ? appliedPlan.currentSpan : null;
    sentBuiltIns = currentSpan == null ? builtIns : builtIns.clone();
    for (int at = 0; currentSpan != null && at < builtIns.length; at++) {
      sentBuiltIns[at] = currentSpan.addTo(builtIns[at]);
    }
    boolean counted = false;
    for (CapturePlan.Capture capture : captures(EventKind.RECEIVE, null)) {
      counted |= capture.isOfSteps();
    }
    stepsCount = counted;
    boolean startWatched = watches(EventKind.START, null);
    spawned = Reading.withoutFields(this, startWatched, appliedPlan.shapeOf(BuiltIn.SPAWN));
    started = Reading.withoutFields(this, startWatched, null);
    stopped = Reading.withoutFields(this, watches(EventKind.STOP, null), null);
  }

  void forgetMessages() {
    List.of(sends, receives, deadLetters, persisted, unhandled, namedReceives)
        .forEach(ClassTable::clear);
    releaseClasses();
  }

  @Override
  public void releaseClasses() {
    Arrays.fill(byWord, null);
    Arrays.fill(writers, null);
  }

  @ForceInline
  public Reading send(Object message) {
    Reading known =
        message instanceof BuiltIn builtIn ? sentBuiltIns[builtIn.ordinal()] : known(message, SENT);
    return known != null ? known : lookUpAndPlace(sends, EventKind.SEND, message, SENT);
  }

  @ForceInline
  public Reading receive(Object message) {
    Reading known =
        message instanceof BuiltIn builtIn ? builtIns[builtIn.ordinal()] : known(message, RECEIVED);
    return known != null ? known : lookUpAndPlace(receives, EventKind.RECEIVE, message, RECEIVED);
  }

  /** Null for a class that is not found at once. */
  @ForceInline
  public @Nullable EventWriter knownWriter(Object message, RecordKind kind) {
    int word = Direct.classWord(message);
    EventWriter writer = writers[placeOf(word, distanceOf(kind))];
    return writer != null && writer.classWord == word ? writer : null;
  }

  /** Lets {@link #knownWriter} find it, unless another has its place. */
  public void place(EventWriter writer, Object message, RecordKind kind) {
    int at = placeOf(writer.classWord, distanceOf(kind));
    if (writers[at] == null && LastingClasses.mayBeHeld(message.getClass(), this)) {
      writers[at] = writer;
    }
  }

  public void forget(EventWriter writer) {
    for (int at = 0; at < PLACES; at++) {
      if (writers[at] == writer) {
        writers[at] = null;
      }
    }
  }

  @ForceInline
  private static int distanceOf(RecordKind kind) {
    return kind == RecordKind.SEND ? SENT : kind == RecordKind.STEP ? RECEIVED : OTHER;
  }

  @ForceInline
  private @Nullable Reading known(Object message, int distance) {
    int word = Direct.classWord(message);
    Reading reading = byWord[placeOf(word, distance)];
    return reading != null && reading.classWord == word ? reading : null;
  }

  @ForceInline
  private static int placeOf(int word, int distance) {
    return (ClassBits.spread(word) + distance) & (PLACES - 1);
  }

  @DontInline
  private Reading lookUpAndPlace(
      ClassTable<Reading> table, EventKind event, Object message, int distance) {
    Reading reading = lookUp(table, event, message);
    int word = Direct.classWordToKeep(message);
    int at = placeOf(word, distance);
    if (byWord[at] == null
        && !(message instanceof Marked
            || message instanceof Collected
            || message instanceof BuiltIn)
        && LastingClasses.mayBeHeld(message.getClass(), this)) {
      reading.type = message.getClass();
      reading.classWord = word;
      byWord[at] = reading;
    }
    return reading;
  }

  /** Whether a rule names this receive. Unlike {@link #receive}, it does not count as seen. */
  public boolean wouldWatchReceive(Object message) {
    Class<?> type = message.getClass();
    Boolean known = namedReceives.get(type);
    return known != null ? known : namedReceives.put(type, watches(EventKind.RECEIVE, type));
  }

  public Reading deadLetter(Object message) {
    return lookUp(deadLetters, EventKind.DEAD_LETTER, message);
  }

  /** For {@link EventKind#PERSIST} and {@link EventKind#UNHANDLED}. */
  public Reading note(EventKind event, Object message) {
    if (event != EventKind.PERSIST) {
      return lookUp(unhandled, event, message);
    }
    Reading known = known(message, OTHER);
    return known != null ? known : lookUpAndPlace(persisted, event, message, OTHER);
  }

  /** Threads that race here may each make one. */
  @DontInline
  public Reading mark(Mark mark, boolean fromIds) {
    int at = 2 * mark.ordinal() + (fromIds ? 1 : 0);
    Reading known = marked[at];
    if (known == null) {
      known = appliedPlan.reading(this, mark, fromIds);
      marked[at] = known;
    }
    return known;
  }

  public Reading start(boolean bySpawn) {
    return bySpawn ? spawned : started;
  }

  public Reading stop() {
    return stopped;
  }

  /** A failure is known by its class alone. */
  public Reading failure(Class<?> thrown) {
    Reading known = failures.get(thrown);
    if (known != null) {
      return known;
    }
    appliedPlan.sighted(role, EventKind.FAIL, thrown);
    boolean watched = watches(EventKind.FAIL, null);
    return failures.put(thrown, Reading.withoutFields(this, watched, appliedPlan.nameOnly(thrown)));
  }

  /** An aside is no event of a rule's, whatever its message. */
  public Reading aside(@Nullable Object message) {
    if (message instanceof Marked withFields) {
      return mark(withFields.mark, withFields.fromIds);
    } else if (message instanceof Unfollowed unfollowed) {
      return behind.computeIfAbsent(
          unfollowed.stage(), stage -> Reading.withoutFields(this, false, Shape.behind(stage)));
    }
    return message instanceof BuiltIn builtIn ? builtIns[builtIn.ordinal()] : bare;
  }

  @ForceInline
  private Reading lookUp(ClassTable<Reading> table, EventKind event, Object message) {
    if (message instanceof BuiltIn builtIn) {
      return builtIns[builtIn.ordinal()];
    }
    Reading known = table.get(message.getClass());
    if (known != null) {
      return known;
    } else if (message instanceof Collected gone) {
      known = table.get(gone.type());
      return known != null ? known : learn(table, event, gone.type());
    }
    return message instanceof Marked withFields
        ? mark(withFields.mark, withFields.fromIds)
        : learn(table, event, message.getClass());
  }

  @DontInline
  private Reading learn(ClassTable<Reading> table, EventKind event, Class<?> type) {
    appliedPlan.sighted(role, event, type);
    Reading reading = appliedPlan.reading(this, type, watches(event, type));
    if (table == sends && currentSpan != null) {
      reading = currentSpan.addTo(reading);
    }
    return table.put(
        type, table == persisted || table == unhandled ? reading.standingFor(event) : reading);
  }

  /** Whether records of the two say the same of their actor. */
  public boolean isLike(RoleReader other) {
    return idForm == other.idForm
        && role.className().equals(other.role.className())
        && role.nature() == other.role.nature()
        && role.home() == other.role.home();
  }

  private boolean watches(EventKind event, @Nullable Class<?> type) {
    return !captures(event, type, kindOpen).isEmpty();
  }

  /** Whether the actor has no kind yet, and a rule names such an event of one that it may get. */
  public boolean lacksKindFor(EventKind event, @Nullable Class<?> type) {
    return role.className().isEmpty()
        && captures(event, type, kindOpen).size() > captures(event, type).size();
  }

  /** The kinds that an actor has for now, and those of the plan that its set-up may yet give it. */
  public static List<String> possibleKinds(Role presumed, CapturePlan plan) {
    Set<String> kinds = new LinkedHashSet<>(presumed.kinds());
    for (CapturePlan.Kind declared : plan.kinds()) {
      if (declared.by() == CapturePlan.By.CLASS) {
        kinds.add(declared.name());
      }
    }
    // An entity's own kind is its entity type, so only a declaration makes its class matter.
    for (CapturePlan.Capture capture : plan.captures()) {
      if (presumed.nature() != Role.Nature.ENTITY && capture.actorKind() != null) {
        kinds.add(capture.actorKind());
      }
    }
    return List.copyOf(kinds);
  }

  /** Those of the plan's captures that fit such an event of this role. */
  public List<CapturePlan.Capture> captures(EventKind event, @Nullable Class<?> type) {
    return captures(event, type, false);
  }

  List<CapturePlan.Capture> captures(EventKind event, @Nullable Class<?> type, boolean ofAnyClass) {
    List<String> kinds = ofAnyClass ? possibleKinds(role, appliedPlan.plan) : role.kinds();
    List<CapturePlan.Capture> fitting = new ArrayList<>();
    for (CapturePlan.Capture capture : appliedPlan.plan.captures()) {
      String kind = capture.actorKind();
      String written = capture.type();
      if (capture.event() == event
          && (kind == null || kinds.contains(kind))
          && (type == null
              || written == null
              || appliedPlan.means(written, type, role) != Namesakes.Fit.NO)) {
        fitting.add(capture);
      }
    }
    return fitting;
  }
}
