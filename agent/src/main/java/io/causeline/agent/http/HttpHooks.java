package io.causeline.agent.http;

import io.causeline.agent.hooks.Leaves;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Calls;
import io.causeline.agent.trace.services.Library;
import io.causeline.agent.trace.streams.HttpConnection;
import io.causeline.agent.trace.streams.Interpreter;
import io.causeline.agent.trace.streams.ResponseBody;
import io.causeline.agent.trace.streams.StreamActor;
import io.causeline.agent.weave.Advice.AllArguments;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.ScalaFunctions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Pekko HTTP's servers and clients. Each request to a function begins a strand of its own,
 * whichever connection it came by, and so does each response from a pool.
 */
public final class HttpHooks {
  private static final String ENGINE = "http.impl.engine.";
  private static final String OUTLET = "stream.stage.GraphStageLogic$SubSourceOutlet";
  private static final String INLET = "stream.stage.GraphStageLogic$SubSinkInlet";
  private static final String SUB_SINK = "stream.impl.fusing.SubSink";

  private HttpHooks() {}

  @Hook(in = "stream.scaladsl.Tcp$IncomingConnection", method = Hook.CONSTRUCTOR)
  public static final class Accept {
    @OnMethodExit
    public static void exit(
        @Argument(0) @Nullable Object local, @Argument(1) @Nullable Object remote) {
      if (local != null && remote != null) {
        Interpreter.noteAccepted(local, remote);
      }
    }
  }

  /** Every other way to serve a function than {@link ServeFromJava} comes to one of these. */
  @Hook(
      in = {"http.scaladsl.HttpExt", "http.scaladsl.Http$IncomingConnection"},
      method = {
        "HttpExt#bindAndHandleAsync",
        "IncomingConnection#handleWithSyncHandler",
        "IncomingConnection#handleWithAsyncHandler"
      })
  public static final class Serve {
    @OnMethodEnter(replacesArgument = 0)
    public static Object enter(@Argument(0) Object handler) throws ReflectiveOperationException {
      return ScalaFunctions.advised(handler, Request.class);
    }

    @Hook(in = "scala.Function1", method = "apply")
    public static final class Request {
      @OnMethodEnter(replacesArgument = 0)
      public static Object[] enter(@Argument(0) Object request)
          throws ReflectiveOperationException {
        return RequestHandling.ofFunction(request);
      }

      @OnMethodExit(onThrow = true, replacesResult = true)
      public static @Nullable Object exit(
          @Enter Object @Nullable [] entered, @Return @Nullable Object response)
          throws ReflectiveOperationException {
        return entered == null ? null : ((RequestHandling) entered[1]).end(response);
      }
    }
  }

  /**
   * The static bodies that call a Java connection's handler. Pekko HTTP 1.3 has inlined {@link
   * Serve}'s methods there. In other releases the request's strand has begun already.
   */
  @Hook(
      in = "http.javadsl.IncomingConnection",
      method = {
        "$anonfun$handleWithSyncHandler$1",
        "$anonfun$handleWithAsyncHandler$1",
        "$anonfun$handleWithAsyncHandler$2"
      },
      library = Library.FRAMEWORK_HTTP)
  public static final class ServeFromJava {
    @OnMethodEnter(replacesArgument = 1)
    public static Object[] enter(@Argument(1) Object request) throws ReflectiveOperationException {
      return StreamActor.running() == null
          ? new Object[] {request}
          : RequestHandling.ofFunction(request);
    }

    @OnMethodExit(onThrow = true, replacesResult = true)
    public static @Nullable Object exit(
        @Enter Object @Nullable [] entered, @Return @Nullable Object response)
        throws ReflectiveOperationException {
      return entered == null || entered.length == 1 ? null : Serve.Request.exit(entered, response);
    }
  }

  /**
   * A route that is served as a flow may have the application's own stages before it. If they have
   * sent or waited since the request came in, it stays an element of its stream.
   */
  @Hook(in = "http.scaladsl.server.Route$", method = "$anonfun$createAsyncHandler$1")
  public static final class Route extends Handles {
    @OnMethodEnter
    public static @Nullable RequestHandling enter(@AllArguments Object[] arguments)
        throws ReflectiveOperationException {
      if (!Frames.current().top().takeUntouchedRequest()) {
        return null;
      }
      return RequestHandling.ofFlow(arguments[arguments.length - 1]);
    }
  }

  @Hook(in = ENGINE + "parsing.ParserOutput$RequestStart", method = Hook.CONSTRUCTOR)
  public static final class ParseRequest {
    @OnMethodEnter(replacesArgument = 4)
    public static Object enter(@Argument(0) Object method, @Argument(4) Object headers)
        throws ReflectiveOperationException {
      HttpConnection connection = Interpreter.runningConnection(method);
      Object bare = connection == null ? headers : connection.readRequest(headers);
      Frames.current().top().noteRequest();
      return bare;
    }
  }

