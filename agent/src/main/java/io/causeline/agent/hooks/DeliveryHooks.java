package io.causeline.agent.hooks;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.actors.EntityStarts;
import io.causeline.agent.trace.core.Controller;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import org.jspecify.annotations.Nullable;

/** Where reliable delivery keeps the application's messages, or runs its code. */
public final class DeliveryHooks {
  private static final String PULLING =
      "actor.typed.delivery.internal.WorkPullingProducerControllerImpl$";
  private static final String SHARDING =
      "cluster.sharding.typed.delivery.internal.ShardingProducerControllerImpl$";

  private DeliveryHooks() {}

  /** Each controller's set-up names its logger. The application's own may have returned it. */
  @Hook(
      in = {
        "actor.typed.delivery.internal.ProducerControllerImpl$",
        "actor.typed.delivery.internal.ConsumerControllerImpl$",
        PULLING,
        SHARDING,
        "cluster.sharding.typed.delivery.internal.ShardingConsumerControllerImpl$"
      },
      method = "*",
      at = "setLoggerName")
  public static final class SetUpController {
    @OnMethodEnter
    public static void enter() {
      Controller.setUp();
    }
  }

  @Hook(
      in = {
        "actor.typed.delivery.DurableProducerQueue$MessageSent",
        PULLING + "Unconfirmed",
        SHARDING + "Buffered",
        SHARDING + "Unconfirmed"
      },
      method = Hook.CONSTRUCTOR)
  public static final class Keep {
    @OnMethodExit
    public static void exit(@This Carrier entry) {
      Controller.keep(entry);
    }
  }

  /** A controller's set-up passes its stamp on to the consumer's spawn, as a shard's frame does. */
  @Hook(
      in = "cluster.sharding.typed.delivery.internal.ShardingConsumerControllerImpl$",
      method = "*",
      at = "Function1.apply")
  public static final class ConsumerFactory {
    @OnMethodEnter
    public static @Nullable Frame enter() {
      return Controller.beginFactory();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame factory) {
      if (factory != null) {
        EntityStarts.endFactory(factory);
      }
    }
  }

  /** These are read just before the message, or its receipt, is sent. */
  @Hook(
      in = {PULLING + "Unconfirmed", SHARDING + "Buffered", SHARDING + "Unconfirmed"},
      method = {"Buffered#msg", "Unconfirmed#replyTo"})
  public static final class TakeUp {
    @OnMethodEnter
    public static void enter(@This Carrier entry) {
      Controller.takeUp(entry);
    }
  }
}
