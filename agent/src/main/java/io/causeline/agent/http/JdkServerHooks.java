package io.causeline.agent.http;

import io.causeline.agent.hooks.Leaves;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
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
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JDK's HTTP server, {@code com.sun.net.httpserver}. */
public final class JdkServerHooks {
  private static final String SERVER = "sun.net.httpserver.";
  private static final String EXCHANGE = SERVER + "ExchangeImpl";

  private JdkServerHooks() {}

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
    public static void exit(@This Holder exchange, @FieldValue("req") Holder request) {
      exchange.causelineHold(Call.serve(Protocol.HTTP, (String) request.causelineHeld()));
      Calls.read(exchange);
    }
  }

  /** The headers come this way too, before the request's strand has a past. */
  @Hook(
      in = {SERVER + "Request$ReadStream", SERVER + "SSLStreams$InputStream"},
      method = "read",
      arity = 3,
      library = Library.JDK_HTTP)
  public static final class ReadRequestBody {
    @OnMethodExit(onThrow = true)
    public static void exit() {
      if (Frames.current().top().hasPast()) {
        Call.servedByNow(Protocol.HTTP).read();
      }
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