  /** The application's handler of parsing errors answers such a request, which has no start. */
  @Hook(in = ENGINE + "parsing.ParserOutput$MessageStartError", method = Hook.CONSTRUCTOR)
  public static final class RefuseRequest {
    @OnMethodExit
    public static void exit(@This Object error) throws ReflectiveOperationException {
      HttpConnection connection = Interpreter.runningConnection(error);
      if (connection != null) {
        connection.readMalformed();
      }
    }
  }

  /** That handler also gets what is found wrong with a request after its start. */
  @Hook(in = "http.scaladsl.model.ErrorInfo", method = Hook.CONSTRUCTOR)
  public static final class FindFault {
    @OnMethodExit
    public static void exit(@This Object fault) throws ReflectiveOperationException {
      HttpConnection connection =
          StreamActor.running() == null ? null : Interpreter.knownConnection(fault);
      if (connection != null) {
        connection.readFault();
      }
    }
  }

  @Hook(
      in = ENGINE + "rendering.ResponseRenderingContext",
      method = Hook.CONSTRUCTOR,
      library = Library.FRAMEWORK_HTTP)
  public static final class RenderResponse {
    @OnMethodExit
    public static void exit(@FieldValue("response") Object response)
        throws ReflectiveOperationException {
      HttpConnection connection = Interpreter.knownConnection(response);
      if (connection != null) {
        connection.writeResponse(response);
      }
    }
  }

  @Hook(
      in = ENGINE + "client.PoolInterface$Logic",
      method = "preStart",
      library = Library.FRAMEWORK_HTTP)
  public static final class StartPool {
    @OnMethodEnter
    public static void enter() {
      HttpConnection.noteUse(HttpConnection.Use.POOL);
    }
  }

  /** The caller's own thread comes here, for {@code singleRequest} and for a pool's flow. */
  @Hook(
      in = ENGINE + "client.PoolMaster",
      method = "dispatchRequest",
      first = "PoolId",
      library = Library.FRAMEWORK_HTTP)
  public static final class Dispatch {
    @OnMethodEnter(replacesArgument = 1)
    public static Object enter(@Argument(0) Object pool, @Argument(1) Object request) {
      return PooledRequest.send(pool, request);
    }
  }

  @Hook(
      in = ENGINE + "client.PoolMasterActor$SendRequest",
      method = Hook.CONSTRUCTOR,
      arity = 4,
      first = "PoolId",
      library = Library.FRAMEWORK_HTTP)
  public static final class SendToPool {
    @OnMethodEnter(replacesArgument = 2)
    public static Object enter(@Argument(2) Object promise) {
      return PooledRequest.standIn(promise);
    }
  }

  /** A pool copies a request to count its retries down. */
  @Hook(
      in = ENGINE + "client.PoolFlow$RequestContext",
      method = "copy",
      library = Library.FRAMEWORK_HTTP)
  public static final class RetryInPool {
    @OnMethodEnter(replacesArgument = 0)
    public static Object enter(
        @Argument(0) Object request,
        @Argument(1) Object promise,
        @Argument(2) int left,
        @FieldValue("retriesLeft") int leftBefore) {
      return left < leftBefore ? PooledRequest.retry(request, promise) : request;
    }
  }

  @Hook(
      in = ENGINE + "rendering.RequestRenderingContext",
      method = Hook.CONSTRUCTOR,
      library = Library.FRAMEWORK_HTTP)
  public static final class RenderRequest {
    @OnMethodExit
    public static void exit(@This Object request, @FieldValue("hostHeader") Object header)
        throws ReflectiveOperationException {
      HttpConnection connection = Interpreter.runningConnection(request);
      if (connection != null) {
        connection.writeRequest((String) Reflect.call(header, "host", "address"));
      }
    }
  }

  @Hook(
      in = ENGINE + "parsing.ParserOutput$ResponseStart",
      method = Hook.CONSTRUCTOR,
      library = Library.FRAMEWORK_HTTP)
  public static final class ParseResponse {
    @OnMethodExit
    public static void exit(@This Object response, @FieldValue("headers") Object headers)
        throws ReflectiveOperationException {
      HttpConnection connection = Interpreter.runningConnection(response);
      if (connection != null) {
        connection.readResponse(headers);
      }
    }
  }

  @Hook(
      in = ENGINE + "http2.Http2StreamHandling",
      method = "handleOutgoingCreated",
      library = Library.FRAMEWORK_HTTP)
  public static final class WriteHttp2 {
    @OnMethodEnter
    public static void enter(@This Object stage, @Argument(0) Object stream)
        throws ReflectiveOperationException {
      Objects.requireNonNull(Interpreter.runningConnection(stream)).writeHeaders(stage, stream);
    }
  }

