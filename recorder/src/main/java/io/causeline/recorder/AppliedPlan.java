package io.causeline.recorder;

import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.base.ClassNotes;
import io.causeline.recorder.base.ClassTable;
import io.causeline.recorder.fields.AllowedMethods;
import io.causeline.recorder.fields.Collected;
import io.causeline.recorder.fields.Constants;
import io.causeline.recorder.fields.FieldPath;
import io.causeline.recorder.fields.HashedFields;
import io.causeline.recorder.fields.IdForm;
import io.causeline.recorder.fields.Namesakes;
import io.causeline.recorder.fields.Namesakes.Fit;
import io.causeline.recorder.fields.Sightings;
import io.causeline.recorder.fields.Supertypes;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Homes;
import io.causeline.wire.KindNames;
import io.causeline.wire.Mark;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.TypeNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the plan, applied to the actors and message classes that turn up. Each is worked
 * out when it is first seen and cached, so a new plan starts from an empty catalog.
 */
public final class AppliedPlan {
  /** The class of the stand-in actors that roots and dead letters have. */
  public static final Class<?> THREAD = Thread.class;

  /** In place of the actor that gave a task, where that may have been any. */
  public static final ActorState ANY_GIVER = new ActorState(null, "", THREAD, () -> "");

  final CapturePlan plan;

  /** The number of the assignment that this catalog belongs to. */
  final int assignment;

  private final @Nullable Sightings sightings;
  private final Namesakes namesakes;
  private final AllowedMethods methods;
  private final HashedFields secrets;
  private final Set<String> namesNeeded;
  private final Set<String> undeclaredKinds;
  private final Consumer<String> foundName;
  private final AtomicInteger readings = new AtomicInteger();

  /** With no rules, nobody has said which ids are secret, and nothing needs any of them. */
  public final boolean noRules;

  /** Null unless there are rules, and a tracer whose ids their reports can carry. */
  final @Nullable CurrentSpan currentSpan;

  private final long idScheme;

  /** The cluster's random id, which only its monitors and agents know. */
  public final long idSecret;

  private final boolean hashesByClass;

  private final Map<BuiltIn, Shape> builtIns = new EnumMap<>(BuiltIn.class);
  private final ClassTable<Map<RoleKey, RoleReader>> rolesByClass = new ClassTable<>();
  private final Set<RoleReader> readers =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
  private final ClassTable<Reading> plain = new ClassTable<>();
  private final ClassTable<Reading> watched = new ClassTable<>();
  private final ClassTable<Reading> watchedTraffic = new ClassTable<>();

  /** 0 for a class whose {@link UnrecordedEvents} no rule names, whatever the actor. */
  public final ClassBits mayNameUnrecorded = new ClassBits(256, this::countUnrecordedCaptures);

  /** 0 for a class whose receive no rule names, whatever the actor. */
  public final ClassBits mayNameReceive = new ClassBits(256, this::countReceiveCaptures);

