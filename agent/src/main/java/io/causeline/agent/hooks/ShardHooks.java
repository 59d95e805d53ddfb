package io.causeline.agent.hooks;

import io.causeline.agent.trace.Shards;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;

/** Where shards live. */
public final class ShardHooks {
  private ShardHooks() {}

  @Hook(
      in = "cluster.sharding.typed.internal.ClusterShardingImpl",
      method = "internalInit",
      arity = 7,
      optional = true)
  public static final class Init {
    @OnMethodEnter
    public static void enter(@Argument(2) Object typeKey, @Argument(5) Object extractor) {
      Shards.initialized(typeKey, extractor);
    }
  }

  @Hook(in = "cluster.sharding.Shard", method = "preStart")
  public static final class Start {
    @OnMethodEnter
    public static void enter(@This Object shard) {
      Shards.started(shard);
    }
  }

  /** This comes before the region hears of the shard's end, and so before it can move. */
  @Hook(in = "cluster.sharding.Shard", method = "postStop")
  public static final class Stop {
    @OnMethodEnter
    public static void enter(@This Object shard) {
      Shards.stopped(shard);
    }
  }
}
