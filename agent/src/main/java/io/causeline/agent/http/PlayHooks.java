package io.causeline.agent.http;

import io.causeline.agent.hooks.CallsBack;
import io.causeline.agent.hooks.Leaves;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.services.Addresses;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Call.Protocol;
import io.causeline.agent.trace.services.Calls;
import io.causeline.agent.trace.services.Calls.Running;
import io.causeline.agent.trace.services.Library;
import io.causeline.agent.trace.services.StampHeaders;
import io.causeline.agent.trace.tasks.Looks;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Play's server on Netty, and AsyncHttpClient, of which Play's WS client has a copy. */
public final class PlayHooks {
  private static final String CLIENT = "org.asynchttpclient.netty.";
  private static final String PLAYS_CLIENT = "play.shaded.ahc." + CLIENT;
  private static final String SENDER = "request.NettyRequestSender";
  private static final String UPLOAD = "request.body.NettyReactiveStreamsBody$SubscriberAdapter";
  private static final String DOWNLOAD = "handler.StreamedResponsePublisher";
  private static final String STREAMS = "org.playframework.netty.";
  private static final String OLD_STREAMS = "com.typesafe.netty.";

  private PlayHooks() {}

  /** Other streams of the same classes carry new connections, or a WebSocket's frames. */
  private static boolean isBody(Object stream) {
    return stream.getClass().getName().contains(".HttpStreamsHandler$");
  }

  private static String hostOf(Object request) {
    return (String) Reflect.call(request, "getUri", "getHost");
  }

  private static int portOf(Object request, @Nullable Object proxy) {
    return proxy == null && Reflect.callNullable(request, "getAddress") == null
        ? (Integer) Reflect.call(request, "getUri", "getExplicitPort")
        : 0;
  }

  /** Each attempt renders the request anew, so a redirect carries no stamp along. */
  private static void stamp(Call call, Object request, @Nullable Object rendered) {
    Object message = rendered == null ? null : Reflect.call(rendered, "getHttpRequest");
    if (message != null && !Reflect.call(message, "method", "name").equals("CONNECT")) {
      boolean whole = StampHeaders.isWholeInNetty(message);
      StampHeaders.putInNetty(message, call.stampRequest(hostOf(request), whole));
    }
  }

  @Hook(in = "play.core.server.netty.PlayRequestHandler", method = "handle", library = Library.PLAY)
  public static final class ServeOnNetty extends Handles {
    @OnMethodEnter
    public static RequestHandling enter(@Argument(0) Object channel, @Argument(1) Object request) {
      String stamp = StampHeaders.takeFromNetty(request);
      long own = stamp == null ? 0 : Addresses.own(Reflect.callNullable(channel, "localAddress"));
      return new RequestHandling(stamp, own, true);
    }
  }