  /**
   * What decides a role. Its methods are written out because a record's own are linked at their
   * first call, which would hold up an application thread.
   */
  private record RoleKey(
      @Nullable String entityType,
      Class<?> type,
      Role.Nature nature,
      List<String> kindsByGlob,
      boolean maybeSecret,
      boolean kindOpen,
      int home,
      String under) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof RoleKey key
          && Objects.equals(entityType, key.entityType)
          && type == key.type
          && nature == key.nature
          && maybeSecret == key.maybeSecret
          && kindOpen == key.kindOpen
          && home == key.home
          && under.equals(key.under)
          && kindsByGlob.equals(key.kindsByGlob);
    }

    @Override
    public int hashCode() {
      return 31 * type.hashCode() + Objects.hashCode(entityType) + kindsByGlob.hashCode();
    }
  }

  public AppliedPlan(RecordingOrder assigned) {
    this(assigned, null, Namesakes.NONE, AllowedMethods.ONLY_HARMLESS, name -> {});
  }

  public AppliedPlan(
      RecordingOrder assigned,
      @Nullable Sightings sightings,
      Namesakes namesakes,
      AllowedMethods methods,
      Consumer<String> foundName) {
    this.foundName = foundName;
    namesNeeded = assigned.plan().allNamesNeeded();
    undeclaredKinds = assigned.plan().undeclaredKinds();
    this.methods = sightings == null ? methods : methods.onRefusal(sightings::addRefusedMethod);
    this.namesakes = namesakes;
    this.sightings = sightings;
    assignment = assigned.number();
    plan = assigned.plan();
    idSecret = assigned.node().cluster();
    secrets = HashedFields.of(plan.hashedFields(), !plan.hashedKinds().isEmpty());
    idScheme = plan.hashedKinds().isEmpty() ? 0 : plan.idScheme(assigned.keyPrint());
    hashesByClass =
        plan.kinds().stream()
            .anyMatch(
                kind ->
                    kind.by() == CapturePlan.By.CLASS && plan.hashedKinds().contains(kind.name()));
    noRules =
        plan.captures().isEmpty()
            && plan.shown().isEmpty()
            && plan.kinds().isEmpty()
            && plan.hashedKinds().isEmpty();
    currentSpan = noRules ? null : CurrentSpan.ifTraced();
    for (BuiltIn builtIn : BuiltIn.values()) {
      builtIns.put(builtIn, builtIn.newShape());
    }
    ClassNotes.forgetAll();
    namesakes.onLateAnswer(this::forgetMessages);
  }

  /** A thread that races with this may keep a name in doubt, which is safe. */
  private void forgetMessages() {
    watched.clear();
    watchedTraffic.clear();
    readers.forEach(RoleReader::forgetMessages);
  }

  private int countReceiveCaptures(Class<?> type) {
    return (int)
        plan.captures().stream()
            .filter(capture -> capture.event() == EventKind.RECEIVE)
            .flatMap(capture -> Stream.ofNullable(capture.type()))
            .filter(written -> means(written, type, Role.THREAD) != Fit.NO)
            .count();
  }

  private int countUnrecordedCaptures(Class<?> type) {
    return UnrecordedEvents.countCaptures(plan, type);
  }

  /** For a start, the class is the actor's. It may be on no class path that could be listed. */
  void sighted(Role role, EventKind event, Class<?> type) {
    List<String> classNames = Supertypes.of(type).stream().map(Supertypes::nameOf).toList();
    for (String name : namesNeeded) {
      if (name.equals(role.kind())
          || classNames.stream().anyMatch(it -> TypeNames.matches(name, it))
          || Constants.hasCase(type, name)) {
        foundName.accept(name);
      }
    }
    if (sightings != null) {
      sightings.add(role, event, type);
    }
  }

  int nextReading() {
    int number = readings.getAndIncrement();
    if (number >= Ring.READINGS_MAX) {
      readings.set(Ring.READINGS_MAX);
      throw new IllegalStateException(
          "too many classes have been recorded since the rules changed");
    }
    return number;
  }

  public RoleReader readerOf(ActorState actor) {
    RoleReader known = actor.reader;
    return known != null && known.appliedPlan == this ? known : learn(actor);
  }

  @DontInline
  private RoleReader learn(ActorState actor) {
    // This is asked first, since another thread may settle an ancestor's class meanwhile.
    boolean lasting = plan.hashedKinds().isEmpty() ? !actor.typePending : hasFinalTypes(actor);
    RoleReader reader = readerOf(actor, actor.nature(), actor.home);
    actor.reader = lasting ? reader : null;
    return reader;
  }

  private static boolean hasFinalTypes(@Nullable ActorState actor) {
    return actor == null || (!actor.typePending && hasFinalTypes(actor.parent));
  }

  /** For a record from a time when the actor had this nature and home. */
  public RoleReader readerOf(ActorState actor, Role.Nature nature, int home) {
    // The framework names its own actors after those that they serve.
    return resolve(actor, nature, home, actor.opaque && !plan.hashedKinds().isEmpty());
  }

  private RoleReader resolve(ActorState actor, Role.Nature nature, int home, boolean withheld) {
    boolean kindOpen = actor.typePending;
    boolean maybeSecret = withheld || mayTurnOutHashed(actor) || isUnderHashed(actor);
    Class<?> type = actor.type == null ? Object.class : actor.type;
    List<String> byGlob = type == THREAD ? kindsOfGiver(actor) : kindsByGlob(actor);
    boolean unread = ThreadState.followsNoRead(actor);
    Class<?> keyed = unread ? ThreadState.class : type;
    RoleKey key =
        new RoleKey(
            actor.entityType, keyed, nature, byGlob, maybeSecret, kindOpen, home, actor.under);
    Map<RoleKey, RoleReader> known = rolesByClass.get(type);
    Map<RoleKey, RoleReader> roles =
        known != null ? known : rolesByClass.put(type, new ConcurrentHashMap<>());
    RoleReader reader = roles.get(key);
    if (reader == null) {
      RoleReader made =
          type == THREAD
              ? new RoleReader(this, threadRole(byGlob, unread), IdForm.CLEAR, false)
              : newReader(key);
      readers.add(made);
      RoleReader earlier = roles.putIfAbsent(key, made);
      reader = earlier == null ? made : earlier;
    }
    return reader;
  }

  /** An entity's own kind is its entity type, so only a declaration makes its class matter. */
  private boolean mayTurnOutHashed(ActorState actor) {
    return actor.typePending
        && (actor.entityType == null ? !plan.hashedKinds().isEmpty() : hashesByClass);
  }

  private boolean isUnderHashed(ActorState actor) {
    ActorState parent = actor.parent;
    if (plan.hashedKinds().isEmpty()) {
      return false;
    } else if (parent == null) {
      return actor.parentElsewhere;
    }
    // A relay is never described, but it may stand between two actors that are.
    return parent.id.isEmpty()
        ? isUnderHashed(parent)
        : resolve(parent, parent.nature(), parent.home, false).idForm != IdForm.CLEAR;
  }

  private RoleReader newReader(RoleKey key) {
    Role role = role(key);
    // A class that is only presumed may merely enclose the actor's.
    if (!key.kindOpen() || key.entityType() != null || !key.kindsByGlob().isEmpty()) {
      sighted(role, EventKind.START, key.type());
      sightedKind(role);
    }
    if (Homes.isCrowded(key.home())) {
      return new RoleReader(this, role, IdForm.WITHHELD, key.kindOpen());
    } else if (!Collections.disjoint(role.kinds(), plan.hashedKinds())) {
      return new RoleReader(this, role, IdForm.HASHED, key.kindOpen());
    }
    return new RoleReader(
        this, role, noRules || key.maybeSecret() ? IdForm.WITHHELD : IdForm.CLEAR, key.kindOpen());
  }

  private void sightedKind(Role role) {
    String ofClass = TypeNames.simpleName(role.className());
    if (undeclaredKinds.contains(role.kind())) {
      foundName.accept(KindNames.ofActors(role.kind()));
    }
    if (undeclaredKinds.contains(ofClass) && !ofClass.equals(role.kind())) {
      foundName.accept(KindNames.ofEntityClass(ofClass));
    }
  }

  /** A thread has a parent only while it goes on with that actor's long task. */
  private List<String> kindsOfGiver(ActorState thread) {
    if (thread.parent == ANY_GIVER) {
      Set<String> all = new LinkedHashSet<>(RoleReader.possibleKinds(Role.THREAD, plan));
      plan.kinds().forEach(declared -> all.add(declared.name()));
      return List.copyOf(all);
    }
    return thread.parent == null ? List.of() : readerOf(thread.parent).role.kinds();
  }

  /** A thread's name is never hashed, but the positions that it reads in a journal are. */
  private Role threadRole(List<String> giversKinds, boolean followsNoRead) {
    boolean own = giversKinds.isEmpty();
    int version = own ? Role.THREAD.planVersion() : plan.version();
    Role role =
        new Role("", giversKinds, "", Role.Nature.THREAD, version, idScheme, own)
            .withIdSecret(idSecret);
    return followsNoRead ? role.beforeAnyRead() : role;
  }

  private List<String> kindsByGlob(ActorState actor) {
    List<String> kinds = new ArrayList<>();
    for (CapturePlan.Kind kind : plan.kinds()) {
      if (kind.by() != CapturePlan.By.CLASS && kind.fits(actor.id, actor.path, List.of())) {
        kinds.add(kind.name());
      }
    }
    return kinds;
  }

  private Role role(RoleKey key) {
    boolean typeKnown = key.type() != Object.class;
    String className = typeKnown ? Supertypes.nameOf(key.type()) : "";
    String simpleName = typeKnown ? TypeNames.simpleName(className) : "Actor";
    String ownKind = key.entityType() != null ? key.entityType() : simpleName;
    Set<String> kinds = new LinkedHashSet<>(List.of(ownKind));
    kinds.addAll(key.kindsByGlob());
    List<String> classNames = Supertypes.of(key.type()).stream().map(Supertypes::nameOf).toList();
    for (CapturePlan.Kind kind : plan.kinds()) {
      if (kind.by() == CapturePlan.By.CLASS && kind.fits("", () -> "", classNames)) {
        kinds.add(kind.name());
      }
    }
    boolean nameless =
        noRules && key.nature() != Role.Nature.OPAQUE && key.nature() != Role.Nature.RELAY;
    Role.Nature nature = nameless ? Role.Nature.PLAIN : key.nature();
    return new Role(
            ownKind,
            List.copyOf(kinds),
            className,
            nature,
            plan.version(),
            idScheme,
            true,
            key.home())
        .withIdSecret(idSecret)
        .below(key.under());
  }

  Shape shapeOf(BuiltIn builtIn) {
    return Objects.requireNonNull(builtIns.get(builtIn));
  }

  /**
   * Anyone could try out likely ids against a code that is made from one, so it is keyed while any
   * id is. A query cannot tell what kind of actor wrote an event.
   */
  Reading reading(RoleReader role, Mark mark, boolean fromIds) {
    Shape shape = mark.newShape();
    boolean[] hashed = new boolean[shape.fields().size()];
    for (int i = 0; i < hashed.length; i++) {
      boolean fromId =
          List.of("state", "position", "place", "path", "parent", "name")
              .contains(shape.fields().get(i));
      hashed[i] = fromIds && fromId && idScheme != 0;
    }
    return new Reading(role, mark == Mark.WRITE, shape, new FieldPath[0], hashed);
  }

  Shape nameOnly(Class<?> type) {
    return new Shape(nameOf(type), List.of(), List.of(), plan.version());
  }

  /** Whether a rule's name stands for this class of message, in an event of this role. */
  Fit means(String written, Class<?> type, Role role) {
    Fit ofClass = meansClass(written, type, role);
    return ofClass == Fit.NO && Constants.hasCase(type, written) ? Fit.MAYBE : ofClass;
  }

  private Fit meansClass(String written, Class<?> type, Role role) {
    boolean traffic = isTraffic(type, role);
    Fit best = Fit.NO;
    for (Class<?> ancestor : Supertypes.of(type)) {
      String name = Supertypes.nameOf(ancestor);
      if (best != Fit.YES
          && TypeNames.matches(written, name)
          && !(traffic && TypeNames.isPlatforms(name))) {
        Fit fit = namesakes.fit(written, name);
        best = fit == Fit.NO ? best : fit;
      }
    }
    return best;
  }

  /**
   * Whether it is one of the framework's own messages, in one of its own actors. Only the
   * framework's names then match it, and not {@code Object}. Applications send the likes of {@code
   * Done} through streams.
   */
  private static boolean isTraffic(Class<?> type, Role role) {
    return role.isFrameworks() && TypeNames.isFrameworksTraffic(type.getName());
  }

  /** Roles share a class's shape, so that each batch spells it out once. */
  Reading reading(RoleReader role, Class<?> type, boolean isWatched) {
    ClassTable<Reading> table =
        !isWatched ? plain : isTraffic(type, role.role) ? watchedTraffic : watched;
    Reading known = table.get(type);
    return known == null
        ? table.put(type, newReading(role, type, isWatched))
        : new Reading(role, isWatched, known.shape(), known.fields(), known.hashed());
  }

  /** All that the rules read of a message, or null unless that can never change. */
  @Nullable Collected fixedPartOf(RoleReader role, Object message) {
    Class<?> type = message.getClass();
    Reading known = watched.get(type);
    Reading reading = known != null ? known : watched.put(type, newReading(role, type, true));
    Map<String, Object> fixed = new HashMap<>();
    for (int at = 0; at < reading.fields().length; at++) {
      Object value = reading.fields()[at].fixedValueIn(message);
      if (value == null) {
        return null;
      }
      fixed.put(Objects.requireNonNull(reading.shape()).fields().get(at), value);
    }
    return new Collected(type, fixed);
  }

  private Reading newReading(RoleReader role, Class<?> type, boolean isWatched) {
    Set<String> types = new LinkedHashSet<>();
    Set<String> paths = new LinkedHashSet<>();
    for (CapturePlan.Capture capture : plan.captures()) {
      String written = isWatched ? capture.type() : null;
      Fit fit = written == null ? Fit.NO : meansClass(written, type, role.role);
      if (written != null && fit != Fit.NO) {
        types.add(fit == Fit.YES ? written : Shape.inDoubt(written));
        paths.addAll(capture.fields());
      } else if (written != null && Constants.hasCase(type, written)) {
        types.add(Shape.ofCase(written));
        paths.add(Shape.CASE);
        paths.addAll(capture.fields());
      }
    }
    paths.addAll(plan.shown());
    paths.removeIf(path -> FieldPath.isAbsent(type, path));
    List<String> names = List.copyOf(paths);
    FieldPath[] fields = new FieldPath[names.size()];
    boolean[] hashed = new boolean[names.size()];
    for (int i = 0; i < fields.length; i++) {
      hashed[i] = plan.hashedFields().contains(names.get(i));
      fields[i] =
          new FieldPath(type, names.get(i), methods, hashed[i] ? HashedFields.NONE : secrets);
    }
    Shape shape = new Shape(nameOf(type), List.copyOf(types), names, plan.version());
    return new Reading(role, isWatched, shape, fields, hashed);
  }

  private static String nameOf(Class<?> type) {
    return TypeNames.simpleName(Supertypes.nameOf(Supertypes.inSource(type)));
  }
}
