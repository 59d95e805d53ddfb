package testapp;

import com.typesafe.config.Config;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.cluster.typed.ClusterSingleton;
import org.apache.pekko.cluster.typed.SingletonActor;

/** What {@link ClusterApp} does without sharding, for the builds that lack it. */
public final class PeersApp {
  private PeersApp() {}

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorSystem<?> first = node();
          ActorSystem<?> second = node();
          org.apache.pekko.cluster.Cluster.get(first).join(first.address());
          org.apache.pekko.cluster.Cluster.get(second).join(first.address());
          Scene.play("singleton", 4, () -> singleton(first, second));
          new RemoteScenes(Adapter.toClassic(first), Adapter.toClassic(second)).playAll();
        });
  }

  static ActorSystem<?> node() {
    Config config =
        Scene.config(
            "pekko.actor.provider = cluster, pekko.remote.artery.advanced.outbound-lanes = 2");
    return Adapter.toTyped(org.apache.pekko.actor.ActorSystem.create("cluster", config));
  }

  /** The proxy holds the messages back until it has found the singleton. */
  static void singleton(ActorSystem<?> oldest, ActorSystem<?> other) {
    SingletonActor<Note> clerk = SingletonActor.of(TypedScenes.doer((got, context) -> {}), "clerk");
    ActorRef<Note> proxy = ClusterSingleton.get(other).init(clerk);
    TypedScenes scenes = new TypedScenes(other);
    scenes.once("source1", (got, context) -> proxy.tell(got.then("early")));
    scenes.once("source2", (got, context) -> proxy.tell(got.then("early")));
    ClusterSingleton.get(oldest).init(clerk);
  }
}
