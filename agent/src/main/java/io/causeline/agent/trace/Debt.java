package io.causeline.agent.trace;

import io.causeline.recorder.Standstill;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A start or a step that is under way and not yet recorded. Its own thread records it. If a rule
 * names it and that takes long, the ticks' thread does, so that it has nearly its true time. If the
 * JVM exits first, the exiting thread does.
 */
public final class Debt {
  /** A handler that has not stashed its message by then is taken to be handling it. */
  private static final Duration PATIENCE = Duration.ofMillis(50);

  private static final Duration LOOK_EVERY = Duration.ofMillis(1);

  private static final int NONE = 0;
  private static final int OPEN = 1;
  private static final int BEING_PAID = 2;
  private static final int TAKEN_OVER = 3;

  /** Open, but only its own thread or the exit may pay it. */
  private static final int KEPT = 4;

  /** The ticks' thread is looking at it, and may pay it. */
  private static final int LENT = 5;

  private static final int PAID = 6;

  /** More than one, or any pause of the JVM would make a quick step look slow. */
  private static final int LOOKS_IF_WAITING = 2;

  /** A thread that is loading classes, or has lost its core, may still stash its message. */
  private static final int LOOKS_IF_RUNNING = 32;

  private static final Standstill EXIT = new Standstill();
  private static final Set<Debt> ALL =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private final Opening debtor;
  private final AtomicInteger state = new AtomicInteger();
  private boolean listed;

  /** A frame belongs to the thread that made it. */
  private final WeakReference<Thread> thread = new WeakReference<>(Thread.currentThread());

  /** Tells this debt from the activation's earlier ones. */
  private int serial;

  // These two are the ticks' thread's.
  private int serialSeen;
  private int looks;

  Debt(Opening debtor) {
    this.debtor = debtor;
  }

  /** Call it before the handler runs. None runs once the JVM is exiting. */
  void incur() {
    if (!listed) {
      listed = true;
      ALL.add(this);
    }
    serial++;
    state.set(OPEN);
    if (EXIT.hasBegun()) {
      state.compareAndSet(OPEN, NONE);
      EXIT.hold();
    }
  }

  /** Keeps the ticks' thread away from now on, and says whether it has written the record. */
  @SuppressWarnings("ThreadPriorityCheck") // A thread that parked here would look stuck.
  boolean recall() {
    while (true) {
      int found = state.get();
      if (found == PAID) {
        state.setRelease(NONE);
        return true;
      } else if (found == LENT) {
        Thread.yield();
      } else if (found != OPEN || state.compareAndSet(OPEN, KEPT)) {
        return false;
      }
    }
  }

  /** Call it after {@link #recall} and before the record is written, and {@link #cancel} after. */
  void beginPaying() {
    if (state.getPlain() != NONE && state.compareAndExchange(KEPT, BEING_PAID) == TAKEN_OVER) {
      EXIT.hold();
    }
  }

  /** Records what has been owed for a few of these calls. For the ticks' thread. */
  static void payOverdue() {
    for (Debt debt : List.copyOf(ALL)) {
      if (debt.state.get() == OPEN && debt.isOverdue() && debt.state.compareAndSet(OPEN, LENT)) {
        int after = OPEN;
        try {
          after =
              debt.serial == debt.serialSeen && debt.debtor.writeIfNamed(debt::isStuck)
                  ? PAID
                  : OPEN;
        } catch (Throwable failure) {
          after = KEPT;
          Node.hookFailed(failure);
        } finally {
          debt.state.set(after);
        }
      }
    }
  }

  private boolean isOverdue() {
    int current = serial;
    looks = current == serialSeen ? looks + 1 : 0;
    serialSeen = current;
    return looks >= LOOKS_IF_WAITING;
  }

  private boolean isStuck() {
    Thread owner = thread.get();
    if (owner == null || looks >= LOOKS_IF_RUNNING) {
      return true;
    }
    Thread.State doing = owner.getState();
    return doing == Thread.State.WAITING
        || doing == Thread.State.TIMED_WAITING
        || (Integer.bitCount(looks) == 1 && waitsForSocket(owner.getStackTrace()));
  }

  /** The JVM calls such a thread runnable. */
  private static boolean waitsForSocket(StackTraceElement[] stack) {
    return stack.length > 0
        && stack[0].isNativeMethod()
        && stack[0].getClassName().startsWith("sun.nio.ch.");
  }

  void cancel() {
    if (state.getPlain() != NONE) {
      state.setRelease(NONE);
    }
  }

  /** Records all that is still owed, or declares it lost. For the thread that ends the JVM. */
  public static void settleAll() {
    EXIT.begin();
    List<Debt> all = List.copyOf(ALL);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (all.stream().anyMatch(debt -> debt.state.get() != NONE && debt.state.get() != PAID)
        && deadline - System.nanoTime() > 0) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
    for (Debt debt : all) {
      int found = debt.state.getAndUpdate(old -> old == OPEN || old == KEPT ? TAKEN_OVER : old);
      if (found == OPEN || found == KEPT) {
        debt.debtor.writeAtExit();
      } else if (found == BEING_PAID || found == LENT) {
        Node.recorder().loss("it exited while a thread was recording");
      }
    }
  }
}