  @Hook(
      in = ENGINE + "http2.Http2StreamHandling",
      method = "handleStreamEvent",
      library = Library.FRAMEWORK_HTTP)
  public static final class ReadHttp2 {
    @OnMethodEnter
    public static void enter(@This Object stage, @Argument(0) Object event)
        throws ReflectiveOperationException {
      if (Framework.nameOf(event.getClass()).endsWith("$ParsedHeadersFrame")) {
        Objects.requireNonNull(Interpreter.runningConnection(event))
            .readHeaders(stage, (Integer) Reflect.call(event, "streamId"));
      }
    }
  }

  /** A body that is not all there with its headers is a substream of the connection. */
  @Hook(
      in = {OUTLET, INLET},
      method = Hook.CONSTRUCTOR)
  public static final class BeginBody {
    @OnMethodExit
    public static void exit(
        @This Holder port, @Argument(0) Object stage, @Argument(1) @Nullable String name)
        throws ReflectiveOperationException {
      HttpConnection connection = Interpreter.knownConnection(port);
      if ("ServerImpl.netOut".equals(name)) {
        // The stage that chooses between HTTP/1.1 and HTTP/2 makes this before it has an actor.
        port.causelineHold(HttpConnection.Use.FUNCTION);
      } else if (connection != null && name != null) {
        port.causelineHold(
            Framework.isA(port.getClass(), OUTLET)
                ? connection.incomingBody(stage, name)
                : connection.outgoingBody(stage, name));
        holdInCanceller(port, port.causelineHeld());
      }
    }
  }

  /** The connection's stream is after every earlier call, so each part begins a strand. */
  @Hook(
      in = OUTLET,
      method = {"push", "complete", "fail"})
  public static final class ReadBody extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Holder outlet, @MethodName String method) {
      if (!method.equals("push")) {
        holdInCanceller(outlet, null);
      }
      if (outlet.causelineHeld() instanceof HttpConnection.Use use) {
        outlet.causelineHold(null);
        HttpConnection.noteUse(use);
      }
      return outlet.causelineHeld() instanceof Call call ? call.beginRead() : null;
    }
  }

  /**
   * Gives a body's call to the object through which it is cancelled, or takes it away at its end.
   */
  private static void holdInCanceller(Holder port, @Nullable Object call) {
    if (port.causelineHeld() instanceof Call || port.causelineHeld() instanceof ResponseBody) {
      Object canceller =
          Framework.isA(port.getClass(), OUTLET)
              ? Reflect.call(port, "source", "externalCallback")
              : Reflect.call(port, "sink");
      ((Holder) canceller).causelineHold(call);
    }
  }

  /** A body's reader tells the connection by this that it wants no more. */
  @Hook(in = "stream.stage.GraphStageLogic$ConcurrentAsyncCallback", method = "invoke")
  public static final class CancelBody {
    @OnMethodEnter
    public static void enter(@This Holder callback, @Argument(0) Object command) {
      if (callback.causelineHeld() instanceof Call call
          && Framework.isA(command.getClass(), SUB_SINK + "$Cancel")) {
        call.write();
      }
    }
  }

  /** A connection cancels even a body that it has sent whole, which tells of nothing. */
  @Hook(in = INLET, method = "cancel", arity = 1)
  public static final class CloseBody {
    @OnMethodEnter
    public static void enter(@This Holder inlet, @FieldValue("closed") boolean ended) {
      if (ended) {
        holdInCanceller(inlet, null);
      }
    }
  }

  /** A body's source learns by this that the other end has reset its stream or hung up. */
  @Hook(in = SUB_SINK, method = "cancelSubstream", arity = 1)
  public static final class HearOfCancelling {
    @OnMethodEnter
    public static void enter(@This Holder sink) {
      if (sink.causelineHeld() instanceof Call call) {
        sink.causelineHold(null);
        call.read();
      } else if (sink.causelineHeld() instanceof ResponseBody body) {
        sink.causelineHold(null);
        body.cancel((Carrier) sink);
      }
    }
  }

  /** The body of the function that takes an inlet's elements and its end. It is static. */
  @Hook(in = INLET, method = "$anonfun$_sink$1|$anonfun$2", library = Library.FRAMEWORK_HTTP)
  public static final class WriteBody {
    @OnMethodEnter
    public static void enter(@Argument(0) Object first) {
      // Scala 3's body is given the stage instead. Its build of HTTP is not recorded.
      if (first instanceof Holder inlet) {
        Calls.write(inlet);
      }
    }
  }
}
