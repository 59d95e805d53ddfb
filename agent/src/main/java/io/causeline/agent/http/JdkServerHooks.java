package io.causeline.agent.http;

import io.causeline.agent.hooks.Leaves;
import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.services.Addresses;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.trace.services.Call.Protocol;
import io.causeline.agent.trace.services.Calls;
import io.causeline.agent.trace.services.Library;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.CallStamps;
import io.causeline.recorder.fields.StoredField;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JDK's HTTP server, {@code com.sun.net.httpserver}. */
public final class JdkServerHooks {
  private static final String SERVER = "sun.net.httpserver.";
  private static final String EXCHANGE = SERVER + "ExchangeImpl";

  private static final ClassFacts<StoredField> CHANNEL = Reflect.fieldNamed("chan");

  /** The latest linked call on each connection, by its channel. */
  private static final IdentityTable<Call> LINKED = new IdentityTable<>();

  private JdkServerHooks() {}

  private static void readBody(@Nullable Object channel) {
    if (Frames.current().top().hasPast()) {
      Call part = Call.servedByNow(Protocol.HTTP);
      part.shareConnection(channel == null ? null : LINKED.get(channel));
      part.read();
    }
  }

  /** One request's task. By default a single thread runs them all. */
  @Hook(in = SERVER + "ServerImpl$Exchange", method = "run", library = Library.JDK_HTTP)
  public static final class RunExchange extends Leaves {
    @OnMethodEnter
    public static Frame enter() {
      return Protocol.HTTP.beginStrand();
    }
  }

  @Hook(in = SERVER + "Request", method = "headers", library = Library.JDK_HTTP)
  public static final class TakeStamp {
    @OnMethodExit
    public static void exit(@This Holder request, @Return Map<String, List<String>> headers) {
      List<String> stamps = headers.remove(CallStamps.HEADER);
      if (stamps != null && !stamps.isEmpty()) {
        request.causelineHold(stamps.get(0));
      }
    }
  }

  @Hook(in = EXCHANGE, method = Hook.CONSTRUCTOR, library = Library.JDK_HTTP)
  public static final class ReadRequest {
    @OnMethodExit
    public static void exit(
        @This Holder exchange,
        @FieldValue("req") Holder request,
        @FieldValue("connection") Object connection) {
      Call call = Call.serve(Protocol.HTTP, (String) request.causelineHeld());
      if (call.isStamped()) {
        call.takeAt(Addresses.own(Reflect.callNullable(exchange, "getLocalAddress")));
        LINKED.update(
            Objects.requireNonNull(CHANNEL.get(connection.getClass()).in(connection)),
            earlier -> call);
      }
      exchange.causelineHold(call);
      Calls.read(exchange);
    }
  }

  /** The headers come this way too, before the request's strand has a past. */
  @Hook(in = SERVER + "Request$ReadStream", method = "read", arity = 3, library = Library.JDK_HTTP)
  public static final class ReadRequestBody {
    @OnMethodExit(onThrow = true)
    public static void exit(@FieldValue("channel") Object channel) {
      readBody(channel);
    }
  }

  @Hook(
      in = SERVER + "SSLStreams$InputStream",
      method = "read",
      arity = 3,
      library = Library.JDK_HTTP)
  public static final class ReadEncryptedBody {
    @OnMethodExit(onThrow = true)
    public static void exit(@FieldValue("this$0") Object streams) {
      readBody(CHANNEL.get(streams.getClass()).in(streams));
    }
  }

  /** A length of -1 means that no body follows. */
  @Hook(in = EXCHANGE, method = "sendResponseHeaders", library = Library.JDK_HTTP)
  public static final class SendHeaders {
    @OnMethodEnter
    public static void enter(
        @This Object exchange,
        @Argument(1) long length,
        @FieldValue("rspHdrs") Map<String, List<String>> headers) {
      Call call = Calls.heldBy(exchange);
      String stamp = call == null ? null : call.respond(length == -1);
      if (stamp != null) {
        headers.put(CallStamps.HEADER, List.of(stamp));
      }
    }
  }

  @Hook(in = EXCHANGE, method = "getResponseBody", library = Library.JDK_HTTP)
  public static final class BeginResponseBody {
    @OnMethodExit
    public static void exit(@This Holder exchange, @FieldValue("uos_orig") @Nullable Holder body) {
      if (body != null) {
        body.causelineHold(exchange.causelineHeld());
      }
    }
  }

  @Hook(
      in = {EXCHANGE, SERVER + "PlaceholderOutputStream"},
      method = {"write", "OutputStream#flush", "close"},
      library = Library.JDK_HTTP)
  public static final class Respond {
    @OnMethodEnter
    public static void enter(@This Object exchange) {
      Calls.write(exchange);
    }
  }

  /** Every write to the socket comes here, and fails once the client has gone. */
  @Hook(
      in = {SERVER + "Request$WriteStream", SERVER + "SSLStreams$OutputStream"},
      method = "write",
      arity = 3,
      library = Library.JDK_HTTP)
  public static final class FailToRespond {
    @OnMethodExit(onThrow = true)
    public static void exit(@Thrown @Nullable Throwable failure) {
      if (failure instanceof IOException) {
        Call.servedByNow(Protocol.HTTP).read();
      }
    }
  }

  /** This is all that a client hears of a handler that throws, or of a server that stops. */
  @Hook(in = SERVER + "HttpConnection", method = "close", library = Library.JDK_HTTP)
  public static final class CloseConnection {
    @OnMethodEnter
    public static void enter() {
      Call.servedByNow(Protocol.HTTP).write();
    }
  }
}
