package io.causeline.agent.trace.services;

import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.services.Call.Protocol;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the promise of a request to one of Pekko HTTP's pools. The response then follows
 * its own request, and not all others that the pool's stream has seen.
 */
public final class PooledRequest implements InvocationHandler {
  private static final Listeners PROMISES = new Listeners("scala.concurrent.Promise");

  /** A hook replaces only one argument, so the request's hook leaves its call for the promise's. */
  private static final ThreadLocal<@Nullable Call> BEING_MADE = new ThreadLocal<>();

  private final Object promise;
  private final Call call;

  private PooledRequest(Object promise, Call call) {
    this.promise = promise;
    this.call = call;
  }

  /** Records the request, and returns it with its stamp. */
  public static Object send(Object pool, Object request) {
    String host = (String) Reflect.call(pool, "hcps", "host");
    Call call = Call.make(Protocol.HTTP, host);
    BEING_MADE.set(call);
    String stamp = call.stampRequest(host, (Boolean) Reflect.call(request, "entity", "isStrict"));
    return stamp == null ? request : StampHeaders.inPekko(request, stamp);
  }

  /** The promise for the pool to complete, for the request that this thread has just sent. */
  public static Object standIn(Object promise) {
    Call call = Objects.requireNonNull(BEING_MADE.get());
    BEING_MADE.set(null);
    return PROMISES.make(promise.getClass(), new PooledRequest(promise, call));
  }

  @Override
  public @Nullable Object invoke(Object self, Method method, Object[] arguments) throws Throwable {
    if (!method.getName().equals("complete")) {
      return Listeners.forward(promise, method, arguments);
    }
    try {
      if (!MessageClasses.isFailure(arguments[0])) {
        Object response = Reflect.call(arguments[0], "get");
        call.noteStatus((Integer) Reflect.call(response, "status", "intValue"));
        HttpConnection.noteCaller(response, call);
        if (call.isStamped()) {
          call.hear(StampHeaders.ofPekko(response));
          arguments[0] = Methods.call(arguments[0], "copy", StampHeaders.inPekko(response, null));
        }
      }
    } catch (Throwable failure) {
      Node.hookFailed(failure);
    }
    return Listeners.callBack(call, promise, method, arguments);
  }
}
