package testapp;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.sharding.typed.ClusterShardingSettings;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;

/** Typed sharding and a singleton while a second node joins. */
public final class ClusterApp {
  private static final EntityTypeKey<Note> PARCEL = EntityTypeKey.create(Note.class, "Par cel");
  private static final int ENTITIES = 40;

  private static final Set<String> HOSTS = ConcurrentHashMap.newKeySet();

  private ClusterApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorSystem<?> first = PeersApp.node();
          ActorSystem<?> second = PeersApp.node();
          TypedScenes scenes = new TypedScenes(first);
          join(first, first);
          Scene.play("coldShard", 1 + ENTITIES, () -> sendToAll(scenes, "source", "hello"));
          Scene.play("passivation", 0, () -> passivate(scenes));
          Scene.play("entityLimit", 1 + 3 + 2, () -> limit(scenes));
          Scene.play("entityFactory", 3, () -> tellFromFactory(scenes));
          Scene.play("rebalance", 0, () -> rebalance(scenes, second));
          Scene.play("singleton", 4, () -> PeersApp.singleton(first, second));
          new RemoteScenes(Adapter.toClassic(first), Adapter.toClassic(second)).playAll();
        });
  }

  private static void join(ActorSystem<?> node, ActorSystem<?> seed) {
    org.apache.pekko.cluster.Cluster.get(node).join(seed.address());
    Entity<Note, ?> parcel =
        Entity.of(
            PARCEL,
            entity ->
                Behaviors.receive(
                    (context, note) -> {
                      Scene.step(entity.getEntityId(), note);
                      if (note.is("rest")) {
                        entity.getShard().tell(new ClusterSharding.Passivate<>(context.getSelf()));
                      }
                      HOSTS.add(context.getSystem().address().toString());
                      return Behaviors.same();
                    }));
    ClusterSharding.get(node).init(parcel);
  }

  private static void sendToAll(TypedScenes scenes, String sender, String what) {
    ClusterSharding sharding = ClusterSharding.get(scenes.system());
    scenes.once(
        sender,
        (got, context) -> {
          for (int i = 0; i < ENTITIES; i++) {
            sharding.entityRefFor(PARCEL, "parcel/" + i).tell(got.then(what));
          }
        });
  }

  /** Each round's messages meet entities that the round before has told to passivate. */
  private static void passivate(TypedScenes scenes) throws InterruptedException {
    for (int round = 0; round < 20; round++) {
      sendToAll(scenes, "source" + round, "rest");
      Scene.await(1 + ENTITIES);
    }
  }

  /** Each delivery makes the shard stop the entity before, with a message that has no cause. */
  private static void limit(TypedScenes scenes) {
    EntityTypeKey<Note> key = EntityTypeKey.create(Note.class, "Limited");
    Config one =
        ConfigFactory.parseString(
                "number-of-shards = 1, passivation { strategy = one, one { active-entity-limit = 1, replacement.policy = least-recently-used } }")
            .withFallback(scenes.system().settings().config().getConfig("pekko.cluster.sharding"));
    Behavior<Note> entity =
        Behaviors.receive(
            (context, note) ->
                TypedScenes.step(context, note).is("hello")
                    ? Behaviors.same()
                    : Behaviors.stopped());
    ClusterSharding sharding = ClusterSharding.get(scenes.system());
    sharding.init(
        Entity.of(key, context -> entity)
            .withStopMessage(Note.root("stop"))
            .withSettings(ClusterShardingSettings.fromConfig(one)));
    scenes.once(
        "source",
        (got, context) -> {
          for (String id : List.of("a", "b", "c")) {
            sharding.entityRefFor(key, id).tell(got.then(id.equals("c") ? "last" : "hello"));
          }
        });
  }

  /** The factory runs inside the shard, while that delivers the entity's first message. */
  private static void tellFromFactory(TypedScenes scenes) {
    EntityTypeKey<Note> key = EntityTypeKey.create(Note.class, "Announced");
    ActorRef<Note> sink = scenes.sink("sink");
    ClusterSharding sharding = ClusterSharding.get(scenes.system());
    AtomicReference<Got> asked = new AtomicReference<>();
    sharding.init(
        Entity.of(
            key,
            entity -> {
              // The shard answers the first message with it, so the asker has not sent it.
              sink.tell(Note.root("made").causedBy(asked.get().name(), ""));
              return TypedScenes.doer((got, context) -> {});
            }));
    scenes.once(
        "source",
        (got, context) -> {
          asked.set(got);
          sharding.entityRefFor(key, "new").tell(got.then("hello"));
        });
  }

  /** A hand-off may drop what is buffered, so this waits for no message in particular. */
  private static void rebalance(TypedScenes scenes, ActorSystem<?> joining)
      throws InterruptedException {
    join(joining, scenes.system());
    for (int round = 0; HOSTS.size() < 2; round++) {
      sendToAll(scenes, "source" + round, "hello");
      Thread.sleep(10);
    }
    Scene.awaitQuiet();
  }
}
