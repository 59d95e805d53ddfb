package io.causeline.agent.grpc;

import io.causeline.agent.hooks.CallsBack;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.services.Addresses;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Call.Protocol;
import io.causeline.agent.trace.services.Calls;
import io.causeline.agent.trace.services.Calls.Running;
import io.causeline.agent.trace.services.Library;
import io.causeline.agent.trace.services.Methods;
import io.causeline.agent.trace.services.StampHeaders;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.fields.StoredField;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** grpc-java's clients and servers, over any of its transports. */
public final class GrpcHooks {
  private static final String CLIENT = "io.grpc.internal.ClientCallImpl";
  private static final String CLIENTS_LISTENER = CLIENT + "$ClientStreamListenerImpl";
  private static final String DELAYED = "io.grpc.internal.DelayedClientCall";
  private static final String DELAYED_LISTENER = DELAYED + "$DelayedListener";
  private static final String ITERATOR = "io.grpc.stub.ClientCalls$BlockingResponseStream";
  private static final String BLOCKING = "io.grpc.stub.BlockingClientCall";
  private static final String SERVER = "io.grpc.internal.ServerCallImpl";
  private static final String SERVERS_LISTENER = SERVER + "$ServerStreamListenerImpl";
  private static final String TRANSPORT = "io.grpc.internal.ServerImpl$ServerTransportListenerImpl";

  /** The executor of a blocking unary call, which the caller drains while it waits. */
  private static final String THREADLESS = "io.grpc.stub.ClientCalls$ThreadlessExecutor";

  private GrpcHooks() {}

  /** Takes the stamp out of a response's metadata, unless the transport has done so. */
  static @Nullable String stampFor(Call call, Holder metadata) {
    if (!call.isStamped()) {
      return null;
    }
    return metadata.causelineHeld() instanceof String taken
        ? taken
        : StampHeaders.takeFromGrpc(metadata);
  }

  private static boolean isStatus(Throwable thrown) {
    return thrown.getClass().getName().equals("io.grpc.StatusException");
  }

  /** A call that waits for its channel's addresses is started later, by another thread. */
  @Hook(in = DELAYED_LISTENER, method = Hook.CONSTRUCTOR, library = Library.GRPC)
  public static final class StartDelayed {
    @OnMethodExit
    public static void exit(@This Holder listener) {
      listener.causelineHold(Call.make(Protocol.GRPC, null, 0));
    }
  }

  @Hook(
      in = "io.grpc.internal.ManagedChannelImpl$ChannelStreamProvider",
      method = Hook.CONSTRUCTOR,
      library = Library.GRPC)
  public static final class MakeChannel {
    @OnMethodExit
    public static void exit(@This Holder streams, @FieldValue("this$0") Object channel) {
      streams.causelineHold(channel);
    }
  }

  @Hook(in = CLIENT, method = "start", library = Library.GRPC)
  public static final class StartCall {
    private static final ClassFacts<StoredField> TARGET = Reflect.fieldNamed("target");
    private static final Pattern PORT = Pattern.compile(":(\\d{1,5})$");

    @OnMethodEnter
    public static void enter(
        @This Holder client,
        @Argument(0) @Nullable Object listener,
        @Argument(1) @Nullable Holder headers,
        @FieldValue("clientStreamProvider") Object streams,
        @FieldValue("callOptions") Object options) {
      String host = hostOf(streams);
      Call delayed = Calls.heldBy(listener);
      int port = Call.isListed(host) ? portOf(streams) : 0;
      Call call = delayed == null ? Call.make(Protocol.GRPC, host, port) : delayed;
      if (delayed != null) {
        delayed.direct(host, port);
      }
      Object executor = Reflect.callNullable(options, "getExecutor");
      if (executor != null && executor.getClass().getName().equals(THREADLESS)) {
        call.markBlocking();
      }
      client.causelineHold(call);
      if (headers != null) {
        headers.causelineHold(call);
        StampHeaders.putInGrpc(headers, call.stampRequest(host, false));
      }
    }

    private static @Nullable String hostOf(Object streams) {
      Object channel = streams instanceof Holder holder ? holder.causelineHeld() : null;
      if (channel == null) {
        return null;
      }
      String authority = (String) Reflect.call(channel, "authority");
      int port = authority.lastIndexOf(':');
      return port > authority.lastIndexOf(']') ? authority.substring(0, port) : authority;
    }

    /** An authority may be overridden, so it counts only if it is the channel's target too. */
    private static int portOf(Object streams) {
      Object channel = streams instanceof Holder holder ? holder.causelineHeld() : null;
      if (channel == null) {
        return 0;
      }
      String authority = (String) Reflect.call(channel, "authority");
      Object target = TARGET.get(channel.getClass()).in(channel);
      Matcher port = PORT.matcher(authority);
      return (authority.equals(target) || ("dns:///" + authority).equals(target)) && port.find()
          ? Integer.parseInt(port.group(1))
          : 0;
    }
  }

