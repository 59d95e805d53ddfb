package io.causeline.agent.trace.streams;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Call.Protocol;
import io.causeline.agent.trace.services.Methods;
import io.causeline.recorder.CallStamps;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.ref.WeakReference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls that pass through one of Pekko HTTP's streams. Where the application's own stages share
 * that stream, its interpreter makes the exits and entrances. Only that interpreter uses this.
 */
public final class HttpConnection {
  /** The most HTTP/2 streams that the framework's settings allow at once by default. */
  private static final int STREAMS_KEPT = 256;

  private static final String HTTP2_INCOMING = "substream-out-";
  private static final String HTTP2_OUTGOING = "substream-in-";

  private static final IdentityTable<Use> USES = new IdentityTable<>();

  /**
   * The streamed bodies of the pools' responses, by the list of headers that each has to itself.
   */
  private static final IdentityTable<Call> POOLED_BODIES = new IdentityTable<>();

  private static final ClassFacts<MethodHandle> IS_SERVER =
      ClassFacts.from(HttpConnection::findIsServer);

  /** What all the connections of one interpreter's actor are for, where that is known. */
  public enum Use {
    POOL,
    /** It serves a function, with either version of HTTP. */
    FUNCTION
  }

  private record Http2Stream(Object stage, int id, Call call) {}

  /** A pool's callers have recorded their requests, and its promises record the responses. */
  private final boolean pooled = use() == Use.POOL;

  /** Whether a {@code RequestHandling} records each request and its response. */
  private boolean hasHandler = use() == Use.FUNCTION;

  /** The stamp of the request that is on its way to a handler, if no other is open. */
  private @Nullable String stamp;

  /** The latest response for which a handler has recorded an exit. Any thread may set it. */
  private volatile @Nullable WeakReference<Object> handled;

  private @Nullable Call served;
  private @Nullable Object lastHeaders;
  private int openRequests;
  private @Nullable Call answered;
  private @Nullable Object answersHeaders;
  private @Nullable Call oldestUnanswered;
  private int unanswered;
  private @Nullable Http2Stream @Nullable [] streams;

  /** Notes what the running actor is for. */
  public static void noteUse(Use use) {
    TracedActor running = Frames.current().top().traced;
    if (running != null) {
      USES.update(running, unused -> use);
    }
  }

  private static @Nullable Use use() {
    TracedActor running = Frames.current().top().traced;
    return running == null ? null : USES.get(running);
  }

  /** Notes whose response this is, before anybody can read its body. */
  public static void noteCaller(Object response, Call caller) {
    Call body =
        POOLED_BODIES.isEmpty() ? null : POOLED_BODIES.get(Reflect.call(response, "headers"));
    if (body != null) {
      body.becomePartOf(caller);
    }
  }

  public void noteHandler() {
    hasHandler = true;
  }

  /** Notes the call that a handler has made of the latest request, which had a stamp. */
  public void noteLinked(Call call) {
    if (served != null) {
      served.shareConnection(call);
    }
  }

  /**
   * A server has parsed a request's headers. It makes several copies of what holds them. Returns
   * them without the stamp, which the stages of a flow might pass on to another host.
   */
  public Object readRequest(Object headers) {
    if (headers != lastHeaders) {
      lastHeaders = headers;
      served = Call.servedByNow(Protocol.HTTP);
      if (!hasHandler) {
        served.read();
        lastHeaders = withoutStamp(headers, ++openRequests == 1);
      }
    }
    return Objects.requireNonNull(lastHeaders);
  }

  /** Either end has failed to parse a message's start. A client's caller is told of that. */
  public void readMalformed() {
    if (oldestUnanswered == null && !pooled) {
      served = Call.servedByNow(Protocol.HTTP);
      served.read();
    }
  }

  /** Something is wrong with what has come in, which the stream itself may answer. */
  public void readFault() {
    if (served != null) {
      served.read();
    }
  }

  private Object withoutStamp(Object headers, boolean alone) {
    Object rest = headers;
    stamp = null;
    for (Object header : Reflect.elements(headers)) {
      if (Reflect.call(header, "lowercaseName").equals(CallStamps.HEADER)) {
        stamp = alone ? (String) Reflect.call(header, "value") : null;
        Object justIt = Methods.call(Reflect.call(headers, "empty"), "prepended", header);
        rest = Methods.call(rest, "diff", justIt);
      }
    }
    return rest;
  }

  public @Nullable String takeStamp() {
    String taken = stamp;
    stamp = null;
    return taken;
  }

  /** Notes that a handler has recorded this response's exit. */
  public void noteHandled(Object response) {
    handled = new WeakReference<>(response);
  }

