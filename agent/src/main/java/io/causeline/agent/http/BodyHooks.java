package io.causeline.agent.http;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Quiet;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.services.Library;
import io.causeline.agent.trace.streams.ResponseBody;
import io.causeline.agent.trace.streams.ServedConnection;
import io.causeline.agent.trace.streams.StreamActor;
import io.causeline.agent.trace.streams.StreamPart;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.jit.DontInline;
import org.jspecify.annotations.Nullable;

/** Follows a response's stream from its route into its connection; see {@link ServedConnection}. */
public final class BodyHooks {
  private static final String SHELL = "stream.impl.fusing.GraphInterpreterShell";

  private BodyHooks() {}

  /** HTTP/1 wraps a body to log its failure. */
  @Hook(
      in = "http.scaladsl.model.HttpEntity$",
      method = "captureTermination",
      library = Library.FRAMEWORK_HTTP)
  public static final class WrapForHttp1 {
    @OnMethodExit
    public static void exit(@Argument(0) Object entity, @Return Object copyAndEnd) {
      ServedConnection connection = ServedConnection.running();
      if (connection != null) {
        connection.rename(entity, Reflect.call(copyAndEnd, "_1"));
      }
    }
  }

  @Hook(
      in = "http.impl.engine.http2.Http2SubStream$",
      method = "apply",
      first = "HttpEntity",
      library = Library.FRAMEWORK_HTTP)
  public static final class WrapForHttp2 {
    @OnMethodExit
    public static void exit(@Argument(0) Object entity, @Return Object stream) {
      ServedConnection connection = ServedConnection.running();
      if (connection != null) {
        connection.rename(entity, stream);
      }
    }
  }

  @Hook(in = "stream.impl.SubFusingActorMaterializerImpl", method = "materialize", arity = 2)
  public static final class MakeSubstream {
    @OnMethodEnter
    public static @Nullable Frame enter() {
      ServedConnection connection = ServedConnection.running();
      return connection == null ? null : connection.beginSubstream();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame frame) {
      if (frame != null) {
        ResponseBody.endMaking(frame);
      }
    }
  }

  @Hook(
      in = SHELL,
      method = {"init", "processEvent"})
  public static final class RunShell {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Holder shell, @MethodName String method) {
      return ((Quiet) shell).causelineQuiet() ? null : begin(shell, method);
    }

    @DontInline
    private static @Nullable Frame begin(Holder shell, String method) {
      if (method.equals("init") && Lane.isInQuietActor()) {
        ((Quiet) shell).causelineQuiet(true);
      }
      if (Frames.isThreadIdle()) {
        return null;
      }
      Frame frame = ServedConnection.enter(shell);
      if (method.equals("init")) {
        StreamActor.expect((StreamPart) shell);
      }
      return frame;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @This Holder shell,
        @Enter @Nullable Frame frame,
        @FieldValue("interpreterCompleted") boolean ended) {
      ResponseBody.leave(shell, frame, ended);
    }
  }

  @Hook(in = SHELL, method = "tryAbort")
  public static final class AbortShell {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Holder shell) {
      return ResponseBody.beginAbort(shell);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This Holder shell, @Enter @Nullable Frame frame) {
      ResponseBody.leave(shell, frame, true);
    }
  }
}