  @Hook(
      in = {CLIENT, SERVER},
      method = {
        "sendMessage",
        "ClientCallImpl#halfClose",
        "ClientCallImpl#cancel",
        "ServerCallImpl#close"
      },
      library = Library.GRPC)
  public static final class WriteCall {
    @OnMethodEnter
    public static void enter(@This Object call) {
      Calls.write(call);
    }
  }

  @Hook(
      in = DELAYED,
      method = {"sendMessage", "halfClose", "cancel"},
      library = Library.GRPC)
  public static final class WriteDelayed {
    @OnMethodEnter
    public static void enter(@FieldValue("delayedListener") @Nullable Object listener) {
      Calls.write(listener);
    }
  }

  @Hook(in = CLIENTS_LISTENER, method = Hook.CONSTRUCTOR, library = Library.GRPC)
  public static final class Listen {
    @OnMethodExit
    public static void exit(@This Holder listener, @FieldValue("this$0") Holder client) {
      listener.causelineHold(client.causelineHeld());
    }
  }

  /** The transport copies headers that it does not expect into the text of its failure. */
  @Hook(
      in = "io.grpc.internal.Http2ClientStreamTransportState",
      method = {"transportHeadersReceived", "transportTrailersReceived"},
      library = Library.GRPC)
  public static final class ReceiveHeaders {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder headers) {
      headers.causelineHold(StampHeaders.takeFromGrpc(headers));
    }
  }

  @Hook(in = CLIENTS_LISTENER, method = "headersRead", library = Library.GRPC)
  public static final class HearServer {
    @OnMethodEnter
    public static void enter(@This Object listener, @Argument(0) Holder headers) {
      Call call = Calls.heldBy(listener);
      if (call != null) {
        call.noteStatus(Call.OK);
        call.hear(stampFor(call, headers));
      }
    }
  }

  /** A call that fails at once has only trailers, which its server has sent as headers. */
  @Hook(in = CLIENTS_LISTENER, method = "closed", arity = 3, library = Library.GRPC)
  public static final class HearEnd {
    @OnMethodEnter
    public static void enter(@This Object listener, @Argument(2) @Nullable Holder trailers) {
      Call call = Calls.heldBy(listener);
      if (call != null && trailers != null) {
        call.hearWhole(stampFor(call, trailers));
      }
    }
  }

  @Hook(
      in = {
        CLIENTS_LISTENER + "$1HeadersRead",
        CLIENTS_LISTENER + "$1MessagesAvailable",
        CLIENTS_LISTENER + "$1StreamClosed"
      },
      method = "runInContext",
      library = Library.GRPC)
  public static final class TellClient extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(@FieldValue("this$1") Object listener) {
      return Calls.beginCallback(listener, true);
    }
  }

  @Hook(in = CLIENTS_LISTENER + "$1StreamOnReady", method = "runInContext", library = Library.GRPC)
  public static final class WakeClient extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(@FieldValue("this$1") Object listener) {
      return Calls.beginCallback(listener, false);
    }
  }

  /** These repeat the callbacks that came while a delayed call was catching up. */
  @Hook(
      in = {DELAYED_LISTENER + "$1", DELAYED_LISTENER + "$2", DELAYED_LISTENER + "$3"},
      method = "run",
      library = Library.GRPC)
  public static final class TellDelayed extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(@FieldValue("this$0") Object listener) {
      return Calls.beginCallback(listener, true);
    }
  }

  @Hook(
      in = {ITERATOR, BLOCKING},
      method = Hook.CONSTRUCTOR,
      library = Library.GRPC)
  public static final class MakeReader {
    @OnMethodExit
    public static void exit(@This Holder reader) {
      reader.causelineHold(new QueuedAnswers());
    }
  }

  @Hook(
      in = {ITERATOR + "$QueuingListener", BLOCKING + "$QueuingListener"},
      method = {"onMessage", "onClose"},
      library = Library.GRPC)
  public static final class QueueAnswer {
    @OnMethodEnter
    public static void enter(@FieldValue("this$0") Holder reader, @MethodName String method) {
      QueuedAnswers.of(reader).add(method.equals("onMessage"));
    }
  }

  @Hook(in = ITERATOR, method = "waitForNext", library = Library.GRPC)
  public static final class IterateAnswers {
    @OnMethodExit
    public static void exit(@This Holder reader) {
      QueuedAnswers.of(reader).take();
    }
  }

  @Hook(
      in = BLOCKING,
      method = {"read", "write"},
      first = "boolean",
      library = Library.GRPC)
  public static final class UseBlockingCall {
    @OnMethodExit(onThrow = true)
    public static void exit(
        @This Holder reader,
        @MethodName String method,
        @Return @Nullable Object result,
        @Thrown @Nullable Throwable thrown) {
      if (thrown == null && method.equals("read")) {
        QueuedAnswers.of(reader).take();
      } else if (thrown == null ? Boolean.FALSE.equals(result) : isStatus(thrown)) {
        QueuedAnswers.of(reader).seeEnd();
      }
    }
  }

  @Hook(in = BLOCKING, method = "hasNext", library = Library.GRPC)
  public static final class AwaitAnswer {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Holder reader, @Thrown @Nullable Throwable thrown) {
      if (thrown == null) {
        QueuedAnswers.of(reader).peek();
      } else if (isStatus(thrown)) {
        QueuedAnswers.of(reader).seeEnd();
      }
    }
  }

  /** Each attempt at a call has a copy of the headers. */
  @Hook(in = "io.grpc.internal.RetriableStream", method = "updateHeaders", library = Library.GRPC)
  public static final class CopyHeaders {
    @OnMethodExit
    public static void exit(
        @This Holder attempts, @Argument(0) Holder headers, @Return Holder copy) {
      Call tried = Calls.heldBy(attempts);
      attempts.causelineHold(headers.causelineHeld());
      copy.causelineHold(headers.causelineHeld());
      if (tried != null) {
        StampHeaders.putInGrpc(copy, tried.retry(false));
      }
    }
  }

  /** A call leaves, or fails, only when its credentials say so. */
  @Hook(
      in = "io.grpc.internal.MetadataApplierImpl",
      method = {"apply", "fail"},
      library = Library.GRPC)
  public static final class ApplyCredentials {
    @OnMethodEnter
    public static void enter(@FieldValue("origHeaders") Object headers) {
      Call call = Calls.heldBy(headers);
      String stamp = call == null ? null : call.release();
      if (stamp != null) {
        StampHeaders.putInGrpc(headers, stamp);
      }
    }
  }

  /** A call's context can be cancelled before the server's own object for the call is made. */
  @Hook(
      in = "io.grpc.internal.ServerImpl$JumpToApplicationThreadServerStreamListener",
      method = Hook.CONSTRUCTOR,
      library = Library.GRPC)
  public static final class AcceptStream {
    @OnMethodExit
    public static void exit(@FieldValue("context") Holder context) {
      context.causelineHold(Call.serve(Protocol.GRPC, null));
    }
  }

  @Hook(in = SERVER, method = Hook.CONSTRUCTOR, library = Library.GRPC)
  public static final class MakeServersCall {
    @OnMethodExit
    public static void exit(@This Holder server, @FieldValue("context") Holder context) {
      server.causelineHold(context.causelineHeld());
    }
  }

  @Hook(in = TRANSPORT + "$ServerCallParameters", method = Hook.CONSTRUCTOR, library = Library.GRPC)
  public static final class AcceptCall {
    @OnMethodExit
    public static void exit(@This Holder parameters, @FieldValue("call") Holder server) {
      parameters.causelineHold(server.causelineHeld());
    }
  }

  @Hook(in = TRANSPORT, method = "startWrappedCall", arity = 3, library = Library.GRPC)
  public static final class ServeCall extends CallsBack {
    private static final ClassFacts<StoredField> CALL = Reflect.fieldNamed("call");

    @OnMethodEnter
    public static @Nullable Running enter(
        @Argument(1) Object parameters, @Argument(2) Object headers)
        throws ReflectiveOperationException {
      Call call = Objects.requireNonNull(Calls.heldBy(parameters));
      call.hear(StampHeaders.takeFromGrpc(headers));
      if (call.isStamped()) {
        call.takeAt(Addresses.own(localAddressOf(parameters)));
      }
      return Calls.beginCallback(parameters, true);
    }

    private static @Nullable Object localAddressOf(Object parameters)
        throws ReflectiveOperationException {
      Object server = Objects.requireNonNull(CALL.get(parameters.getClass()).in(parameters));
      Class<?> keys = Loaders.classBeside(server.getClass(), "io.grpc.Grpc");
      Object key = Objects.requireNonNull(keys.getField("TRANSPORT_ATTR_LOCAL_ADDR").get(null));
      return Methods.callNullable(Reflect.call(server, "getAttributes"), "get", key);
    }
  }

  @Hook(in = SERVER, method = "sendHeaders", library = Library.GRPC)
  public static final class Answer {
    @OnMethodEnter
    public static void enter(@This Object server, @Argument(0) @Nullable Object headers) {
      Call call = Calls.heldBy(server);
      if (call != null && headers != null) {
        StampHeaders.putInGrpc(headers, call.respond(false));
      }
    }
  }

  @Hook(
      in = SERVERS_LISTENER,
      method = {"messagesAvailable", "halfClosed", "onReady"},
      library = Library.GRPC)
  public static final class TellServer extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(
        @FieldValue("call") Object server, @MethodName String method) {
      return Calls.beginCallback(server, !method.equals("onReady"));
    }
  }

  /** Only a cancellation comes from the client. */
  @Hook(in = SERVERS_LISTENER, method = "closed", library = Library.GRPC)
  public static final class EndCall extends CallsBack {
    @OnMethodEnter
    public static @Nullable Running enter(
        @FieldValue("call") Object server, @Argument(0) Object status) {
      boolean cancelled = !(Boolean) Reflect.call(status, "isOk");
      Call call = Calls.heldBy(server);
      if (call != null && cancelled) {
        call.markCancelled();
      }
      return Calls.beginCallback(server, cancelled);
    }
  }
}
