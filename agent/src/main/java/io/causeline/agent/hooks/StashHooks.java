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
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import io.causeline.recorder.BuiltIn;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.Return;
import net.bytebuddy.asm.Advice.This;
import org.jspecify.annotations.Nullable;

/** Stashes, and the persistence callbacks that run while commands wait in them. */
public final class StashHooks {
  private static final String BUFFER = "actor.typed.internal.StashBufferImpl";
  private static final String ASYNC_CALLBACK = "persistence.Eventsourced$AsyncHandlerInvocation";
  private static final String CALLBACK = "persistence.Eventsourced$StashingHandlerInvocation";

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

  @Hook(
      in = {CALLBACK, ASYNC_CALLBACK},
      method = Hook.CONSTRUCTOR)
  public static final class Persist {
    @OnMethodExit(inline = false, suppress = Throwable.class)
    public static void exit(@This Carrier callback) {
      Activation activation = Frames.current().top().activation();
      if (activation != null) {
        activation.mark(callback);
      }
    }
  }

  /** A classic actor may have taken other steps since it asked for the write. */
  @Hook(
      in = {CALLBACK, ASYNC_CALLBACK},
      method = "handler")
  public static final class Persisted {
    @OnMethodEnter(inline = false, suppress = Throwable.class)
    public static void enter(@This Carrier callback) {
      Activation activation = Frames.current().top().activation();
      if (activation != null) {
        activation.returnTo(callback, BuiltIn.PERSISTED);
      }
    }
  }
}