  /**
   * A server is about to render a response, which may be its own, as after a time-out. With
   * pipelining the latest request stands for this one, which can only add doubt.
   */
  public void writeResponse(Object response) {
    WeakReference<Object> known = handled;
    handled = null;
    openRequests = Math.max(0, openRequests - 1);
    lastHeaders = null;
    ServedConnection connection = ServedConnection.running();
    boolean isHandlers =
        (connection != null && connection.render(response, hasHandler))
            || (known != null && known.refersTo(response));
    if (served != null && !(hasHandler && isHandlers)) {
      served.write();
    }
  }

  /** A client is about to render a request. */
  public void writeRequest(String host) {
    Call call = Call.madeSince(Protocol.HTTP, host, Node.recorder().now());
    if (!pooled) {
      call.write();
    }
    if (unanswered++ == 0) {
      oldestUnanswered = call;
    }
  }

  /** A stream may hold several connections, so the oldest open request stands for this one. */
  public void readResponse(Object headers) {
    answersHeaders = headers;
    answered = orUnknown(oldestUnanswered);
    unanswered = Math.max(0, unanswered - 1);
    if (!pooled) {
      answered.read();
    }
  }

  /** Either end of HTTP/2 is about to send a stream's headers. A server always has a handler. */
  public void writeHeaders(Object stage, Object stream) {
    ServedConnection connection = ServedConnection.running();
    if (!isServer(stage)) {
      Call call = Call.madeSince(Protocol.HTTP, null, Node.recorder().now());
      call.write();
      keep(new Http2Stream(stage, (Integer) Reflect.call(stream, "streamId"), call));
    } else if (connection != null) {
      connection.renderHttp2(stream);
    }
  }

  /** Either end of HTTP/2 has parsed a stream's headers or trailers. */
  public void readHeaders(Object stage, int id) {
    Call call = callOf(stage, id);
    if (isServer(stage)) {
      keep(new Http2Stream(stage, id, call));
    } else {
      call.read();
    }
  }

  /** The call whose body comes out of a stage's new outlet, by the framework's name for that. */
  public @Nullable Call incomingBody(Object stage, String outlet) {
    if (outlet.equals("EntitySource")) {
      if (pooled && answersHeaders != null && !(Boolean) Reflect.call(answersHeaders, "isEmpty")) {
        POOLED_BODIES.update(answersHeaders, none -> answered);
      }
      return Framework.nameOf(stage.getClass()).contains(".client.") ? answered : served;
    }
    return callOf(stage, outlet, HTTP2_INCOMING);
  }

  /**
   * The same for a new inlet, or the {@link ResponseBody} that records that call's parts itself.
   */
  public @Nullable Object outgoingBody(Object stage, String inlet) {
    Call call = outgoingCall(stage, inlet);
    ServedConnection connection = ServedConnection.running();
    ResponseBody body = connection == null ? null : connection.next();
    if (body == null) {
      return call;
    }
    body.sendIn(call);
    return body;
  }

  /** A client concatenates its requests. */
  private @Nullable Call outgoingCall(Object stage, String inlet) {
    if (inlet.equals("RenderingSink")) {
      return served;
    }
    return inlet.startsWith("Flatten") ? oldestUnanswered : callOf(stage, inlet, HTTP2_OUTGOING);
  }

  private @Nullable Call callOf(Object stage, String port, String prefix) {
    return port.startsWith(prefix) && Framework.nameOf(stage.getClass()).contains(".http2.")
        ? callOf(stage, Integer.parseInt(port.substring(prefix.length())))
        : null;
  }

  private Call callOf(Object stage, int id) {
    Http2Stream kept = streams == null ? null : streams[placeOf(id)];
    if (kept != null && kept.stage == stage && kept.id == id) {
      return kept.call;
    }
    return isServer(stage) ? Call.servedByNow(Protocol.HTTP) : orUnknown(null);
  }

  private void keep(Http2Stream stream) {
    if (streams == null) {
      streams = new Http2Stream[STREAMS_KEPT];
    }
    streams[placeOf(stream.id)] = stream;
  }

  /** A client's streams have odd numbers. */
  private static int placeOf(int id) {
    return id / 2 % STREAMS_KEPT;
  }

  private static Call orUnknown(@Nullable Call call) {
    return Objects.requireNonNullElseGet(call, () -> Call.madeSince(Protocol.HTTP, null, 0));
  }

  private static boolean isServer(Object stage) {
    try {
      return (boolean) IS_SERVER.get(stage.getClass()).invoke(stage);
    } catch (Throwable e) {
      throw new LinkageError("isServer", e);
    }
  }

  /** Listing this stage's methods would fail, since some name the classes of Scala's macros. */
  private static MethodHandle findIsServer(Class<?> stage) {
    try {
      return MethodHandles.publicLookup()
          .findVirtual(stage, "isServer", MethodType.methodType(boolean.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("isServer", e);
    }
  }
}
