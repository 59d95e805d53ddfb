package io.causeline.agent.trace;

import io.causeline.agent.trace.Call.Protocol;
import java.lang.reflect.Method;
import java.net.URI;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls of {@code java.net.http}, whose classes the agent's loader cannot see. */
public final class JdkHttp {
  private static final String PUBLISHERS = "jdk.internal.net.http.RequestPublishers$";
  private static final String SUBSCRIBERS = "jdk.internal.net.http.ResponseSubscribers$";

  private static final Set<String> FIXED_BODIES =
      Set.of(
          PUBLISHERS + "EmptyPublisher",
          PUBLISHERS + "ByteArrayPublisher",
          PUBLISHERS + "StringPublisher",
          PUBLISHERS + "FilePublisher");

  /** These show the application nothing before the whole response is there. */
  private static final Set<String> WHOLE_BODIES =
      Set.of(
          SUBSCRIBERS + "NullSubscriber",
          SUBSCRIBERS + "ByteArraySubscriber",
          SUBSCRIBERS + "PathSubscriber");

  private static final Listeners HANDLERS = new Listeners("java.net.http.HttpResponse$BodyHandler");
  private static final Listeners BODIES =
      new Listeners("java.net.http.HttpResponse$BodySubscriber", "onNext", "onComplete", "onError");

  private static final ClassFacts<Method> URIS = ClassFacts.from(JdkHttp::uriGetter);

  private JdkHttp() {}

  /** Records a request. A redirect or a retry is a further one of the same call. */
  public static Call send(Holder exchanges, Object request) throws ReflectiveOperationException {
    if (exchanges.causelineHeld() instanceof Call call) {
      call.makeAgain();
      return call;
    }
    URI address = (URI) URIS.get(request.getClass()).invoke(request);
    Call call = Call.make(Protocol.HTTP, address.getHost());
    exchanges.causelineHold(call);
    return call;
  }

  /** What records the later parts of a request's body. Null if they were fixed beforehand. */
  public static @Nullable Call laterParts(@Nullable Object publisher) {
    return publisher == null || FIXED_BODIES.contains(publisher.getClass().getName())
        ? null
        : Call.madeSince(Protocol.HTTP, null, 0);
  }

  /** The same handler, whose subscriber's parts are the call's entrances. */
  public static Object watch(Object exchange, Object handler, Call call) {
    Class<?> library = exchange.getClass();
    return HANDLERS.make(
        library,
        (self, method, arguments) -> {
          Object made = Listeners.forward(handler, method, arguments);
          try {
            return made != null && method.getName().equals("apply") && !recordsItself(made, call)
                ? BODIES.wrap(library, made, call)
                : made;
          } catch (Throwable failure) {
            Node.hookFailed(failure);
            return made;
          }
        });
  }

  /** A subscriber that maps another holds that. An input stream is given the call to hold. */
  private static boolean recordsItself(Object subscriber, Call call) {
    if (!(subscriber instanceof Holder holder)) {
      return WHOLE_BODIES.contains(subscriber.getClass().getName());
    }
    Object held = holder.causelineHeld();
    if (held != null && !(held instanceof Call)) {
      return recordsItself(held, call);
    }
    holder.causelineHold(call);
    return true;
  }

  private static Method uriGetter(Class<?> request) {
    try {
      return Loaders.classBeside(request, "java.net.http.HttpRequest").getMethod("uri");
    } catch (NoSuchMethodException e) {
      throw new LinkageError("uri", e);
    }
  }
}
