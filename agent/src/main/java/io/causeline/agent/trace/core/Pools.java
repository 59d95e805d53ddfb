package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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

    private final AtomicInteger folds = new AtomicInteger();
    private final AtomicReference<@Nullable Completion> sends = new AtomicReference<>();
    private volatile boolean full;

    /** Notes that a frame is ending. */
    public void add(Frame frame) {
      add(full ? null : frame.pastSoFar());
    }

    /** Notes the past of something that has ended. */
    public void add(@Nullable Completion past) {
      for (Completion c = past; c != null; c = c.also) {
        if (c.hasPast()) {
          add(c.record, c.tick);
        }
      }
    }

    /** Takes over what has ended in another. */
    public void addAll(Work other) {
      for (Completion send = other.fold(); send != null; send = send.also) {
        add(send.record, send.tick);
      }
    }

    /** Notes that the running code has waited for all that has ended. */
    public void awaited() {
      receiveAll(false);
    }

    /** The same for a wait that all this also causes. */
    public void joined() {
      receiveAll(true);
    }

    private void receiveAll(boolean causes) {
      Frame frame = Frames.current().top();
      for (Completion send = frame.isRecorded() ? fold() : null; send != null; send = send.also) {
        if (Waits.isNews(frame, send.record, send.tick, causes)) {
          Waits.receive(frame, BuiltIn.COMPLETION, send.record, send.tick, "", causes);
        }
      }
    }

    private void add(long record, long tick) {
      int count = full ? 0 : push(record, tick);
      if (count == 0 || count % STAMPS_MAX != 0) {
        return;
      } else if (folds.getAndIncrement() < FOLDS_MAX) {
        fold();
      } else {
        full = true;
        push(Stamp.UNKNOWN, tick);
      }
    }

    /** Returns how many stamps there are now, or 0 if this one adds nothing. */
    private int push(long record, long tick) {
      while (true) {
        Completion earlier = sends.get();
        if (earlier != null && earlier.record == record) {
          return 0;
        }
        Completion all = new Completion(record, tick, 0, null, "", earlier);
        if (sends.compareAndSet(earlier, all)) {
          return all.count;
        }
      }
    }

    /** A few sends that come after it all. They take its place, for whoever waits next. */
    public @Nullable Completion fold() {
      Completion all = sends.get();
      Completion few = Folds.shorten(all, null);
      if (few != all) {
        sends.updateAndGet(latest -> replace(latest, Objects.requireNonNull(all), few));
        full = false;
      }
      return few;
    }

    /** Keeps what has been added meanwhile. If another thread has folded first, all stays. */
    private static @Nullable Completion replace(
        @Nullable Completion latest, Completion folded, @Nullable Completion few) {
      Completion kept = few;
      for (Completion send = latest; send != folded; send = send.also) {
        if (send == null) {
          return latest;
        }
        kept = send.before(kept);
      }
      return kept;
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
    stack.noteEnd(stack.top());
  }

  /** Notes that the running code has found all of a pool's tasks ended. */
  public static void awaited(Object pool) {
    Work work = WORK.get(pool);
    if (work != null) {
      work.awaited();
    }
  }

  private static Work workOf(Object pool) {
    Work known = WORK.get(pool);
    return known != null
        ? known
        : Objects.requireNonNull(WORK.update(pool, old -> old == null ? new Work() : old));
  }
}
