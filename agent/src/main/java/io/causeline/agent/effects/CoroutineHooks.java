package io.causeline.agent.effects;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Kotlin's coroutines are not followed. What one does has an unknown past, besides what is seen.
 */
public final class CoroutineHooks {
  private static final String INTERNAL = "kotlin.coroutines.jvm.internal.";

  /** A generator, such as a {@code sequence}, runs only when its reader asks for more. */
  private static final ClassFacts<Boolean> GENERATORS =
      ClassFacts.from(CoroutineHooks::isGenerator);

  /** The frame that waits in {@code runBlocking}, whose own work the coroutines inside are. */
  private static final ThreadLocal<@Nullable Frame> BLOCKED = new ThreadLocal<>();

  private CoroutineHooks() {}

  private static boolean isGenerator(@Nullable Class<?> type) {
    return type != null
        && (type.getName().equals(INTERNAL + "RestrictedContinuationImpl")
            || isGenerator(type.getSuperclass()));
  }

  private static void comeAfterUnknown(Frame frame) {
    if (frame.isRecorded()) {
      Waits.receive(frame, BuiltIn.COMPLETION, Stamp.NONE, 0, "", true);
    }
  }

  @Hook(in = INTERNAL + "BaseContinuationImpl", method = "resumeWith")
  public static final class ResumeCoroutine {
    @OnMethodEnter
    public static @Nullable Frame enter(@This Object coroutine) {
      if (GENERATORS.get(coroutine.getClass())) {
        return null;
      }
      Frame frame = Frames.current().top();
      if (frame == BLOCKED.get()) {
        comeAfterUnknown(frame);
        return null;
      }
      Completion resumer = Results.ownPast();
      return Continuation.begin(SetUp.unknown(), resumer, null, null);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame frame) {
      Continuation.endCallback(frame);
    }
  }

  @Hook(in = "kotlinx.coroutines.BlockingCoroutine", method = "joinBlocking")
  public static final class RunBlocking {
    @OnMethodEnter
    public static @Nullable Frame enter() {
      Frame outer = BLOCKED.get();
      BLOCKED.set(Frames.current().top());
      return outer;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Frame outer) {
      BLOCKED.set(outer);
      comeAfterUnknown(Frames.current().top());
    }
  }
}
