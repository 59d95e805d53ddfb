package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.FrameworkRole;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Routers;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.Systems;
import io.causeline.agent.trace.code.Authors;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.FirstBehavior;
import io.causeline.agent.trace.code.Forecast;
import io.causeline.agent.trace.code.OwnCode;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.ThreadNames;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.LossCause;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the agent knows about one of the framework's actors. As a carrier, it holds the spawn, and
 * once the actor has started, the step that it has reached.
 */
public final class TracedActor extends ActorState implements Carrier, Supplier<String> {
  /** What an actor is, as far as recording goes. */
  public enum Role {
    /** Its class is not known yet. */
    UNIDENTIFIED,
    APPLICATION,
    /** The framework's, but it holds messages back and mixes them: ordered, with unknown causes. */
    OPAQUE,
    /** The framework's. It passes stamps on, and records only its {@linkplain Answers answers}. */
    RELAY,
    /** A relay whose children are entities. */
    SHARD,
    /** A relay that stands in for its one child. */
    BACKOFF
  }

  private static final List<String> STREAM_KEEPERS =
      List.of("stream.impl.StreamSupervisor", "stream.impl.MaterializerGuardian");

  private static final List<String> PERSISTENT =
      List.of(
          "persistence.Eventsourced",
          "persistence.typed.javadsl.EventSourcedBehavior",
          "persistence.typed.state.javadsl.DurableStateBehavior");

  private static final String RESEQUENCER = "persistence.journal.AsyncWriteJournal$Resequencer";

  private static final String STOPPER = "cluster.sharding.ShardRegion$HandOffStopper";

  private record Traits(
      Role role, boolean stashes, boolean persists, boolean isJournal, boolean isStore) {}

  private static final ClassFacts<Traits> TRAITS = ClassFacts.from(TracedActor::traitsOf);

  private final Object self;

  /** The shard's child that this actor is, or is supervised by. */
  private final @Nullable Object entity;

  /** The name of the thread that spawned it, for a spawn that has no past. */
  final String spawner = ThreadNames.current();

  private long spawnRecord;
  private long spawnTick;

  public Role role = Role.UNIDENTIFIED;

  public FrameworkRole frameworkRole = FrameworkRole.SILENT;

  /** The class of an actor that is the framework's own. */
  public Class<?> frameworkClass = Object.class;

  /** Whether it is the actor of a journal's plugin. */
  public boolean isJournal;

  /** Whether it is that, or a snapshot store's. Its code may tell the application of a request. */
  public boolean isStore;

  /** The id of the thread on which such a store has last set something up. */
  long storesThread;

  JournalRoute.Call breakerCall = JournalRoute.Call.OTHER;

  boolean doesIo;
  boolean doesSharding;
  private boolean described;
  public long record;
  public long tick;
  private @Nullable Object payload;

  /** Whether it only moves the framework's bytes; see {@code Quiet}. */
  public boolean quiet;

  /** Whether it is a relay for which nothing is noted as a message arrives. */
  public boolean onlyRelays;

  public boolean recorded;
  public boolean started;
  public boolean stopped;
  public boolean typed;

  /** A typed actor's first behavior, for as long as its kind is pending. */
  private @Nullable Object firstBehavior;

  /** The class that it has unless its set-up or its {@code Props} make another. */
  private Class<?> defaultType = Object.class;

  /** Whether its latest set-up has thrown, so that the next one decides its kind. */
  public boolean setUpFailed;

  /** Whether it has told its parent of a failure, and has been neither restarted nor resumed. */
  public boolean awaitsDecision;

  /** Whether its behavior shows no author. Its kind then stays pending, so no rule is misled. */
  private boolean kindUntold;

  /** Whether a step must wait to be recorded until it is known not to be stashed. */
  public boolean mayStash;

  /** Null unless it is persistent. */
  public @Nullable JournalPlace journal;

  /** The step that began a typed persistent actor's latest write. */
  public @Nullable OwnCarrier write;

  /** What it is writing; see {@link HandlerEvents#writing}. */
  public @Nullable Object writing;

  boolean writingSeveral;
  int writingSite;

  /** False while the application's own code may still throw, and so keep that from the journal. */
  boolean writeBegun;

