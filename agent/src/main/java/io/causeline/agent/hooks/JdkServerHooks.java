package io.causeline.agent.hooks;

import io.causeline.agent.trace.Call;
import io.causeline.agent.trace.Call.Protocol;
import io.causeline.agent.trace.Calls;
import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Library;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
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

  @Hook(in = EXCHANGE, method = Hook.CONSTRUCTOR, library = Library.JDK_HTTP)
  public static final class ReadRequest {
    @OnMethodExit
    public static void exit(@This Holder exchange) {
      exchange.causelineHold(Call.serve(Protocol.HTTP));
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
    @OnMethodExit
    public static void exit() {
      if (Frames.current().top().hasPast()) {
        Call.serve(Protocol.HTTP).read();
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
      method = {"sendResponseHeaders", "write", "flush", "close"},
      library = Library.JDK_HTTP)
  public static final class Respond {
    @OnMethodEnter
    public static void enter(@This Object exchange) {
      Calls.write(exchange);
    }
  }
}
