package io.causeline.agent.http;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Call.Protocol;
import io.causeline.agent.trace.services.Calls;
import io.causeline.agent.trace.services.Library;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The JDK's HTTP clients: {@code java.net.http} and {@code HttpURLConnection}. */
public final class JdkClientHooks {
  private static final String HTTP = "jdk.internal.net.http.";
  private static final String PULL = HTTP + "PullPublisher$Subscription";
  private static final String CONNECTION = "sun.net.www.protocol.http.HttpURLConnection";

  private JdkClientHooks() {}

  /** The caller's own thread makes a call's first exchange. */
  @Hook(in = HTTP + "Exchange", method = Hook.CONSTRUCTOR, library = Library.JDK_HTTP)
  public static final class SendRequest {
    @OnMethodExit
    public static void exit(
        @This Holder exchange,
        @FieldValue("multi") Holder exchanges,
        @FieldValue("request") Object request)
        throws ReflectiveOperationException {
      exchange.causelineHold(JdkHttp.send(exchanges, request));
    }
  }

  @Hook(
      in = {HTTP + "Http1Request", HTTP + "Stream"},
      method = Hook.CONSTRUCTOR,
      library = Library.JDK_HTTP)
  public static final class BeginRequestBody {
    @OnMethodExit
    public static void exit(
        @This Holder request, @FieldValue("requestPublisher") @Nullable Object publisher) {
      request.causelineHold(JdkHttp.laterParts(publisher));
    }
  }

  @Hook(
      in = {
        HTTP + "Http1Request$StreamSubscriber",
        HTTP + "Http1Request$FixedContentSubscriber",
        HTTP + "Stream$RequestSubscriber"
      },
      method = {"onNext", "onComplete", "onError"},
      library = Library.JDK_HTTP)
  public static final class SendRequestBody {
    @OnMethodEnter
    public static void enter(@FieldValue("this$0") Object request) {
      Calls.write(request);
    }
  }

  /** A body that is fixed has a known length, so it goes to one of these. */
  @Hook(
      in = {HTTP + "Http1Request$FixedContentSubscriber", HTTP + "Stream$RequestSubscriber"},
      method = Hook.CONSTRUCTOR,
      library = Library.JDK_HTTP)
  public static final class TakeRequestBody {
    @OnMethodExit
    public static void exit(@This Holder subscriber, @FieldValue("this$0") Holder request) {
      subscriber.causelineHold(request.causelineHeld());
    }
  }

  @Hook(in = PULL, method = Hook.CONSTRUCTOR, library = Library.JDK_HTTP)
  public static final class BeginPull {
    @OnMethodExit
    public static void exit(@This Holder pull, @FieldValue("subscriber") Object subscriber) {
      pull.causelineHold(
          subscriber instanceof Holder own
              ? own.causelineHeld()
              : Call.madeSince(Protocol.HTTP, null, 0));
    }
  }

  /** Each run ends by reading a chunk ahead, which a later run sends from any thread. */
  @Hook(in = PULL + "$PullTask", method = "run", arity = 0, library = Library.JDK_HTTP)
  public static final class ReadAhead {
    @OnMethodExit(onThrow = true)
    public static void exit(@FieldValue("this$1") Object pull) {
      Calls.write(pull);
    }
  }

  /** The other constructor calls this one. */
  @Hook(in = HTTP + "Response", method = Hook.CONSTRUCTOR, arity = 7, library = Library.JDK_HTTP)
  public static final class ParseHeaders {
    @OnMethodEnter(replacesArgument = 2)
    public static Object enter(
        @Argument(1) @Nullable Object exchange,
        @Argument(2) Object headers,
        @Argument(4) int status) {
      Call call = Calls.heldBy(exchange);
      return call == null ? headers : JdkHttp.hear(call, status, headers);
    }
  }

  /** This runs in a callback on the way to the caller's future, before any body is read. */
  @Hook(in = HTTP + "MultiExchange", method = "responseFilters", library = Library.JDK_HTTP)
  public static final class ReadHeaders {
    @OnMethodEnter
    public static void enter(@This Object exchanges) {
      Calls.read(exchanges);
    }
  }

  /** So does this, when as much of the body is there as its subscriber waits for. */
  @Hook(in = HTTP + "HttpResponseImpl", method = Hook.CONSTRUCTOR, library = Library.JDK_HTTP)
  public static final class ReadResponse {
    @OnMethodExit
    public static void exit(@Argument(4) @Nullable Object exchange) {
      Calls.read(exchange);
    }
  }

  /** Every failure passes this future on its way to the caller, and none makes a response. */
  @Hook(in = HTTP + "MultiExchange", method = "responseAsync0", library = Library.JDK_HTTP)
  public static final class ReadFailure {
    @OnMethodExit(replacesResult = true)
    public static CompletableFuture<?> exit(
        @This Object exchanges, @Return CompletableFuture<?> response) {
      return response.whenComplete(
          (unused, failure) -> {
            try {
              if (Calls.mayBeServers(failure)) {
                Calls.read(exchanges);
              }
            } catch (Throwable own) {
              Frames.hookFailed(own);
            }
          });
    }
  }

  /** This returns null if the request is to be sent again, for which it may keep its exchange. */
  @Hook(in = HTTP + "MultiExchange", method = "getExceptionalCF", library = Library.JDK_HTTP)
  public static final class RetryRequest {
    @OnMethodExit
    public static void exit(
        @This Holder exchanges,
        @Argument(0) Throwable failure,
        @Return @Nullable Object failed,
        @FieldValue("currentreq") Object request)
        throws ReflectiveOperationException {
      if (failed == null && Calls.mayBeServers(failure)) {
        Calls.read(exchanges);
        var unused = JdkHttp.send(exchanges, request);
      }
    }
  }