  // See OwnMessages.
  @Nullable Map<Object, Integer> watchSites;
  int timeoutSite;

  /** Whether it has just recovered, and is repeating its unconfirmed deliveries. */
  public boolean repeatsRecovered;

  /** Null until something is known that its end will come after. */
  public @Nullable Ending ending;

  /** Null unless it waits for an answer from its journal or snapshot store. */
  public @Nullable StoreRequests storeRequests;

  /** For a shard, the first request for each entity that it cannot start yet, by id. */
  public @Nullable Map<String, Carrier> wanted;

  /** Null unless it is one of reliable delivery's actors. */
  @Nullable Controller controller;

  /** The relay that takes its messages, once its behavior is a router, topic or controller. */
  public @Nullable TracedActor router;

  /** Whether its messages pass an interceptor that makes each a step, whatever comes behind. */
  public boolean intercepted;

  /** For such a relay, the actor whose messages it takes. */
  private @Nullable TracedActor host;

  private TracedActor(TracedActor host, Class<?> behavior) {
    this.host = host;
    self = host.self;
    entity = null;
    become(Role.RELAY, behavior);
  }

  /** Notes that whatever {@code spawning} stands for spawns the actor with this reference. */
  public TracedActor(Object self, Frame spawning) {
    this.self = self;
    TracedActor parent = spawning.traced;
    Object candidate = parent == null ? null : parent.entityOfChild(self);
    // A pool makes its routees on the thread of whoever spawns the pool.
    entity = parent != null && candidate != null && parent.isParentOf(self) ? candidate : null;
    if (entity == self && Spawns.startsEntity(spawning)) {
      // Its shard has recorded nothing, and Spawns will give it the request's stamp.
      tick = Stamps.NO_PAST;
    } else {
      spawning.send(BuiltIn.SPAWN, this);
    }
    spawnRecord = Stamps.dated(record, tick);
    spawnTick = tick;
  }

  public ObservableChange spawn() {
    return ObservableChange.at(spawnRecord, spawnTick);
  }

  private TracedActor(TracedActor whole) {
    self = whole.self;
    entity = null;
    started = true;
    become(Role.OPAQUE, whole.defaultType);
  }

  /** Another actor under this one's name, for a part of its stream that has an order of its own. */
  public TracedActor newPart() {
    return new TracedActor(this);
  }

  /** Reliable delivery's controller stands in for an entity as a backoff supervisor does. */
  private @Nullable Object entityOfChild(Object child) {
    return role == Role.SHARD ? child : role == Role.BACKOFF || controller != null ? entity : null;
  }

  public boolean isParentOf(Object child) {
    return Reflect.call(child, "path", "parent").equals(path());
  }

  public Object path() {
    return Reflect.call(self, "path");
  }

  @Override
  public long causelineRecord() {
    return record;
  }

  @Override
  public long causelineTick() {
    return tick;
  }

  @Override
  public @Nullable Object causelinePayload() {
    return payload;
  }

  @Override
  public void causelineCarry(long record, long tick, @Nullable Object payload) {
    this.record = record;
    this.tick = tick;
    this.payload = payload;
  }

  /** Notes the step that the actor has reached. */
  public void noteReached(long step, long bits) {
    record = step;
    tick = bits;
  }

  public boolean is(Object reference) {
    return self == reference;
  }

  void findHome() {
    setHome(Systems.homeOf(self));
  }

  public boolean isEntity() {
    return entity != null;
  }

  /**
   * A shard's stopper lives for one request. Its timer stops the entities that ignore their stop
   * message.
   */
  public boolean isStopper() {
    return Framework.nameOf(frameworkClass).equals(STOPPER);
  }

  public void noteStash() {
    mayStash = true;
  }

  public OwnCarrier placeOfWrite() {
    if (write == null) {
      write = new OwnCarrier();
    }
    return write;
  }

  /** Learns the class that a classic actor's {@code Props} promise, before their code runs. */
  public void expect(Class<?> type) {
    if (TRAITS.get(type).role() == Role.APPLICATION && !Framework.isPlatform(type.getName())) {
      awaitType();
      become(Role.APPLICATION, Authors.named(type));
    }
  }

