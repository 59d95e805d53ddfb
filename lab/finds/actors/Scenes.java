import com.typesafe.config.ConfigFactory;
import java.io.Serializable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.pekko.actor.*;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.Routers;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.MemberStatus;
import org.apache.pekko.cluster.pubsub.*;
import org.apache.pekko.cluster.sharding.*;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.SaveSnapshotSuccess;
import org.apache.pekko.remote.RemoteScope;

/** Plays one scene four times. scenes.py says what each should give. */
public class Scenes {
  public record First(String k) implements Serializable {}

  public record Other(String k) implements Serializable {}

  public record Then(String k) {}

  public record Stock(String k, Map<Integer, Integer> bays) {}

  static final boolean CONTROL = "1".equals(System.getenv("CONTROL"));
  static ActorSystem system;
  static Address seed;

  static void publish(Object event) {
    system.eventStream().publish(event);
  }

  static void then(String k) {
    publish(new Then(k));
    System.out.println("then " + k);
  }

  static void pause(int millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static void tellNew(Behavior<Object> behavior, Object... messages) {
    var actor = Adapter.spawnAnonymous(system, behavior);
    for (Object message : messages) actor.tell(message);
  }

  static void router(String k) {
    Behavior<Object> worker =
        Behaviors.receiveMessage(
            message -> {
              if (message instanceof Other) then(k);
              return Behaviors.same();
            });
    Behavior<Object> pool =
        CONTROL ? Routers.pool(2, worker) : Behaviors.setup(context -> Routers.pool(2, worker));
    var router = Adapter.spawnAnonymous(system, pool);
    new Thread(() -> router.tell(new First(k))).start();
    pause(300);
    new Thread(() -> router.tell(new Other(k))).start();
  }

  static void stashedStop(String k) {
    Behavior<Object> open = Behaviors.receiveMessage(stop -> Behaviors.stopped(() -> then(k)));
    Behavior<Object> loading =
        Behaviors.withStash(
            10,
            stash ->
                Behaviors.receiveMessage(
                    message -> {
                      if (message instanceof Other) return stash.unstashAll(open);
                      stash.stash(message);
                      return Behaviors.same();
                    }));
    if (CONTROL) tellNew(loading, new Other(k), new First(k));
    else tellNew(loading, new First(k), new Other(k));
  }

  static void stashAndUnstash(String k) {
    Behavior<Object> queue =
        Behaviors.withStash(
            10,
            stash ->
                Behaviors.receiveMessage(
                    message -> {
                      if (message instanceof Other || !CONTROL) stash.stash(message);
                      if (message instanceof Other) return Behaviors.same();
                      Behavior<Object> next = stash.unstash(Behaviors.ignore(), 1, same -> same);
                      then(k);
                      return next;
                    }));
    tellNew(queue, new Other(k), new First(k));
  }

  public static class Child extends UntypedAbstractActor {
    @Override
    public void onReceive(Object message) {
      context().system().eventStream().publish(new First(((Other) message).k()));
      context().stop(self());
    }
  }

  static class Parent extends UntypedAbstractActor {
    @Override
    public void onReceive(Object message) {
      if (message instanceof Other) {
        Props child = Props.create(Child.class);
        Props placed = CONTROL ? child : child.withDeploy(new Deploy(new RemoteScope(seed)));
        context().actorOf(placed, "child").tell(message, self());
      } else if (getContext().findChild("child").isEmpty()) {
        then((String) message);
      }
    }
  }

  static void remoteChild(String k) {
    ActorRef parent = system.actorOf(Props.create(Parent.class));
    parent.tell(new Other(k), null);
    pause(2000);
    parent.tell(k, null);
  }

  static class Hesitant extends AbstractActorWithStash {
    boolean gone;

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Other.class, it -> context().actorOf(Props.create(Child.class), "c").tell(it, null))
          .matchEquals(
              "job",
              job -> {
                gone = getContext().findChild("c").isEmpty();
                if (gone && !CONTROL) stash();
              })
          .match(String.class, k -> gone, Scenes::then)
          .build();
    }
  }

  static void lookAndStash(String k) {
    ActorRef parent = system.actorOf(Props.create(Hesitant.class));
    parent.tell(new Other(k), null);
    pause(500);
    parent.tell("job", null);
    parent.tell(k, null);
  }

  static class Entity extends UntypedAbstractActor {
    @Override
    public void onReceive(Object message) {
      if (message instanceof Other stop) {
        then(stop.k());
        context().stop(self());
      } else {
        sender().tell(message, self());
      }
    }
  }

  static void regionShutdown(String k) {
    var oneEntity =
        new ShardRegion.HashCodeMessageExtractor(1) {
          @Override
          public String entityId(Object message) {
            return "one";
          }
        };
    var settings = ClusterShardingSettings.create(system);
    var sharding = ClusterSharding.get(system);
    var allocation = sharding.defaultShardAllocationStrategy(settings);
    Props entity = Props.create(Entity.class);
    ActorRef region = sharding.start(k, entity, settings, oneEntity, allocation, new Other(k));
    var limit = java.time.Duration.ofSeconds(20);
    org.apache.pekko.pattern.Patterns.ask(region, "wake", limit).toCompletableFuture().join();
    publish(new First(k));
    region.tell(CONTROL ? new Other(k) : ShardRegion.gracefulShutdownInstance(), null);
  }

  static class Listener extends UntypedAbstractActor {
    @Override
    public void onReceive(Object letter) {
      if (((DeadLetter) letter).message() instanceof String k) then(k);
    }
  }

  static void mediator(String k) {
    ActorRef mediator = DistributedPubSub.get(system).mediator();
    ActorRef worker = system.actorOf(Props.create(Child.class), k);
    ActorRef listener = system.actorOf(Props.create(Listener.class));
    system.eventStream().subscribe(listener, DeadLetter.class);
    mediator.tell(new DistributedPubSubMediator.Put(worker), null);
    mediator.tell(new DistributedPubSubMediator.Send("/user/" + k, new Other(k)), null);
    pause(500);
    if (CONTROL) worker.tell(k, null);
    else mediator.tell(new DistributedPubSubMediator.Send("/user/" + k, k), null);
    pause(500);
    system.stop(listener);
  }

  static class Account extends AbstractPersistentActor {
    @Override
    public String persistenceId() {
      return self().path().name();
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().matchAny(any -> {}).build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(First.class, save -> saveSnapshot("state"))
          .match(SaveSnapshotSuccess.class, saved -> then(persistenceId()))
          .matchAny(any -> {})
          .build();
    }
  }

  static void snapshot(String k) {
    ActorRef account = system.actorOf(Props.create(Account.class), k);
    if (CONTROL) account.tell(new Other(k), null);
    account.tell(new First(k), null);
    if (!CONTROL) account.tell(new Other(k), null);
  }

  /** Each entry's value is its key, at all times. */
  static void liveMap(String k) {
    Map<Integer, Integer> bays = new ConcurrentHashMap<>(Map.of(0, 0, 1, 1, 2, 2));
    Thread crane =
        new Thread(
            () -> {
              for (int at = 0; !Thread.interrupted(); at = (at + 1) % 8) {
                bays.put((at + 3) % 8, (at + 3) % 8);
                bays.remove(at);
              }
            });
    crane.start();
    for (int sent = 0; sent < 50; sent++) {
      publish(new Stock(k, CONTROL ? new ConcurrentHashMap<>(bays) : bays));
      pause(5);
    }
    crane.interrupt();
    then(k);
  }

  /** Takes the scene or "peer", its own port, the seed's port and a folder. */
  public static void main(String[] args) throws Exception {
    String settings =
        """
        pekko.actor { provider = cluster, allow-java-serialization = on }
        pekko.remote.artery.canonical { hostname = 127.0.0.1, port = %s }
        pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
        pekko.persistence.snapshot-store.plugin = pekko.persistence.snapshot-store.local
        pekko.persistence.snapshot-store.local.dir = "%s/snapshots"
        """;
    system =
        ActorSystem.create("yard", ConfigFactory.parseString(settings.formatted(args[1], args[3])));
    seed = new Address("pekko", "yard", "127.0.0.1", Integer.parseInt(args[2]));
    Cluster cluster = Cluster.get(system);
    cluster.join(seed);
    while (cluster.selfMember().status() != MemberStatus.up()) pause(100);
    System.out.println("up");
    if (args[0].equals("peer")) return;
    pause(6000); // No window may reach back to the start.
    for (int flow = 0; flow < 4; flow++) {
      Scenes.class.getDeclaredMethod(args[0], String.class).invoke(null, "flow-" + flow);
      pause(300);
    }
    pause(1500);
    System.out.println("done");
  }
}