  @Hook(
      in = HTTP + "MultiExchange",
      method = "cancel",
      first = "boolean",
      library = Library.JDK_HTTP)
  public static final class CancelRequest {
    @OnMethodEnter
    public static void enter(@This Object exchanges) {
      Calls.write(exchanges);
    }
  }

  @Hook(in = HTTP + "Exchange", method = "readBodyAsync", library = Library.JDK_HTTP)
  public static final class SubscribeToBody {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(@This Object exchange, @Argument(0) Object handler) {
      Call call = Calls.heldBy(exchange);
      return call == null ? null : JdkHttp.watch(exchange, handler, call);
    }
  }

  @Hook(
      in = HTTP + "ResponseSubscribers$MappingSubscriber",
      method = Hook.CONSTRUCTOR,
      library = Library.JDK_HTTP)
  public static final class MapBody {
    @OnMethodExit
    public static void exit(@This Holder mapping, @FieldValue("upstream") Object mapped) {
      mapping.causelineHold(mapped);
    }
  }

  /** Inside a subscriber of the application's own, the stream does not know its call. */
  @Hook(
      in = HTTP + "ResponseSubscribers$HttpResponseInputStream",
      method = "current",
      library = Library.JDK_HTTP)
  public static final class ReadBuffer {
    @OnMethodEnter
    public static @Nullable Object enter(@FieldValue("currentBuffer") @Nullable Object last) {
      return last;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @This Object stream,
        @Enter @Nullable Object last,
        @Return @Nullable Object buffer,
        @FieldValue("failed") @Nullable Throwable failure) {
      if (buffer == null ? Calls.mayBeServers(failure) : buffer != last) {
        Call call = Calls.heldBy(stream);
        (call == null ? Call.madeSince(Protocol.HTTP, null, 0) : call).read();
      }
    }
  }

  /** The stream keeps its subscription until the whole body has come. */
  @Hook(
      in = HTTP + "ResponseSubscribers$HttpResponseInputStream",
      method = "close",
      library = Library.JDK_HTTP)
  public static final class CloseBody {
    @OnMethodEnter
    public static void enter(
        @This Object stream, @FieldValue("subscription") @Nullable Object open) {
      if (open != null) {
        Calls.write(stream);
      }
    }
  }

  /** A body that is closed early looks for its last chunk, and hangs up if that is not there. */
  @Hook(in = "sun.net.www.http.ChunkedInputStream", method = "hurry", library = Library.JDK_HTTP)
  public static final class CloseUrlBody {
    @OnMethodExit
    public static void exit(@Return boolean whole, @FieldValue("hc") @Nullable Holder socket) {
      if (!whole && socket != null && socket.causelineHeld() instanceof WeakReference<?> user) {
        Calls.write(user.get());
      }
    }
  }

  @Hook(in = CONNECTION, method = "writeRequests", library = Library.JDK_HTTP)
  public static final class WriteToUrl {
    @OnMethodEnter
    public static void enter(@This Holder connection, @FieldValue("http") @Nullable Holder socket) {
      JdkHttp.sendByUrl(connection);
      if (socket != null) {
        // A socket that is kept alive outlasts its connection.
        socket.causelineHold(new WeakReference<>(connection));
      }
    }
  }

  /** If the server closes the socket with no response, the request goes out on a new one. */
  @Hook(
      in = "sun.net.www.http.HttpClient",
      method = "writeRequests",
      arity = 2,
      library = Library.JDK_HTTP)
  public static final class RetryUrl {
    @OnMethodEnter
    public static void enter(@This Holder socket, @FieldValue("failedOnce") boolean failed) {
      if (failed
          && socket.causelineHeld() instanceof WeakReference<?> user
          && user.get() instanceof Holder connection) {
        JdkHttp.sendByUrl(connection);
      }
    }
  }

  @Hook(
      in = CONNECTION + "$StreamingOutputStream",
      method = Hook.CONSTRUCTOR,
      library = Library.JDK_HTTP)
  public static final class BeginUrlBody {
    @OnMethodExit
    public static void exit(@This Holder body) {
      body.causelineHold(Call.madeSince(Protocol.HTTP, null, 0));
    }
  }

  @Hook(
      in = CONNECTION + "$StreamingOutputStream",
      method = {"write", "close"},
      library = Library.JDK_HTTP)
  public static final class WriteUrlBody {
    @OnMethodEnter
    public static void enter(@This Object body) {
      Calls.write(body);
    }
  }

  /** Every look at the response calls this, and the first waits for it. */
  @Hook(in = CONNECTION, method = "getInputStream0", library = Library.JDK_HTTP)
  public static final class ReadFromUrl {
    @OnMethodEnter
    public static boolean enter(
        @FieldValue("inputStream") @Nullable Object body,
        @FieldValue("rememberedException") @Nullable Object failure) {
      return body == null && failure == null;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @This Object connection, @Enter boolean first, @Thrown @Nullable Throwable failure) {
      if (first) {
        Calls.read(connection);
      }
      if (failure == null) {
        Calls.noteStatus(connection, Call.OK);
      }
    }
  }

  @Hook(
      in = CONNECTION + "$HttpInputStream",
      method = "read",
      arity = 3,
      library = Library.JDK_HTTP)
  public static final class ReadUrlBody {
    @OnMethodExit(onThrow = true)
    public static void exit(
        @FieldValue("this$0") Object connection,
        @Argument(2) int wanted,
        @Return int read,
        @Thrown @Nullable Throwable failure) {
      Call call = Calls.heldBy(connection);
      if (call != null && failure == null && wanted == 1 && read == 1) {
        call.readByte();
      } else if (failure == null ? wanted > 1 || read < 0 : Calls.mayBeServers(failure)) {
        Calls.read(connection);
      }
    }
  }
}