  /** For an actor that has failed before anything showed its class. */
  public void expectAny() {
    if (isUsers()) {
      awaitType();
      become(Role.APPLICATION, Object.class);
    }
  }

  /** Learns a classic actor's class. */
  public synchronized void identify(Class<?> type) {
    Traits traits = TRAITS.get(type);
    if (role == Role.UNIDENTIFIED) {
      learn(traits);
      become(traits.role(), Authors.named(type));
    } else if (isTypePending() && !typed) {
      learn(traits);
      Node.recorder().retype(this, Authors.named(type));
    }
  }

  /** Learns a typed actor's first behavior. */
  public void identifyTyped(Object behavior) {
    beginSetUp();
    if (typed || (role != Role.UNIDENTIFIED && !isTypePending())) {
      return;
    }
    typed = true;
    firstBehavior = behavior;
    awaitType();
    Class<?> author = FirstBehavior.authorOf(behavior);
    Object idle = author == null ? Authors.idleCoreOf(behavior) : null;
    if (author != null) {
      become(TRAITS.get(author).role(), author);
    } else if (idle != null) {
      become(isUsers() ? Role.APPLICATION : Role.RELAY, idle.getClass());
    } else {
      // Nothing shows that it is the framework's.
      kindUntold = true;
      become(Role.APPLICATION, Object.class);
    }
    if (role != Role.APPLICATION) {
      firstBehavior = null;
      keepType();
    }
  }

  /** For a router that turns out to have the application's code around it. */
  public void becomeApplications(Class<?> type) {
    become(Role.APPLICATION, Authors.named(type));
  }

  private boolean isUsers() {
    return entity != null || get().startsWith("/user");
  }

  /** Call it before the first record, which the sender may take before the set-up has ended. */
  public void forecast() {
    Object setUp = firstBehavior == null ? null : Authors.innermost(firstBehavior);
    Set<Class<?>> made = setUp == null ? Set.of() : Forecast.of(setUp, defaultType);
    if (!made.isEmpty()) {
      // With a choice of several it has no kind, which can cost a gap but gives no false report.
      presume(made.size() == 1 ? made.iterator().next() : Object.class);
    }
  }

  /** Learns the class of a behavior object that a typed actor's set-up has made. */
  public void refine(Class<?> type) {
    if (Routers.routes(type)) {
      beginRouting(type);
    } else if (isTypePending()) {
      refinePending(type);
    }
  }

  @DontInline
  private void beginRouting(Class<?> behavior) {
    if (host != null) {
      host.router = this;
    } else if (role == Role.APPLICATION && !intercepted) {
      router = new TracedActor(this, behavior);
    }
  }

  /** Notes that it runs the set-up of a controller, whose sequence numbers then begin anew. */
  void beginControlling() {
    if (controller != null) {
      controller = new Controller(this);
    }
    if (host != null) {
      host.router = this;
    } else if (role == Role.APPLICATION) {
      router = new TracedActor(this, Callers.first(Controller::isOne).orElseThrow());
    }
  }

  public boolean isController() {
    return controller != null || (router != null && router.controller != null);
  }

  @DontInline
  private synchronized void refinePending(Class<?> type) {
    if (isTypePending() && !Framework.owns(type)) {
      firstBehavior = null;
      learn(TRAITS.get(type));
      Node.recorder().retype(this, Authors.named(type));
    }
  }

  private void learn(Traits traits) {
    mayStash |= traits.stashes();
    if (!traits.persists()) {
      ruleOutPersistence();
    }
  }

  public void beginSetUp() {
    setUpFailed = false;
    router = null;
    if (host != null) {
      // The application's set-up runs in the relay's frame, where its sends are not its own.
      host.router = null;
      Node.recorder()
          .loss(LossCause.Kind.NOT_FOLLOWED, "a router's set-up ran again after a failure");
    }
  }

  public boolean hasUntoldKind() {
    return kindUntold && isTypePending();
  }

  /** Its kind is final once a set-up has succeeded. */
  public void endSetUp() {
    if (isTypePending() && !setUpFailed && !kindUntold) {
      firstBehavior = null;
      Node.recorder().retype(this, defaultType);
    }
  }

  /** A typed system's guardian is set up only when the system has started. */
  public boolean startsLate() {
    return typed && name(self).equals("user") && get().equals("/user");
  }

