package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.recorder.ExitBarrier;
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
public final class DeferredRecord {
  /**
   * A handler that has not stashed its message by then is taken to be handling it. No rule names or
   * counts such a step, or it would be tentative.
   */
  private static final Duration PATIENCE = Duration.ofMillis(50);

  private static final Duration LOOK_EVERY = Duration.ofMillis(1);

  private static final int NONE = 0;
  private static final int OPEN = 1;
  private static final int BEING_PAID = 2;
  private static final int TAKEN_OVER = 3;

  private static final ExitBarrier EXIT = new ExitBarrier();
  private static final Set<DeferredRecord> ALL =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private final Opening deferrer;
  private final AtomicInteger state = new AtomicInteger();
  private boolean listed;

  DeferredRecord(Opening deferrer) {
    this.deferrer = deferrer;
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
  public static void incurReply(EventKind earliest) {
    Node.recorder().countOwedReplies(earliest, 1);
    if (EXIT.hasBegun()) {
      cancelReply(earliest);
      EXIT.hold();
      Node.recorder().countOwedReplies(earliest, 1);
    }
  }

  public static void cancelReply(EventKind earliest) {
    Node.recorder().countOwedReplies(earliest, -1);
  }

  /** Records all that is still owed, or declares it lost. For the thread that ends the JVM. */
  public static void settleAll() {
    EXIT.begin();
    List<DeferredRecord> all = List.copyOf(ALL);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while ((Node.recorder().owesReplies()
            || all.stream().anyMatch(deferred -> deferred.state.get() != NONE))
        && deadline - System.nanoTime() > 0) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
    if (Node.recorder().owesReplies()) {
      Node.recorder()
          .loss(LossCause.Kind.UNCLEAN_EXIT, "it exited while a callback had a reply in hand");
    }
    for (DeferredRecord deferred : all) {
      int found = deferred.state.compareAndExchange(OPEN, TAKEN_OVER);
      if (found == OPEN) {
        deferred.deferrer.writeAtExit();
      } else if (found == BEING_PAID) {
        Node.recorder().loss(LossCause.Kind.UNCLEAN_EXIT, "it exited while a thread was recording");
      }
    }
  }
}
