package io.causeline.agent.trace;

import io.causeline.recorder.Standstill;
import io.causeline.wire.EventKind;
import io.causeline.wire.LossCause;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A start or a step that is under way and not yet recorded. Its own thread records it, or the
 * exiting thread if the JVM exits first.
 */
public final class Debt {
  /** A handler that has not stashed its message by then is taken to be handling it. */
  private static final Duration PATIENCE = Duration.ofMillis(50);

  private static final Duration LOOK_EVERY = Duration.ofMillis(1);

  private static final int NONE = 0;
  private static final int OPEN = 1;
  private static final int BEING_PAID = 2;
  private static final int TAKEN_OVER = 3;

  private static final Standstill EXIT = new Standstill();
  private static final Set<Debt> ALL =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private final Opening debtor;
  private final AtomicInteger state = new AtomicInteger();
  private boolean listed;

  Debt(Opening debtor) {
    this.debtor = debtor;
  }

  /** Call it before the handler runs. None runs once the JVM is exiting. */
  void incur() {
    if (!listed) {
      listed = true;
      ALL.add(this);
    }
    state.set(OPEN);
    if (EXIT.hasBegun()) {
      state.compareAndSet(OPEN, NONE);
      EXIT.hold();
    }
  }

  /** Call it before the record is written, and {@link #cancel} after. */
  void beginPaying() {
    if (state.getPlain() != NONE && state.compareAndExchange(OPEN, BEING_PAID) == TAKEN_OVER) {
      EXIT.hold();
    }
  }

  void cancel() {
    if (state.getPlain() != NONE) {
      state.setRelease(NONE);
    }
  }

  /** Call it before a callback runs with a reply that a rule names and no record has. */
  static void incurReply(EventKind earliest) {
    Node.recorder().countOwedReplies(earliest, 1);
    if (EXIT.hasBegun()) {
      cancelReply(earliest);
      EXIT.hold();
      Node.recorder().countOwedReplies(earliest, 1);
    }
  }

  static void cancelReply(EventKind earliest) {
    Node.recorder().countOwedReplies(earliest, -1);
  }

  /** Records all that is still owed, or declares it lost. For the thread that ends the JVM. */
  public static void settleAll() {
    EXIT.begin();
    List<Debt> all = List.copyOf(ALL);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while ((Node.recorder().owesReplies()
            || all.stream().anyMatch(debt -> debt.state.get() != NONE))
        && deadline - System.nanoTime() > 0) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
    if (Node.recorder().owesReplies()) {
      Node.recorder()
          .loss(LossCause.Kind.UNCLEAN_EXIT, "it exited while a callback had a reply in hand");
    }
    for (Debt debt : all) {
      int found = debt.state.compareAndExchange(OPEN, TAKEN_OVER);
      if (found == OPEN) {
        debt.debtor.writeAtExit();
      } else if (found == BEING_PAID) {
        Node.recorder().loss(LossCause.Kind.UNCLEAN_EXIT, "it exited while a thread was recording");
      }
    }
  }
}
