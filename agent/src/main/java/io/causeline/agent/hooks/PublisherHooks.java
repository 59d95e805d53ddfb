package io.causeline.agent.hooks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.tasks.Subscription;
import io.causeline.agent.trace.tasks.Subscription.Signal;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;

/** What passes through the buffers of a {@code SubmissionPublisher}. */
public final class PublisherHooks {
  private static final String BUFFER =
      "java.util.concurrent.SubmissionPublisher$BufferedSubscription";

  private PublisherHooks() {}

  @Hook(in = BUFFER, method = Hook.CONSTRUCTOR)
  public static final class Subscribe {
    @OnMethodExit
    public static void exit(@This Holder buffer) {
      Subscription subscription = new Subscription();
      buffer.causelineHold(subscription);
      subscription.give(Signal.SUBSCRIBE);
    }
  }

  @Hook(
      in = BUFFER,
      method = {"offer", "retryOffer"})
  public static final class Offer {
    @OnMethodEnter(replacesArgument = 0)
    public static Object enter(@Argument(0) Object item) {
      return Subscription.wrap(item);
    }
  }

  @Hook(in = BUFFER, method = "request")
  public static final class Demand {
    @OnMethodEnter
    public static void enter(@This Holder buffer, @Argument(0) long count) {
      if (count > 0) {
        Subscription.of(buffer).request(count);
      }
    }
  }

  @Hook(
      in = BUFFER,
      method = {"onComplete", "onError"})
  public static final class Close {
    @OnMethodEnter
    public static void enter(@This Holder buffer, @MethodName String method) {
      Subscription.of(buffer).give(method.equals("onError") ? Signal.ERROR : Signal.COMPLETE);
    }
  }

  @Hook(in = BUFFER, method = "tryStart")
  public static final class StartCalls {
    @OnMethodEnter
    public static void enter(@This Holder buffer) {
      Subscription.of(buffer).beginStart();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This Holder buffer) {
      Subscription.of(buffer).endStart();
    }
  }

  @Hook(in = BUFFER, method = "consumeNext")
  public static final class PassItem {
    @OnMethodEnter(replacesArgument = 1)
    public static Object enter(@This Object buffer, @Argument(1) Object taken) {
      return Subscription.beginItem(buffer, taken);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This Holder buffer) {
      Subscription.of(buffer).endCall();
    }
  }

  @Hook(
      in = BUFFER,
      method = {"consumeSubscribe", "consumeComplete", "consumeError"})
  public static final class PassSignal {
    @OnMethodEnter
    public static void enter(@This Holder buffer, @MethodName String method) {
      Signal closing = method.equals("consumeError") ? Signal.ERROR : Signal.COMPLETE;
      Subscription.of(buffer)
          .beginSignal(method.equals("consumeSubscribe") ? Signal.SUBSCRIBE : closing);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This Holder buffer) {
      Subscription.of(buffer).endCall();
    }
  }
}
