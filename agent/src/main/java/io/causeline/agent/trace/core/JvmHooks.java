package io.causeline.agent.trace.core;

import io.causeline.agent.trace.IdentityTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The JVM's shutdown hooks. Each comes after whoever added it, and after what ended the JVM: a call
 * of {@code exit}, or the ends of all threads that are no daemons.
 */
public final class JvmHooks {
  private static final int ENDS_KEPT = 64;

  /** What each hook that has not begun comes after. */
  private static final IdentityTable<List<ObservableChange>> HOOKS = new IdentityTable<>();

  /** The latest ends of threads. An unknown past stands for those that were dropped. */
  private static final Deque<ObservableChange> ENDS = new ArrayDeque<>();

  private static volatile boolean outOfThreads;
  private static volatile boolean started;

  private JvmHooks() {}

  /** Notes that the running code adds a hook. */
  public static void add(Thread hook) {
    List<ObservableChange> added = List.of(ObservableChange.now());
    HOOKS.update(hook, earlier -> added);
  }

  /** Notes that the JVM ends because only daemons are left. */
  public static void noteOutOfThreads() {
    outOfThreads = true;
  }

  /** Takes the last sends of a thread that is no daemon. */
  public static void noteEnd(Completion sends) {
    synchronized (ENDS) {
      for (Completion send = sends; send != null; send = send.also) {
        ENDS.add(ObservableChange.at(send.record, send.tick));
        if (ENDS.size() > ENDS_KEPT) {
          ENDS.remove();
          ENDS.remove();
          ENDS.addFirst(ObservableChange.UNKNOWN);
        }
      }
    }
  }

  /** Notes that the running code starts this thread, which may be a hook. */
  static void start(Thread thread) {
    List<ObservableChange> added = HOOKS.get(thread);
    if (added == null) {
      return;
    }
    Frame frame = Frames.current().top();
    if (frame.activation() != null) {
      // A handler that exits never ends, and can no longer stash its message.
      frame.open();
    }
    List<ObservableChange> past = new ArrayList<>(added);
    past.add(ObservableChange.now());
    if (outOfThreads) {
      synchronized (ENDS) {
        past.addAll(ENDS);
      }
    }
    HOOKS.update(thread, earlier -> past);
    started = true;
  }

  /** Gives the running thread its past, if it is a hook. */
  static void begin() {
    List<ObservableChange> past = started ? HOOKS.get(Thread.currentThread()) : null;
    if (past != null) {
      ObservableChange.follow(past);
    }
  }
}
