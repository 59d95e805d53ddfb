package testapp;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.PoisonPill;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.UntypedAbstractActor;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.sharding.ClusterSharding;
import org.apache.pekko.cluster.sharding.ClusterShardingSettings;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.cluster.sharding.typed.javadsl.ShardedDaemonProcess;
import org.apache.pekko.cluster.singleton.ClusterSingletonManager;
import org.apache.pekko.cluster.singleton.ClusterSingletonManagerSettings;
import org.apache.pekko.remote.routing.RemoteRouterConfig;
import org.apache.pekko.routing.AdjustPoolSize;
import org.apache.pekko.routing.RoundRobinPool;

/** In each scene a step has the framework start an actor, whose set-up sends the last note. */
public record SpawnsApp(ActorSystem system) {
  private static final Semaphore ENDED = new Semaphore(0);

  /** Sends itself a note as it starts. */
  public static final class Starter extends UntypedAbstractActor {
    public Starter(String scene) {
      Doer.tell(getSelf(), Asker.note(scene + "/end"));
    }

    @Override
    public void onReceive(Object message) {
      if (message instanceof Note note && note.id().endsWith("/end")) {
        ENDED.release();
      }
    }
  }

  public static void main(String[] arguments) {
    Scene.main(() -> new SpawnsApp(node()).playAll(node()));
  }

  private static ActorSystem node() {
    String settings =
        """
        pekko.actor.provider = cluster
        pekko.cluster.sharding.distributed-data.durable.keys = []
        pekko.cluster.sharding.retry-interval = 200ms
        """;
    return ActorSystem.create("spawns", Scene.config(settings));
  }

  private void playAll(ActorSystem other) throws InterruptedException {
    Cluster.get(system).join(Cluster.get(system).selfAddress());
    var settings = ClusterSingletonManagerSettings.create(system);
    Object stop = PoisonPill.getInstance();
    play("singleton", it -> system.actorOf(ClusterSingletonManager.props(it, stop, settings)));
    play("pool", it -> system.actorOf(new RoundRobinPool(1).props(it)));
    var far = List.of(Cluster.get(other).selfAddress());
    play("far", it -> system.actorOf(new RemoteRouterConfig(new RoundRobinPool(1), far).props(it)));
    growPool();
    Object start = new ShardRegion.StartEntity("a b");
    play("message", it -> Doer.tell(region("A", it, false), Asker.note("wake")));
    play("start", it -> Doer.tell(region("B", it, false), start));
    play("rememberedMessage", it -> Doer.tell(region("C", it, true), Asker.note("wake")));
    play("rememberedStart", it -> Doer.tell(region("D", it, true), start));
    play("daemon", this::startDaemon);
    play("factory", it -> inFactory("E", false, () -> system.actorOf(it)));
    play("rememberedFactory", it -> inFactory("F", true, () -> system.actorOf(it)));
    play(
        "factorysThread", it -> inFactory("G", false, new Thread(() -> system.actorOf(it))::start));
    waitInFactory();
  }

  /** Only the factory's wait leads from the scene's step to its entity's child. */
  private void waitInFactory() throws InterruptedException {
    CompletableFuture<Props> child = new CompletableFuture<>();
    Supplier<Behavior<Note>> factory =
        () -> {
          Props got = child.join();
          return Behaviors.setup(
              context -> {
                Adapter.actorOf(context, got);
                return Behaviors.ignore();
              });
        };
    wake("H", false, factory);
    play("waitingFactory", child::complete);
  }

  /** The function that makes an entity's behavior runs in its shard. */
  private void inFactory(String name, boolean remembers, Runnable deed) {
    wake(
        name,
        remembers,
        () -> {
          deed.run();
          return Behaviors.ignore();
        });
  }

  private void wake(String name, boolean remembers, Supplier<Behavior<Note>> factory) {
    var typed = Adapter.toTyped(system);
    var sharding = org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding.get(typed);
    var settings = org.apache.pekko.cluster.sharding.typed.ClusterShardingSettings.create(typed);
    EntityTypeKey<Note> type = EntityTypeKey.create(Note.class, name);
    sharding.init(
        Entity.of(type, entity -> factory.get())
            .withSettings(settings.withRememberEntities(remembers)));
    sharding.entityRefFor(type, "a b").tell(Asker.note("wake"));
  }

  /** Whoever asks for the routee has not heard of the pool's spawn. */
  private void growPool() throws InterruptedException {
    ActorRef[] pool = new ActorRef[1];
    play(
        "grown",
        it -> {
          pool[0] = system.actorOf(new RoundRobinPool(0).props(it));
          ENDED.release();
        });
    Doer.tell(pool[0], new AdjustPoolSize(1));
    awaitEnd("grown");
  }

  private void startDaemon(Props child) {
    ShardedDaemonProcess.get(Adapter.toTyped(system))
        .init(
            Note.class,
            "daemon",
            1,
            index ->
                Behaviors.setup(
                    context -> {
                      Adapter.actorOf(context, child);
                      return Behaviors.ignore();
                    }));
  }

  private ActorRef region(String name, Props entity, boolean remembers) {
    var settings = ClusterShardingSettings.create(system).withRememberEntities(remembers);
    var extractor =
        new ShardRegion.HashCodeMessageExtractor(1) {
          @Override
          public String entityId(Object message) {
            return message instanceof Note ? "a b" : null;
          }
        };
    return ClusterSharding.get(system).start(name, entity, settings, extractor);
  }

  private void play(String scene, Consumer<Props> start) throws InterruptedException {
    Props first = Doer.props((got, context) -> start.accept(Props.create(Starter.class, scene)));
    Doer.tell(system.actorOf(first), Asker.note(scene + "/begin"));
    awaitEnd(scene);
  }

  private static void awaitEnd(String scene) throws InterruptedException {
    if (!ENDED.tryAcquire(60, TimeUnit.SECONDS)) {
      throw new IllegalStateException(scene + " did not end");
    }
  }
}
