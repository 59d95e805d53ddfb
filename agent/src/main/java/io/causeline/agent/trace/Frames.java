package io.causeline.agent.trace;

import io.causeline.recorder.Context;
import java.util.Arrays;

/**
 * A thread's stack of frames. Hooks nest, as when a reply runs a callback inside the replier's
 * step. Frames are reused, so the stack allocates only when it grows.
 *
 * <p>Being reused, they grow old, and under G1 each store of a reference in an old object costs a
 * memory fence. So the top is a number, and the usual paths do not store what is there already.
 */
public final class Frames {
  private static final ThreadLocal<Frames> CURRENT = ThreadLocal.withInitial(Frames::new);

  final Context context = new Context();
  private Frame[] frames = {new Frame(this, 0)};
  private int depth;

  private Frames() {}

  public static Frames current() {
    if (!(Thread.currentThread() instanceof Holder dispatcher)) {
      return CURRENT.get();
    }
    Frames own = (Frames) dispatcher.causelineHeld();
    if (own == null) {
      own = new Frames();
      dispatcher.causelineHold(own);
    }
    return own;
  }

  /** What the thread is doing now. */
  public Frame top() {
    return frames[depth];
  }

  /** A blank frame that is not yet on the stack. */
  Frame next() {
    if (depth + 1 == frames.length) {
      Frame[] deeper = Arrays.copyOf(frames, depth + 2);
      deeper[depth + 1] = new Frame(this, depth + 1);
      frames = deeper;
    }
    return frames[depth + 1];
  }

  void setTop(Frame frame) {
    depth = frame.depth;
  }

  /** Takes this frame off the stack, with any above it. */
  void popThrough(Frame frame) {
    int top = depth;
    depth = frame.depth - 1;
    for (int left = top; left > frame.depth; left--) {
      frames[left].clear();
    }
    frame.clear();
  }
}
