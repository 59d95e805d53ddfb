package io.causeline.agent.hooks;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Systems;
import io.causeline.agent.trace.actors.EntityStarts;
import io.causeline.agent.trace.actors.Gossip;
import io.causeline.agent.trace.actors.HandOffs;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.wire.KindNames;

/**
 * Which cluster an actor system is in, what it hears by gossip, and why entities start and stop.
 */
public final class ClusterHooks {
  private ClusterHooks() {}

  @Hook(
      in = "cluster.sharding.ShardRegion",
      method = {"receiveCommand", "receiveCoordinatorMessage"})
  public static final class RegionTold {
    @OnMethodEnter
    public static void enter(@Argument(0) Object message) {
      HandOffs.atRegion(message);
    }
  }

  @Hook(
      in = "cluster.sharding.ShardRegion$",
      method = {"props", "proxyProps"})
  public static final class RegionMade {
    @OnMethodEnter
    public static void enter(@Argument(0) String entityType) {
      Node.recorder().hasEntityType(entityType);
      Node.recorder().hasEntityType(KindNames.ofActors(entityType));
    }
  }

  /** The entity's start waits for its former incarnation's end, or until it is remembered. */
  @Hook(
      in = {"cluster.sharding.Shard", "cluster.sharding.Shard$Entities"},
      method = {"Shard#appendToMessageBuffer", "Entities#rememberingStart"})
  public static final class EntityWanted {
    @OnMethodEnter
    public static void enter(@Argument(0) String entityId) {
      EntityStarts.putOff(entityId);
    }
  }

  @Hook(in = "cluster.pubsub.DistributedPubSubMediator", method = "aroundReceive")
  public static final class MediatorTold {
    @OnMethodEnter
    public static void enter(@Argument(1) Object message) {
      Gossip.atMediator(message);
    }
  }

  @Hook(in = "actor.typed.internal.pubsub.TopicImpl", method = "onMessage")
  public static final class TopicTold {
    @OnMethodEnter
    public static void enter(
        @Argument(0) Object message, @FieldValue("topicInstances") Object known) {
      Gossip.atTopic(message, known);
    }
  }

  /** Every member hears this of itself, and of all that come up after it. */
  @Hook(in = "cluster.ClusterRemoteWatcher", method = "memberUp")
  public static final class MemberUp {
    @OnMethodEnter
    public static void enter(@This Object watcher, @Argument(0) Object member) {
      Systems.memberUp(
          Reflect.call(watcher, "self"), (Long) Reflect.call(member, "uniqueAddress", "longUid"));
    }
  }
}
