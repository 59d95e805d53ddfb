package io.causeline.agent.trace;

import io.causeline.recorder.Context;

/**
 * A thread's stack of frames. Hooks nest, as when a reply runs a callback inside the replier's
 * step. Frames are reused, so the stack allocates only when it grows.
 */
public final class Frames {
  private static final ThreadLocal<Frames> CURRENT = ThreadLocal.withInitial(Frames::new);

  final Context context = new Context();
  private Frame top = new Frame(this, null);

  private Frames() {}

  public static Frames current() {
    return CURRENT.get();
  }

  /** What the thread is doing now. */
  public Frame top() {
    return top;
  }

  /** A blank frame that is not yet on the stack. */
  Frame next() {
    return top.above();
  }

  void setTop(Frame frame) {
    top = frame;
  }
}
