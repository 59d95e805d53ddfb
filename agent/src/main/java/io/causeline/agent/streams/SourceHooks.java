package io.causeline.agent.streams;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.streams.Interpreter;
import io.causeline.agent.trace.streams.StreamPart;
import io.causeline.agent.trace.streams.StreamStage;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import org.jspecify.annotations.Nullable;

/** Marks the steps of a stream that has a source which may bring order from outside. */
public final class SourceHooks {
  private static final String INTERPRETER = "stream.impl.fusing.GraphInterpreter";

  private SourceHooks() {}

  @Hook(in = INTERPRETER, method = "init")
  public static final class StartStream {
    @OnMethodEnter
    public static void enter(@This Holder interpreter, @FieldValue("logics") Object[] stages) {
      Interpreter.start(interpreter, stages);
      StreamStage.follow((StreamPart) interpreter, stages);
    }
  }

  @Hook(in = INTERPRETER, method = "execute")
  public static final class RunStream {
    @OnMethodEnter
    public static void enter(@This Holder interpreter) {
      if (interpreter.causelineHeld() instanceof Interpreter known) {
        known.run();
      }
    }
  }

  /** A wide {@code flatMapConcat} runs no substream for a source that this finds. */
  @Hook(
      in = "stream.impl.TraversalBuilder$",
      method = "getValuePresentedSource",
      neededWith = "stream.impl.fusing.FlattenConcat")
  public static final class InlineSource {
    @OnMethodExit
    public static void exit(@Return @Nullable Object source) throws ReflectiveOperationException {
      if (source != null) {
        Interpreter.inline(source);
      }
    }
  }
}
