package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A wait for an executor's end comes after all that its tasks have done. */
public final class Pools {
  private static final IdentityTable<Work> WORK = new IdentityTable<>();

  private Pools() {}

  /** The last stamp of each task and callback that has ended on one pool's threads. */
  public static final class Work {
    private static final int STAMPS_MAX = 4096;

    /** Few pools are ever waited for, so one that has done more than this costs nothing further. */
    private static final int FOLDS_MAX = 15;

    private int folds;
    private long[] stamps = new long[0];
    private int length;
    private volatile boolean full;

    /** Notes that a frame is ending. */
    void add(Frame frame) {
      for (Completion c = full ? null : frame.pastSoFar(); c != null; c = c.also) {
        if (c.hasPast()) {
          add(c.record, c.tick);
        }
      }
    }

    private synchronized void add(long record, long tick) {
      if (full || (length > 0 && stamps[length - 2] == record)) {
        return;
      }
      if (length == 2 * (STAMPS_MAX - 1) && folds < FOLDS_MAX) {
        folds++;
        fold();
      }
      if (length == stamps.length) {
        stamps = Arrays.copyOf(stamps, Math.max(16, 2 * length));
      }
      full = length == 2 * (STAMPS_MAX - 1);
      stamps[length++] = full ? Stamp.UNKNOWN : record;
      stamps[length++] = tick;
    }

    /** A few sends that come after it all. They take its place, for whoever waits next. */
    private synchronized @Nullable Completion fold() {
      Completion all = null;
      for (int at = 0; at < length; at += 2) {
        all = new Completion(stamps[at], stamps[at + 1], 0, null, "", all);
      }
      Completion few = Folds.shorten(all, null);
      if (few != all) {
        length = 0;
        full = false;
        add(Objects.requireNonNull(few).record, few.tick);
      }
      return few;
    }
  }

  /** Notes that the thread runs this pool's tasks from now on. Returns what it did before. */
  public static @Nullable Work serve(Object pool) {
    Frames stack = Frames.current();
    Work before = stack.pool;
    // Nobody waits for a dispatcher's pool.
    stack.pool = Framework.owns(pool.getClass()) ? null : workOf(pool);
    return before;
  }

  /** Undoes {@link #serve}. */
  public static void serveAgain(@Nullable Work before) {
    Frames.current().pool = before;
  }

  /** Notes the end of a task whose frame will outlast its pool's account of it. */
  public static void endTask() {
    Frames stack = Frames.current();
    if (stack.pool != null) {
      stack.pool.add(stack.top());
    }
  }

  /** Notes that the running code has found all of a pool's tasks ended. */
  public static void awaited(Object pool) {
    Frame frame = Frames.current().top();
    Work work = frame.isRecorded() ? WORK.get(pool) : null;
    for (Completion send = work == null ? null : work.fold(); send != null; send = send.also) {
      if (Waits.isNews(frame, send.record, send.tick, false)) {
        Waits.receive(frame, BuiltIn.COMPLETION, send.record, send.tick, "", false);
      }
    }
  }

  private static Work workOf(Object pool) {
    Work known = WORK.get(pool);
    return known != null
        ? known
        : Objects.requireNonNull(WORK.update(pool, old -> old == null ? new Work() : old));
  }
}
