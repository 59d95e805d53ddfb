package testapp;

import static testapp.AnswersApp.request;

import com.typesafe.config.ConfigFactory;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.Terminated;
import org.apache.pekko.cluster.sharding.ClusterSharding;
import org.apache.pekko.cluster.sharding.ClusterShardingSettings;
import org.apache.pekko.cluster.sharding.ShardCoordinator;
import org.apache.pekko.cluster.sharding.ShardRegion;

/** The scenes of {@link AnswersApp} that need sharding. */
record ShardAnswers(ActorSystem left, ActorSystem right) {
  void playAll() throws Exception {
    ShardRegion.MessageExtractor extractor =
        new ShardRegion.HashCodeMessageExtractor(1) {
          @Override
          public String entityId(Object message) {
            return message instanceof Note ? "only" : null;
          }
        };
    Props entity =
        Doer.props(
            (got, context) -> {
              if (got.is("passivate/begin")) {
                Object stop = new ShardRegion.Passivate(Asker.note("passivate/end"));
                request(context, context.getParent(), stop);
              } else {
                context.stop(context.getSelf());
              }
            });
    ClusterSharding.get(right).start("Resting", entity, extractor);
    ActorRef region = ClusterSharding.get(left).start("Resting", entity, extractor);
    Scene.play("passivate", 2, () -> Doer.tell(region, Asker.note("passivate/begin")));
    Asker.ask(
        left,
        "regionState",
        ShardRegion.CurrentShardRegionState.class,
        context -> request(context, region, ShardRegion.getShardRegionStateInstance()));
    stopEntities(extractor, "shutDown", ShardRegion.gracefulShutdownInstance());
    // The asker stands for whoever has happened to release the coordinator's worker.
    Class<?> handOff = Class.forName(ShardCoordinator.class.getName() + "$Internal$HandOff");
    stopEntities(extractor, "handOff", handOff.getConstructor(String.class).newInstance("0"));
    ignoreStopMessage(extractor);
  }

  private void stopEntities(ShardRegion.MessageExtractor extractor, String scene, Object request)
      throws Exception {
    Props entity =
        Doer.props(
            (got, context) -> {
              if (got.is(scene + "/end")) {
                context.stop(context.getSelf());
              }
            });
    ClusterSharding sharding = ClusterSharding.get(left);
    ClusterShardingSettings settings = ClusterShardingSettings.create(left);
    ActorRef region =
        sharding.start(
            scene + "Entity",
            entity,
            settings,
            extractor,
            sharding.defaultShardAllocationStrategy(settings),
            Asker.note(scene + "/end"));
    Scene.play(scene, 1, () -> Doer.tell(region, Asker.note(scene + "/wake")));
    Asker.act(left, scene, c -> request(c, region, request));
    Scene.await(1);
  }

  private void ignoreStopMessage(ShardRegion.MessageExtractor extractor) throws Exception {
    BlockingQueue<ActorRef> entities = new LinkedBlockingQueue<>();
    Props entity = Doer.props((got, context) -> entities.add(context.getSelf()));
    // The stopper waits five seconds less than this.
    var config =
        ConfigFactory.parseString("handoff-timeout = 6s")
            .withFallback(left.settings().config().getConfig("pekko.cluster.sharding"));
    ClusterSharding sharding = ClusterSharding.get(left);
    ClusterShardingSettings settings = ClusterShardingSettings.create(config);
    var strategy = sharding.defaultShardAllocationStrategy(settings);
    ActorRef region =
        sharding.start("Deaf", entity, settings, extractor, strategy, Asker.note("deaf/stop"));
    Scene.play("deaf", 1, () -> Doer.tell(region, Asker.note("deaf/wake")));
    ActorRef deaf = entities.take();
    Asker.Running watcher =
        Asker.start(left, "deafEnd", Terminated.class::isInstance, c -> c.watch(deaf));
    Asker.act(left, "deaf", c -> request(c, region, ShardRegion.gracefulShutdownInstance()));
    Scene.await(1);
    watcher.await();
  }
}