  /** The framework's object for an actor that is running. */
  Object instance() {
    return Reflect.call(self, "underlying", "actor");
  }

  /** The actor's path. */
  @Override
  public String get() {
    return (String) Reflect.call(self, "path", "toStringWithoutAddress");
  }

  /** Prepares one of the framework's actors for its first record, which most never have. */
  public void describeAsFrameworks() {
    if (!described) {
      described = true;
      describe(null, name(self), frameworkClass, this);
      // What keeps a daemon alive has an order of its own, but it is sharding, and so transport.
      if (frameworkRole.keepsState() && !doesSharding) {
        makeOpaque();
      } else {
        makeRelay();
      }
    }
  }

  private void become(Role found, Class<?> type) {
    // Artery's streams are remoting, which is transport.
    boolean artery = found == Role.OPAQUE && name(self).matches("remote(Control)?-\\d+-.*");
    role = artery ? Role.RELAY : found;
    // A journal's resequencer only passes on replies, which have no past.
    quiet = artery || Framework.nameOf(type).equals(RESEQUENCER);
    defaultType = type;
    if (role == Role.APPLICATION && entity != null) {
      Object entityType = Reflect.call(entity, "path", "parent", "parent", "name");
      describe(decode(entityType), decode(name(entity)), type, this);
      if (home() == 0) {
        Systems.moveIn(this, self);
      }
    } else if (role == Role.APPLICATION) {
      describe(null, name(self), type, this);
      if (!recorded) {
        findEntityAbove();
      }
    } else if (role == Role.OPAQUE) {
      describe(null, name(self), type, this);
      makeOpaque();
    } else {
      frameworkClass = type;
      isJournal = TRAITS.get(type).isJournal();
      isStore = TRAITS.get(type).isStore();
      doesIo = Framework.nameOf(type).startsWith("io.");
      doesSharding = Framework.nameOf(type).startsWith("cluster.sharding.");
      frameworkRole = artery ? FrameworkRole.SILENT : FrameworkRole.of(type);
      if (frameworkRole.keepsState() && get().startsWith("/system/sharding/")) {
        // Sharding is transport, with whatever services it starts for itself.
        frameworkRole = FrameworkRole.SILENT;
      }
      controller = Controller.isOne(type) ? new Controller(this) : null;
      onlyRelays =
          !quiet && !doesIo && controller == null && !frameworkRole.keepsState() && !recorded;
      return;
    }
    recorded = true;
    onlyRelays = false;
  }

  private static String name(Object reference) {
    return (String) Reflect.call(Reflect.call(reference, "path"), "name");
  }

  private static String decode(Object pathElement) {
    return URLDecoder.decode((String) pathElement, StandardCharsets.UTF_8);
  }

  private static Traits traitsOf(Class<?> type) {
    if (roleOf(type) == Role.APPLICATION && !Framework.owns(type)) {
      OwnCode.add(type);
    }
    boolean persists = PERSISTENT.stream().anyMatch(name -> Framework.isA(type, name));
    return new Traits(
        roleOf(type),
        Framework.isA(type, "actor.StashSupport"),
        persists,
        Framework.isA(type, "persistence.journal.AsyncWriteJournal"),
        isPlugin(type));
  }

  private static boolean isPlugin(Class<?> type) {
    return Framework.isA(type, "persistence.journal.WriteJournalBase")
        || Framework.isA(type, "persistence.snapshot.SnapshotStore");
  }

  private static Role roleOf(Class<?> type) {
    String name = Framework.nameOf(type);
    if (name.isEmpty()) {
      return isPlugin(type) ? Role.RELAY : Role.APPLICATION;
    } else if (name.startsWith("persistence.typed.delivery.")) {
      // A durable queue is a persistent actor like any other.
      return Role.APPLICATION;
    } else if (name.equals("cluster.sharding.Shard")) {
      return Role.SHARD;
    } else if (name.startsWith("pattern.") && name.contains("Backoff")) {
      return Role.BACKOFF;
    }
    return name.startsWith("stream.impl.") && !Framework.startsWithAny(name, STREAM_KEEPERS)
        ? Role.OPAQUE
        : Role.RELAY;
  }
}
