package io.causeline.recorder;

import io.causeline.recorder.base.Sites;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.ring.Payload;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one thread is doing. Belongs to that thread, and serves any number of recorders. */
public final class Context {
  /**
   * The line of the next send or write, as {@link Sites} numbers it. The recorder takes only a
   * positive number.
   */
  public int site;

  private Activity[] stack = {new Activity(), new Activity()};
  private int depth;
  private long stampId;
  private long stampBits;

  /** Holds a record's fields on their way to the ring. */
  private final Payload payload = new Payload();

  /** Saves what the thread is doing and leaves it doing nothing. Calls nest. */
  public void push() {
    if (depth + 1 == stack.length) {
      deepen();
    }
    depth++;
  }

  @DontInline
  private void deepen() {
    Activity[] deeper = Arrays.copyOf(stack, depth + 2);
    deeper[depth + 1] = new Activity();
    stack = deeper;
  }

  /** Replaces what is reused with young objects, into which a reference is stored faster. */
  public void renew() {
    stack = Arrays.copyOf(stack, depth + 1);
  }

  /** Goes back to what the matching {@link #push} saved. */
  public void pop() {
    stack[depth].actor = null;
    depth = Math.max(0, depth - 1);
  }

  /**
   * The actor that is running, or that owns the running continuation; null on a root thread. For a
   * continuation that no actor set up, it stands for the thread.
   */
  public @Nullable ActorState actor() {
    return current().actor;
  }

  /** Whether the thread is running a continuation. */
  public boolean onStrand() {
    return current().actor != null && current().onStrand;
  }

  /** Whether what is set up from here on is known to belong to no thread's request. */
  public boolean followsNoRead() {
    ActorState actor = current().actor;
    return actor != null && (actor.type != AppliedPlan.THREAD || ThreadState.followsNoRead(actor));
  }

  /** Whether the thread runs a method that a rule names, to read a field. */
  public boolean isReadingFields() {
    return payload.inUse;
  }

  /** Whether this is the latest record of what the thread is doing. */
  public boolean isAt(long record) {
    return current().latest == record;
  }

  /** The first long of the stamp that the last send or mark left. */
  public long stampId() {
    return stampId;
  }

  /** The second long of that stamp. */
  public long stampBits() {
    return stampBits;
  }

  public Activity current() {
    return stack[depth];
  }

  int takeSite() {
    int taken = Math.max(Sites.NONE, site);
    site -= taken;
    return taken;
  }

  void leaveStamp(long id, long bits) {
    stampId = id;
    stampBits = bits;
  }

  Payload payload() {
    return payload.inUse ? new Payload() : payload;
  }
}
