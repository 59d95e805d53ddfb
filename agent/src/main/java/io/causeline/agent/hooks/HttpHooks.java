package io.causeline.agent.hooks;

import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.ScalaFunctions;
import org.jspecify.annotations.Nullable;

/** Each request begins a strand with no past, whichever connection it came by. */
public final class HttpHooks {
  private static final String THREAD = "(http)";

  private HttpHooks() {}

  /** Every way to serve a function comes to one of these. */
  @Hook(
      in = {"http.scaladsl.HttpExt", "http.scaladsl.Http$IncomingConnection"},
      method = {"bindAndHandleAsync", "handleWithSyncHandler", "handleWithAsyncHandler"})
  public static final class Serve {
    @OnMethodEnter(replacesArgument = 0)
    public static Object enter(@Argument(0) Object handler) throws ReflectiveOperationException {
      return ScalaFunctions.advised(handler, Request.class);
    }

    @Hook(in = "scala.Function1", method = "apply")
    public static final class Request extends Leaves {
      @OnMethodEnter
      public static Frame enter() {
        return Frame.beginRoot(THREAD);
      }
    }
  }

  @Hook(in = "http.impl.engine.parsing.ParserOutput$RequestStart", method = Hook.CONSTRUCTOR)
  public static final class Parse {
    @OnMethodExit
    public static void exit() {
      Frames.current().top().noteRequest();
    }
  }

  /**
   * A body that is not all there with its headers comes through the connection's stream, which is
   * after every earlier request. Each of its parts comes from outside too.
   */
  @Hook(
      in = "stream.stage.GraphStageLogic$SubSourceOutlet",
      method = {"push", "complete", "fail"})
  public static final class Body extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@FieldValue("name") @Nullable String outlet) {
      // These are the names that HTTP/1.1 and HTTP/2 give to the source of a body.
      return outlet != null
              && (outlet.equals("EntitySource") || outlet.startsWith("substream-out-"))
          ? Frame.beginRoot(THREAD)
          : null;
    }
  }

  /**
   * A route that is served as a flow may have the application's own stages before it. If they have
   * sent or waited since the request came in, it stays an element of its stream.
   */
  @Hook(
      in = "http.scaladsl.server.Route$",
      method = "$anonfun$createAsyncHandler$1",
      optional = true)
  public static final class Route extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter() {
      return Frames.current().top().takeUntouchedRequest() ? Frame.beginRoot(THREAD) : null;
    }
  }
}
