package io.causeline.agent.http;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.StandIns;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Call.Protocol;
import io.causeline.agent.trace.services.Calls;
import io.causeline.agent.trace.services.Listeners;
import io.causeline.agent.trace.services.Methods;
import io.causeline.agent.trace.services.StampHeaders;
import io.causeline.agent.trace.streams.HttpConnection;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the promise of a request to one of Pekko HTTP's pools. The response then follows
 * its own request, and not all others that the pool's stream has seen.
 */
public final class PooledRequest implements InvocationHandler {
  private static final ClassFacts<StandIns> PROMISES =
      ClassFacts.from(
          type ->
              new StandIns(Loaders.classBeside(type, "scala.concurrent.Promise"), Holder.class));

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
    int port = Call.isListed(host) ? portOf(Reflect.call(pool, "hcps")) : 0;
    Call call = Call.make(Protocol.HTTP, host, port);
    BEING_MADE.set(call);
    return stamped(request, call.stampRequest(host, isWhole(request)));
  }

  /** Any transport but the plain one may connect elsewhere. */
  private static int portOf(Object target) {
    Object transport = Reflect.call(target, "setup", "settings", "connectionSettings", "transport");
    return transport.getClass().getName().endsWith(".ClientTransport$TCPTransport$")
        ? (Integer) Reflect.call(target, "port")
        : 0;
  }

  /** The same for a request that the pool sends again, since its connection has failed. */
  public static Object retry(Object request, Object promise) {
    Call call = Calls.heldBy(promise);
    return call == null ? request : stamped(request, call.retry(isWhole(request)));
  }

  private static boolean isWhole(Object request) {
    return (Boolean) Reflect.call(request, "entity", "isStrict");
  }

  private static Object stamped(Object request, @Nullable String stamp) {
    return stamp == null ? request : StampHeaders.inPekko(request, stamp);
  }

  /** The promise for the pool to complete, for the request that this thread has just sent. */
  public static Object standIn(Object promise) {
    Call call = Objects.requireNonNull(BEING_MADE.get());
    BEING_MADE.set(null);
    return PROMISES.get(promise.getClass()).make(new PooledRequest(promise, call));
  }

  @Override
  public @Nullable Object invoke(Object self, Method method, Object[] arguments) throws Throwable {
    if (method.getDeclaringClass() == Holder.class) {
      return call;
    } else if (!method.getName().equals("complete")) {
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
      Frames.hookFailed(failure);
    }
    return Listeners.callBack(call, promise, method, arguments);
  }
}
