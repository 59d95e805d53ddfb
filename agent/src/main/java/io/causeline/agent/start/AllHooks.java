package io.causeline.agent.start;

import io.causeline.agent.effects.CatsHooks;
import io.causeline.agent.effects.CoroutineHooks;
import io.causeline.agent.effects.ReactorHooks;
import io.causeline.agent.effects.RxHooks;
import io.causeline.agent.effects.ZioHooks;
import io.causeline.agent.grpc.GrpcCancelHooks;
import io.causeline.agent.grpc.GrpcHooks;
import io.causeline.agent.hooks.AbsenceHooks;
import io.causeline.agent.hooks.ArteryHooks;
import io.causeline.agent.hooks.ChannelHooks;
import io.causeline.agent.hooks.ClusterHooks;
import io.causeline.agent.hooks.DeliveryHooks;
import io.causeline.agent.hooks.GuavaHooks;
import io.causeline.agent.hooks.LifecycleHooks;
import io.causeline.agent.hooks.MessageHooks;
import io.causeline.agent.hooks.PeriodicHooks;
import io.causeline.agent.hooks.PersistenceHooks;
import io.causeline.agent.hooks.PoolHooks;
import io.causeline.agent.hooks.PublisherHooks;
import io.causeline.agent.hooks.QueryHooks;
import io.causeline.agent.hooks.QueueHooks;
import io.causeline.agent.hooks.RefusalHooks;
import io.causeline.agent.hooks.ScalaFutureHooks;
import io.causeline.agent.hooks.ShutdownHooks;
import io.causeline.agent.hooks.SignalHooks;
import io.causeline.agent.hooks.StageHooks;
import io.causeline.agent.hooks.StashHooks;
import io.causeline.agent.hooks.TaskHooks;
import io.causeline.agent.hooks.TestKitHooks;
import io.causeline.agent.hooks.ThreadHooks;
import io.causeline.agent.hooks.TimerHooks;
import io.causeline.agent.hooks.WaitHooks;
import io.causeline.agent.http.BodyHooks;
import io.causeline.agent.http.HttpHooks;
import io.causeline.agent.http.JdkClientHooks;
import io.causeline.agent.http.JdkServerHooks;
import io.causeline.agent.http.PlayHooks;
import io.causeline.agent.kafka.KafkaHooks;
import io.causeline.agent.streams.BatchHooks;
import io.causeline.agent.streams.ElementHooks;
import io.causeline.agent.streams.EndHooks;
import io.causeline.agent.streams.SourceHooks;
import io.causeline.agent.streams.StreamHooks;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Site;
import java.util.ArrayList;
import java.util.List;

/** Lists the hooks: each is a nested class of advice that names its own target. */
public final class AllHooks {
  private static final List<Site> SITES =
      sitesIn(
          SystemHooks.class,
          LifecycleHooks.class,
          SignalHooks.class,
          AbsenceHooks.class,
          RefusalHooks.class,
          ClusterHooks.class,
          DeliveryHooks.class,
          MessageHooks.class,
          StashHooks.class,
          PersistenceHooks.class,
          QueryHooks.class,
          KafkaHooks.class,
          TimerHooks.class,
          ScalaFutureHooks.class,
          StageHooks.class,
          WaitHooks.class,
          TaskHooks.class,
          ThreadHooks.class,
          ShutdownHooks.class,
          PoolHooks.class,
          QueueHooks.class,
          PeriodicHooks.class,
          PublisherHooks.class,
          ChannelHooks.class,
          StreamHooks.class,
          TestKitHooks.class,
          SourceHooks.class,
          ElementHooks.class,
          EndHooks.class,
          HttpHooks.class,
          BatchHooks.class,
          BodyHooks.class,
          JdkClientHooks.class,
          JdkServerHooks.class,
          GuavaHooks.class,
          CatsHooks.class,
          ZioHooks.class,
          ReactorHooks.class,
          RxHooks.class,
          CoroutineHooks.class,
          GrpcHooks.class,
          GrpcCancelHooks.class,
          PlayHooks.class,
          ArteryHooks.class);

  private AllHooks() {}

  public static List<Site> list() {
    return SITES;
  }

  private static List<Site> sitesIn(Class<?>... groups) {
    List<Site> sites = new ArrayList<>();
    for (Class<?> group : groups) {
      for (Class<?> advice : group.getDeclaredClasses()) {
        if (advice.isAnnotationPresent(Hook.class)) {
          sites.add(new Site(sites.size(), advice));
        }
      }
    }
    return List.copyOf(sites);
  }
}
