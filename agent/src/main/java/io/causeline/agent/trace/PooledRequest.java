package io.causeline.agent.trace;

import io.causeline.agent.trace.Call.Protocol;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the promise of a request to one of Pekko HTTP's pools. The response then follows
 * its own request, and not all others that the pool's stream has seen.
 */
public final class PooledRequest implements InvocationHandler {
  private static final Listeners PROMISES = new Listeners("scala.concurrent.Promise");

  private final Object promise;
  private final Call call;

  private PooledRequest(Object promise, Call call) {
    this.promise = promise;
    this.call = call;
  }

  /** Records the request, and returns the promise for the pool to complete. */
  public static Object send(Object pool, Object promise) {
    Call call = Call.make(Protocol.HTTP, (String) Reflect.call(pool, "hcps", "host"));
    return PROMISES.make(promise.getClass(), new PooledRequest(promise, call));
  }

  @Override
  public @Nullable Object invoke(Object self, Method method, Object[] arguments) throws Throwable {
    if (!method.getName().equals("complete")) {
      return Listeners.forward(promise, method, arguments);
    }
    try {
      if (!Messages.isFailure(arguments[0])) {
        call.noteStatus((Integer) Reflect.call(arguments[0], "get", "status", "intValue"));
      }
    } catch (Throwable failure) {
      Node.hookFailed(failure);
    }
    return Listeners.callBack(call, promise, method, arguments);
  }
}
