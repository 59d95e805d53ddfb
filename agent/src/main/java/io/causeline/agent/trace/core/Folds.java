package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.base.ThreadNames;
import io.causeline.recorder.jit.DontInline;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a future's list of completions short, however long its history is. A strand that does
 * nothing else receives them all, and its one send stands for them. Its records are marked, so that
 * a {@code through} passes them whoever has folded.
 */
public final class Folds {
  private static final int SENDS_MAX = 32;

  private Folds() {}

  /** The same past in a few sends. The strand, if one is needed, is this actor's. */
  public static @Nullable Completion shorten(
      @Nullable Completion sends, @Nullable ActorState owner) {
    return sends == null || sends.count <= SENDS_MAX ? sends : fold(sends, owner);
  }

  /** The same past in one send, by way of a thread's strand that no {@code through} passes. */
  static Completion apart(Completion sends) {
    Recorder recorder = Node.recorder();
    Context context = Frames.current().context;
    context.push();
    try {
      recorder.strand(context, null, true, BuiltIn.COMPLETION, sends.record, sends.tick);
      for (Completion send = sends.also; send != null; send = send.also) {
        recorder.waited(context, BuiltIn.COMPLETION, send.record, send.tick);
      }
      recorder.send(context, BuiltIn.COMPLETION);
      return new Completion(context.stampId(), context.stampBits(), 0, null, "", null);
    } finally {
      context.pop();
    }
  }

  /** One send that comes after this one, and is not caused by it. */
  static Completion after(Completion send) {
    Recorder recorder = Node.recorder();
    Context context = Frames.current().context;
    context.push();
    try {
      recorder.thread(context, ThreadNames.current());
      recorder.waited(context, BuiltIn.COMPLETION, send.record, send.tick);
      recorder.send(context, BuiltIn.COMPLETION);
      return new Completion(context.stampId(), context.stampBits(), 0, null, "", null);
    } finally {
      context.pop();
    }
  }

  /** The same past in one send, besides a reply that is a future's value. */
  @DontInline
  public static Completion fold(Completion sends, @Nullable ActorState owner) {
    Completion first = sends;
    while (first.also != null && !first.hasPast()) {
      first = first.also;
    }
    // The reply that is the future's own value is left for whoever takes that.
    Completion kept = null;
    Recorder recorder = Node.recorder();
    Context context = Frames.current().context;
    context.push();
    try {
      if (first.hasPast()) {
        recorder.strand(context, owner, BuiltIn.COMPLETIONS, first.record, first.tick);
      }
      for (Completion send = sends; send != null; send = send.also) {
        if (send.value() != null) {
          kept = send.before(kept);
        } else if (send.hasPast()) {
          Object reply = send.messageForCallback();
          if (reply != BuiltIn.COMPLETION) {
            recorder.join(context, reply, send.record, send.tick);
          }
          recorder.join(context, BuiltIn.COMPLETIONS, send.record, send.tick);
        }
      }
      if (!first.hasPast()) {
        return first.before(kept);
      }
      recorder.send(context, BuiltIn.COMPLETIONS);
      return new Completion(context.stampId(), context.stampBits(), 0, null, "", kept);
    } finally {
      context.pop();
    }
  }
}
