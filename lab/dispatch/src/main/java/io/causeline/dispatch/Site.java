package io.causeline.dispatch;

import io.causeline.truth.TruthLog;
import io.causeline.workload.Actor;
import io.causeline.workload.Kind;
import io.causeline.workload.TextIds;
import io.causeline.workload.World;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.RecipientRef;
import org.apache.pekko.actor.typed.SupervisorStrategy;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.sharding.typed.ClusterShardingSettings;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.jspecify.annotations.Nullable;

/** One JVM's share of the application: its gateway, its shard regions and its ground truth. */
final class Site {
  /** Longer than any timer, since passivation cancels an entity's timers. */
  private static final Duration PASSIVATE_AFTER = Duration.ofSeconds(7);

  private final int index;
  private final World world;
  private final @Nullable TruthLog truth;
  private final @Nullable LostLetters lostLetters;
  private final boolean eventSourced;
  private final Races races;
  private final Map<Kind, EntityTypeKey<Object>> entityTypes = new EnumMap<>(Kind.class);
  private final Map<Kind, ActorRef<Object>> localActors = new ConcurrentHashMap<>();
  private final CompletableFuture<ClusterSharding> sharding = new CompletableFuture<>();
  private final LongAdder steps = new LongAdder();
  private final LongAdder liveActors = new LongAdder();
  private volatile boolean ending;

  Site(int index, World world, @Nullable TruthLog truth, boolean eventSourced, Races races) {
    this.races = races;
    this.index = index;
    this.world = world;
    this.truth = truth;
    lostLetters = truth == null ? null : new LostLetters(truth);
    this.eventSourced = eventSourced;
    for (Kind kind : Kind.values()) {
      if (!kind.isNodeLocal()) {
        entityTypes.put(kind, EntityTypeKey.create(Object.class, kind.title()));
      }
    }
  }

  Behavior<Void> guardian() {
    return Behaviors.setup(
        context -> {
          localActors.put(Kind.GATEWAY, context.spawn(actor(Kind.GATEWAY, index), name(index)));
          localActors.put(Kind.PRINTER, context.spawn(Behaviors.stopped(), "printer"));
          if (lostLetters != null) {
            lostLetters.listenTo(context.getSystem());
          }
          startRegions(context.getSystem());
          return Behaviors.empty();
        });
  }

  /** Returns once every kind of actor can be sent to. */
  void awaitRegions() {
    sharding.join();
  }

  /** Stops every actor at once, and hands no shard over. */
  void end(ActorSystem<?> system) {
    ending = true;
    system.terminate();
  }

  /** What is sent to this actor from now on is lost because of that stop. */
  void stopped(ActorRef<?> actor, long stop) {
    if (lostLetters != null) {
      lostLetters.stopped(Adapter.toClassic(actor), stop);
    }
    liveActors.decrement();
  }

  boolean isEnding() {
    return ending;
  }

  RecipientRef<Object> locate(Kind kind, long id) {
    return kind.isNodeLocal()
        ? Objects.requireNonNull(localActors.get(kind))
        : sharding.join().entityRefFor(entityTypes.get(kind), name(id));
  }

  static String name(long id) {
    return Tag.textIds ? TextIds.of(id) : Long.toString(id);
  }

  private static long idOf(String name) {
    return Tag.textIds ? TextIds.number(name) : Long.parseLong(name);
  }

  World world() {
    return world;
  }

  @Nullable TruthLog truth() {
    return truth;
  }

  Races races() {
    return races;
  }

  LongAdder steps() {
    return steps;
  }

  LongAdder liveActors() {
    return liveActors;
  }

  private void startRegions(ActorSystem<?> system) {
    ClusterSharding regions = ClusterSharding.get(system);
    entityTypes.forEach(
        (kind, type) -> {
          ClusterShardingSettings settings = ClusterShardingSettings.create(system);
          if (isPersistent(kind)) {
            settings =
                settings.withPassivationStrategy(
                    ClusterShardingSettings.PassivationStrategySettings$.MODULE$
                        .defaults()
                        .withIdleEntityPassivation(PASSIVATE_AFTER));
          }
          regions.init(
              Entity.of(type, entity -> actor(kind, idOf(entity.getEntityId())))
                  .withSettings(settings));
        });
    sharding.complete(regions);
  }

  private Behavior<Object> actor(Kind kind, long id) {
    return Behaviors.setup(
        context ->
            Behaviors.withTimers(
                timers -> resumed(behavior(new Host(this, kind, id, context, timers), kind, id))));
  }

  private Behavior<Object> behavior(Host host, Kind kind, long id) {
    return isPersistent(kind)
        ? new PersistentEntity(kind, id, host)
        : Behaviors.withStash(16, stash -> PlainActor.of(kind, host, stash));
  }

  private static Behavior<Object> resumed(Behavior<Object> behavior) {
    return Behaviors.supervise(behavior)
        .onFailure(Actor.Failure.class, SupervisorStrategy.resume().withLoggingEnabled(false));
  }

  private boolean isPersistent(Kind kind) {
    return eventSourced && (kind == Kind.SHIPMENT || kind == Kind.PAYMENT);
  }
}
