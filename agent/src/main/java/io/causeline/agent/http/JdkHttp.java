package io.causeline.agent.http;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Call.Protocol;
import io.causeline.agent.trace.services.Calls;
import io.causeline.agent.trace.services.Listeners;
import io.causeline.agent.trace.services.StampHeaders;
import io.causeline.recorder.CallStamps;
import java.lang.reflect.Method;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;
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
      new Listeners("java.net.http.HttpResponse$BodySubscriber");

  private record Requests(Method uri, Method body, Method proxy, Method setSystemHeader) {}

  private static final ClassFacts<Requests> REQUESTS = ClassFacts.from(JdkHttp::methodsOf);

  private JdkHttp() {}

  /** Records a request. A redirect or a retry is a further one of the same call. */
  public static Call send(Holder exchanges, Object request) throws ReflectiveOperationException {
    Requests methods = REQUESTS.get(request.getClass());
    URI uri = (URI) methods.uri.invoke(request);
    String host = uri == null ? null : uri.getHost();
    int port = uri == null || methods.proxy.invoke(request) != null ? 0 : portOf(uri);
    Call call = Calls.heldBy(exchanges);
    if (call == null) {
      call = Call.make(Protocol.HTTP, host, port);
      exchanges.causelineHold(call);
    } else {
      call.makeAgain(host, port);
    }
    // A redirected request starts with none of the system's headers.
    Object body = ((Optional<?>) methods.body.invoke(request)).orElse(null);
    boolean tunnel = Reflect.call(request, "method").equals("CONNECT");
    String stamp = tunnel ? null : call.stampRequest(host, isFixed(body));
    if (stamp != null) {
      methods.setSystemHeader.invoke(request, CallStamps.HEADER, stamp);
    }
    return call;
  }

  private static int portOf(URI uri) {
    return uri.getPort() >= 0
        ? uri.getPort()
        : "https".equalsIgnoreCase(uri.getScheme()) ? 443 : 80;
  }

  /** The same for a URL's connection. A response or a failure has led to any but its first. */
  public static void sendByUrl(Holder connection) {
    Calls.read(connection);
    String host = ((URLConnection) connection).getURL().getHost();
    connection.causelineHold(Call.make(Protocol.HTTP, host, 0));
  }

  /** Notes a response's status and stamp. Returns its headers without that. */
  public static Object hear(Call call, int status, Object headers) {
    call.noteStatus(status);
    String stamp = call.isStamped() ? StampHeaders.ofJdk(headers) : null;
    call.hear(stamp);
    return stamp == null ? headers : StampHeaders.withoutInJdk(headers);
  }

  private static boolean isFixed(@Nullable Object publisher) {
    return publisher == null || FIXED_BODIES.contains(publisher.getClass().getName());
  }

  /** What records the later parts of a request's body. Null if they were fixed beforehand. */
  public static @Nullable Call laterParts(@Nullable Object publisher) {
    return isFixed(publisher) ? null : Call.madeSince(Protocol.HTTP, null, 0);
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
                ? BODIES.make(library, new BodySubscriber(made, call))
                : made;
          } catch (Throwable failure) {
            Frames.hookFailed(failure);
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

  private static Requests methodsOf(Class<?> request) {
    try {
      Method setHeader = request.getDeclaredMethod("setSystemHeader", String.class, String.class);
      setHeader.setAccessible(true);
      Method proxy = request.getDeclaredMethod("proxy");
      proxy.setAccessible(true);
      return new Requests(
          request.getMethod("uri"), request.getMethod("bodyPublisher"), proxy, setHeader);
    } catch (NoSuchMethodException e) {
      throw new LinkageError(request.getName(), e);
    }
  }
}
