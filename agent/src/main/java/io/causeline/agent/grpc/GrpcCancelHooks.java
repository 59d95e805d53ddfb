package io.causeline.agent.grpc;

import io.causeline.agent.hooks.Leaves;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Waits;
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
import org.jspecify.annotations.Nullable;

/** How a gRPC call is cancelled, and the ways beside its own listener by which a server hears. */
public final class GrpcCancelHooks {
  private static final String STREAM = "io.grpc.internal.AbstractClientStream";
  private static final String CONTEXT = "io.grpc.Context";
  private static final String LISTENER = CONTEXT + "$ExecutableListener";

  private GrpcCancelHooks() {}

  @Hook(in = STREAM, method = Hook.CONSTRUCTOR, library = Library.GRPC)
  public static final class OpenStream {
    @OnMethodExit
    public static void exit(@This Holder stream, @Argument(3) Holder headers) {
      stream.causelineHold(headers.causelineHeld());
    }
  }

  /** A cancelled context, or a listener that throws, comes here without the call's own cancel. */
  @Hook(in = STREAM, method = "cancel", library = Library.GRPC)
  public static final class CancelStream {
    @OnMethodEnter
    public static void enter(@This Object stream) {
      Calls.write(stream);
    }
  }

  /** A server's context holds its call, and so does each that is cancelled along with it. */
  @Hook(in = CONTEXT, method = Hook.CONSTRUCTOR, first = "Context", library = Library.GRPC)
  public static final class DeriveContext {
    @OnMethodExit
    public static void exit(@This Holder context, @Argument(0) Object parent) {
      context.causelineHold(Calls.heldBy(parent));
    }
  }

  /** The application sees a copy, which was made before the context had its call. */
  @Hook(in = CONTEXT + "$CancellableContext", method = "attach", library = Library.GRPC)
  public static final class AttachContext {
    @OnMethodEnter
    public static void enter(
        @This Holder context, @FieldValue("uncancellableSurrogate") Holder copy) {
      copy.causelineHold(context.causelineHeld());
    }
  }

  /** This runs beside the call's callbacks, so it follows none of them. */
  @Hook(in = "io.grpc.internal.ServerImpl$ContextCloser", method = "run", library = Library.GRPC)
  public static final class CloseContext extends Leaves {
    @OnMethodEnter
    public static @Nullable Frame enter(@FieldValue("context") Object context) {
      Call call = Calls.heldBy(context);
      return call == null ? null : call.beginCancellation();
    }
  }

  @Hook(in = LISTENER, method = Hook.CONSTRUCTOR, library = Library.GRPC)
  public static final class AddContextListener {
    @OnMethodExit
    public static void exit(@This Holder task, @FieldValue("listener") Object listener) {
      if (!listener.getClass().getName().startsWith("io.grpc.")) {
        task.causelineHold(Frames.current().top().pastSoFar());
      }
    }
  }

  @Hook(in = LISTENER, method = "run", library = Library.GRPC)
  public static final class TellContextListener {
    @OnMethodEnter
    public static void enter(@This Holder task) {
      if (task.causelineHeld() instanceof Completion added) {
        Waits.follow(Frames.current().top(), added);
      }
    }
  }

  @Hook(
      in = {CONTEXT + "$CancellableContext", "io.grpc.internal.ServerCallImpl"},
      method = "isCancelled",
      library = Library.GRPC)
  public static final class PollCancellation {
    @OnMethodExit
    public static void exit(@This Object holder, @Return boolean cancelled) {
      Call call = cancelled ? Calls.heldBy(holder) : null;
      if (call != null && call.isCancelled()) {
        call.read();
      }
    }
  }

  /** This throws once the call is cancelled. */
  @Hook(
      in = "io.grpc.stub.ServerCalls$ServerCallStreamObserverImpl",
      method = "onNext",
      library = Library.GRPC)
  public static final class AnswerCancelled {
    @OnMethodExit(onThrow = true)
    public static void exit(
        @FieldValue("cancelled") boolean cancelled, @Thrown @Nullable Throwable thrown) {
      if (cancelled && thrown != null) {
        Call.servedByNow(Protocol.GRPC).read();
      }
    }
  }
}