  @Hook(
      in = {STREAMS + "HandlerPublisher", OLD_STREAMS + "HandlerPublisher"},
      method = {"publishMessage", "complete", "exceptionCaught"},
      library = Library.PLAY)
  public static final class ReadRequestPart extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Object stream) {
      return isBody(stream) ? Call.servedByNow(Protocol.HTTP).beginRead() : null;
    }
  }

  @Hook(
      in = {STREAMS + "HandlerSubscriber", OLD_STREAMS + "HandlerSubscriber"},
      method = {"onNext", "onComplete", "onError"},
      library = Library.PLAY)
  public static final class WriteResponsePart {
    @OnMethodEnter
    public static void enter(@This Object stream) {
      if (isBody(stream)) {
        Call.servedByNow(Protocol.HTTP).write();
      }
    }
  }

  @Hook(
      in = {CLIENT + UPLOAD, PLAYS_CLIENT + UPLOAD},
      method = {"onNext", "onComplete", "onError"},
      library = Library.PLAY)
  public static final class WriteRequestPart {
    @OnMethodEnter
    public static void enter() {
      Call.madeSince(Protocol.HTTP, null, 0).write();
    }
  }

  /** The caller's own thread makes this, and redirects and retries keep it. */
  @Hook(
      in = {CLIENT + "NettyResponseFuture", PLAYS_CLIENT + "NettyResponseFuture"},
      method = Hook.CONSTRUCTOR,
      first = "Request",
      library = Library.PLAY)
  public static final class Execute {
    @OnMethodExit
    public static void exit(
        @This Holder future,
        @Argument(0) Object request,
        @FieldValue("nettyRequest") @Nullable Object rendered,
        @FieldValue("proxyServer") @Nullable Object proxy) {
      Call call = Call.make(Protocol.HTTP, hostOf(request), portOf(request, proxy));
      future.causelineHold(call);
      stamp(call, request, rendered);
    }
  }

  /** This is called for a redirect or a retry, whose request follows the response before it. */
  @Hook(
      in = {CLIENT + "NettyResponseFuture", PLAYS_CLIENT + "NettyResponseFuture"},
      method = "setCurrentRequest",
      library = Library.PLAY)
  public static final class ExecuteAgain {
    @OnMethodEnter
    public static void enter(
        @This Object future,
        @Argument(0) Object request,
        @FieldValue("nettyRequest") @Nullable Object rendered,
        @FieldValue("proxyServer") @Nullable Object proxy) {
      Call call = Calls.heldBy(future);
      if (call != null) {
        call.makeAgain(hostOf(request), portOf(request, proxy));
        stamp(call, request, rendered);
      }
    }
  }

  @Hook(
      in = {CLIENT + "handler.HttpHandler", PLAYS_CLIENT + "handler.HttpHandler"},
      method = "handleRead",
      library = Library.PLAY)
  public static final class HandleRead extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(@Argument(1) Object future, @Argument(2) Object part) {
      Call call = Calls.heldBy(future);
      if (call != null && part.getClass().getName().endsWith("HttpResponse")) {
        call.noteStatus((Integer) Reflect.call(part, "status", "code"));
        call.hear(call.isStamped() ? StampHeaders.takeFromNetty(part) : null);
      }
      return Calls.beginCallback(future, true);
    }
  }

  /** A connection has failed, and its request may be sent again. */
  @Hook(
      in = {CLIENT + SENDER, PLAYS_CLIENT + SENDER},
      method = {"retry", "applyIoExceptionFiltersAndReplayRequest"},
      library = Library.PLAY)
  public static final class LoseConnection extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(@Argument(0) Object future) {
      return Calls.beginCallback(future, true);
    }
  }

  /** Every failure comes here. The application's own, as of an upload, keeps its past. */
  @Hook(
      in = {CLIENT + "NettyResponseFuture", PLAYS_CLIENT + "NettyResponseFuture"},
      method = "abort",
      library = Library.PLAY)
  public static final class Abort extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(
        @This Object future, @Argument(0) @Nullable Throwable failure) {
      boolean reads = Calls.mayBeServers(failure);
      if (!Frames.current().top().hasPast()) {
        return reads ? Calls.beginCallback(future, true) : null;
      } else if (reads) {
        Calls.read(future);
      }
      return null;
    }
  }

  /** It says yes just before the future inside it is completed. */
  @Hook(
      in = {CLIENT + "NettyResponseFuture", PLAYS_CLIENT + "NettyResponseFuture"},
      method = "isDone",
      library = Library.PLAY)
  public static final class LookAtExecution {
    @OnMethodExit
    public static void exit(@FieldValue("future") Future<?> inner, @Return boolean isDone) {
      if (isDone && Outcomes.isDone(inner)) {
        Looks.foundDone(inner);
      } else if (isDone) {
        Looks.foundEnding();
      }
    }
  }

  @Hook(
      in = {CLIENT + "NettyResponseFuture", PLAYS_CLIENT + "NettyResponseFuture"},
      method = "cancel",
      library = Library.PLAY)
  public static final class CancelExecution {
    @OnMethodEnter
    public static void enter(@This Future<?> future) {
      if (!future.isDone()) {
        Calls.write(future);
      }
    }
  }

  @Hook(
      in = {CLIENT + DOWNLOAD, PLAYS_CLIENT + DOWNLOAD},
      method = Hook.CONSTRUCTOR,
      library = Library.PLAY)
  public static final class StreamResponse {
    @OnMethodExit
    public static void exit(@This Holder body, @FieldValue("future") Object future) {
      body.causelineHold(Calls.heldBy(future));
    }
  }

  /** A streamed response's chunks pass {@link HandleRead} by, and may wait here for demand. */
  @Hook(
      in = {
        OLD_STREAMS + "HandlerPublisher",
        "play.shaded.ahc." + OLD_STREAMS + "HandlerPublisher"
      },
      method = {"publishMessage", "complete", "exceptionCaught"},
      library = Library.PLAY)
  public static final class ReadResponsePart extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(@This Object body) {
      return Calls.beginCallback(body, true);
    }
  }
}
