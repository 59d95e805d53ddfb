package io.causeline.agent.hooks;

import io.causeline.agent.trace.Activation;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Cell;
import io.causeline.agent.trace.Frame;
import io.causeline.agent.trace.Frames;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Slot;
import io.causeline.agent.trace.Unstashing;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import io.causeline.recorder.BuiltIn;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.Origin;
import net.bytebuddy.asm.Advice.Return;
import net.bytebuddy.asm.Advice.This;
import org.jspecify.annotations.Nullable;

/** Stashes, and what becomes of the messages that leave them or find them full. */
public final class StashHooks {
  private static final String BUFFER = "actor.typed.internal.StashBufferImpl";

  private StashHooks() {}

  /** The same envelope comes back through the mailbox, so unstashing needs no hook. */
  @Hook(in = "actor.StashSupport", method = "stash", probed = Probed.CLASSIC)
  public static final class ClassicStash {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@This Object stash) {
      Activation activation = Frames.current().top().activation();
      if (activation != null) {
        activation.stashCurrent((Carrier) Reflect.call(stash, "context", "currentMessage"));
      }
    }
  }

  @Hook(in = BUFFER, method = Hook.CONSTRUCTOR, probed = Probed.TYPED)
  public static final class StashMade {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit() {
      Cell cell = Frames.current().top().cell();
      if (cell != null) {
        cell.noteStash();
      }
    }
  }

  @Hook(in = BUFFER + "$Node", method = Hook.CONSTRUCTOR, probed = Probed.TYPED)
  public static final class TypedStash {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@This Parcel node) {
      Frame frame = Frames.current().top();
      Activation activation = frame.activation();
      if (activation != null) {
        activation.stash(node.causelineMessage(), node);
      } else {
        frame.send(node.causelineMessage(), node);
      }
    }
  }

  /** Typed actors handle what they unstash inside the handler that unstashes it. */
  @Hook(in = BUFFER, method = "dropHeadForUnstash", probed = Probed.TYPED)
  public static final class TypedUnstash {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@Return Parcel node) {
      Frames.current().top().resume(node);
    }
  }

  @Hook(in = BUFFER, method = "unstash", arity = 3, probed = Probed.TYPED)
  public static final class Wrap {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    @ToArguments(@ToArgument(2))
    public static @Nullable Object enter(
        @This Object buffer, @Origin("#s") String signature, @Argument(2) @Nullable Object wrap)
        throws ClassNotFoundException {
      return wrap == null ? null : Unstashing.watch(buffer, signature, wrap);
    }
  }

  /** A supervisor or a persistent actor whose stash is full says so on the event stream only. */
  @Hook(in = "actor.Dropped", method = Hook.CONSTRUCTOR)
  public static final class Dropped {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@Argument(0) @Nullable Object message) {
      Activation activation = Frames.current().top().activation();
      if (activation != null && message != null) {
        activation.drop(message);
      }
    }
  }

  /** What that handler sends afterwards is caused by its own message, not by the last unstashed. */
  @Hook(
      in = BUFFER,
      method = {"unstash", "unstashAll"},
      probed = Probed.TYPED)
  public static final class BackFromUnstash {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static @Nullable Carrier enter(@FieldValue("_first") @Nullable Parcel first) {
      Activation activation = Frames.current().top().activation();
      // Persistence sends nothing afterwards, and may handle the command only once this returns.
      if (activation == null
          || activation.isPutAside()
          || first == null
          || Framework.nameOf(first.causelineMessage().getClass()).startsWith("persistence.")) {
        return null;
      }
      Slot mark = new Slot();
      activation.mark(mark);
      return mark;
    }

    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@Enter @Nullable Carrier mark) {
      Activation activation = Frames.current().top().activation();
      if (activation != null && mark != null) {
        activation.returnTo(mark, BuiltIn.SIGNAL);
      }
    }
  }
}
