package io.causeline.agent.hooks;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stashed;
import io.causeline.agent.trace.actors.Unstashing;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.StashReads;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.Signature;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Advice.Thrown;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Hook.Probed;
import org.jspecify.annotations.Nullable;

/** Stashes, and what becomes of the messages that leave them or find them full. */
public final class StashHooks {
  private static final String BUFFER = "actor.typed.internal.StashBufferImpl";
  private static final String STOPPED = "actor.typed.internal.BehaviorImpl$StoppedBehavior";

  private StashHooks() {}

  /** The same envelope comes back through the mailbox, so unstashing needs no hook. */
  @Hook(in = "actor.StashSupport", method = "stash", probed = Probed.CLASSIC)
  public static final class ClassicStash {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Object stash, @Thrown @Nullable Throwable full) {
      Activation activation = Frames.current().top().activation();
      if (activation != null && full == null) {
        activation.stashCurrent((Carrier) Reflect.call(stash, "context", "currentMessage"));
      } else if (activation != null && !Framework.isA(stash.getClass(), "actor.Actor")) {
        // Persistence's own stash is full, so no handler gets the message.
        activation.awaitHandler(true);
      }
    }
  }

  @Hook(in = BUFFER, method = Hook.CONSTRUCTOR, probed = Probed.TYPED)
  public static final class StashMade {
    @OnMethodExit
    public static void exit() {
      TracedActor traced = Frames.current().top().traced();
      if (traced != null) {
        traced.noteStash();
      }
    }
  }

  @Hook(in = BUFFER + "$Node", method = Hook.CONSTRUCTOR, probed = Probed.TYPED)
  public static final class TypedStash {
    @OnMethodExit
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
    @OnMethodExit
    public static void exit(@Return Stashed node) {
      node.causelineSeen(true);
      Unstashing.resume(node);
    }
  }

  /** Every way to look into a stash comes here. */
  @Hook(in = BUFFER + "$Node", method = "message", probed = Probed.TYPED)
  public static final class Look {
    @OnMethodEnter
    public static void enter(@This Stashed node) {
      StashReads reads = Frames.current().top().stashReads();
      if (reads != null) {
        reads.read(node);
      }
    }
  }

  /** Java's method calls Scala's, but in Pekko 1.1 it is a copy of it. */
  @Hook(
      in = BUFFER,
      method = {"foreach", "forEach"})
  public static final class HandEach {
    @OnMethodEnter
    public static @Nullable StashReads enter() {
      StashReads reads = Frames.current().top().stashReads();
      if (reads != null) {
        reads.hand(true);
      }
      return reads;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable StashReads reads) {
      if (reads != null) {
        reads.hand(false);
      }
    }
  }

  @Hook(in = BUFFER, method = "unstash", arity = 3, probed = Probed.TYPED)
  public static final class Wrap {
    @OnMethodEnter(replacesArgument = 2)
    public static @Nullable Object enter(
        @This Object buffer, @Signature String signature, @Argument(2) @Nullable Object wrap)
        throws ClassNotFoundException {
      return wrap == null ? null : Unstashing.watch(buffer, signature, wrap);
    }
  }

  /** What that handler sends afterwards is caused by its own message, not by the last unstashed. */
  @Hook(
      in = BUFFER,
      method = {"unstash", "unstashAll"},
      probed = Probed.TYPED)
  public static final class BackFromUnstash {
    @OnMethodEnter
    public static @Nullable Carrier enter(@FieldValue("_first") @Nullable Parcel first) {
      Activation activation = Frames.current().top().activation();
      // Persistence sends nothing afterwards, and may handle the command only once this returns.
      if (activation == null
          || first == null
          || Framework.nameOf(first.causelineMessage().getClass()).startsWith("persistence.")) {
        return null;
      }
      return activation.beforeUnstash();
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @Enter @Nullable Carrier mark,
        @Return @Nullable Object next,
        @Thrown @Nullable Throwable failure) {
      Unstashing.endRouting();
      Activation activation = Frames.current().top().activation();
      if (activation != null && mark != null && failure == null) {
        activation.afterUnstash(
            mark, next != null && Framework.nameOf(next.getClass()).equals(STOPPED));
      }
    }
  }
}
