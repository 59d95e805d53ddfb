package io.causeline.agent.http;

import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Listeners;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a subscriber of the JDK's client. Its parts are entrances, and its cancelling is an
 * exit.
 */
final class BodySubscriber implements InvocationHandler {
  private final Object subscriber;
  private final Call call;
  private volatile boolean ended;

  BodySubscriber(Object subscriber, Call call) {
    this.subscriber = subscriber;
    this.call = call;
  }

  @Override
  public @Nullable Object invoke(Object self, Method method, Object[] arguments) throws Throwable {
    return switch (method.getName()) {
      case "onSubscribe" ->
          Listeners.forward(
              subscriber, method, new Object[] {watched((Flow.Subscription) arguments[0])});
      case "onNext" -> Listeners.callBack(call, subscriber, method, arguments);
      case "onComplete", "onError" -> {
        ended = true;
        yield Listeners.callBack(call, subscriber, method, arguments);
      }
      default -> Listeners.forward(subscriber, method, arguments);
    };
  }

  private Flow.Subscription watched(Flow.Subscription subscription) {
    return new Flow.Subscription() {
      @Override
      public void request(long count) {
        subscription.request(count);
      }

      @Override
      public void cancel() {
        try {
          if (!ended) {
            call.write();
          }
        } catch (Throwable failure) {
          Frames.hookFailed(failure);
        }
        subscription.cancel();
      }
    };
  }
}
