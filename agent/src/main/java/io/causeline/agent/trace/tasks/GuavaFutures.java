package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.code.TaskOrigins;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.OwnFutures;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.base.ThreadNames;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Guava's futures, which gRPC's stubs return. A listener is a continuation, and get is a wait. */
public final class GuavaFutures {

  /** A loader such as {@code future::get} is the application's, and has only a hidden frame. */
  private static final StackWalker CALLERS =
      Privileged.get(() -> StackWalker.getInstance(StackWalker.Option.SHOW_HIDDEN_FRAMES));

  /** What lies on the stack between a hook and the code that uses a future. */
  private static final List<String> PLUMBING =
      List.of("io.causeline.agent.", "java.lang.invoke.", TaskOrigins.GUAVA);

  /** The note of a future that was told to take another's result. */
  private record Delegation(Noted future, @Nullable Completion told, Noted source) {}

  /** What is known of the futures that one such as {@code allAsList} waits for. */
  private static final class Count {
    final long maker = Frames.current().top().turn();

    /** The pasts of those who have counted a part. */
    final AtomicReference<@Nullable Completion> counters = new AtomicReference<>();

    volatile boolean hasEarlyParts;
  }

  /** Who has added a listener, and to what. It has no set-up if it is part of its cache's work. */
  private record Listening(Noted future, @Nullable SetUp setUp) {}

  /** The listener that a thread is adding, or is about to run. */
  private static final ThreadLocal<@Nullable Listening> IN_HAND = new ThreadLocal<>();

  private GuavaFutures() {}

  /** Sets a listener up, which Guava then keeps in an entry of a list, or runs at once. */
  public static void beginAdding(Noted future) {
    IN_HAND.set(new Listening(future, isCacheInUnsettledStep() ? null : SetUp.callback()));
  }

  public static void endAdding() {
    IN_HAND.set(null);
  }

  public static void keep(Holder entry) {
    entry.causelineHold(IN_HAND.get());
  }

  public static void take(Holder entry) {
    IN_HAND.set((Listening) entry.causelineHeld());
  }

  /** Enters the continuation of the listener in hand. */
  public static @Nullable Frame beginListener() {
    Listening listener = IN_HAND.get();
    IN_HAND.set(null);
    if (listener == null) {
      return Continuation.begin(SetUp.unknown());
    }
    return listener.setUp == null
        ? null
        : Continuation.begin(listener.setUp, completionOf(listener.future), null, null);
  }

  /** Notes that the running code is about to give an incomplete future its result. */
  public static void complete(Noted noted, boolean cancels) {
    Frames.current().top().continuation.beforeCompleting(noted);
    if (isCacheInUnsettledStep()) {
      String thread = ThreadNames.current();
      noted.causelineSwap(null, Frames.current().pastlessCompletion(thread));
    } else if (!(noted.causelineOutcome() instanceof Delegation)) {
      Frame frame = Frames.current().top();
      if (!OwnFutures.wouldSettle(frame, noted) || !OwnFutures.completeLater(frame, noted)) {
        Tasks.completeFirst(noted);
      }
    } else if (cancels) {
      // Guava cancels the sources too, by no method of theirs.
      Completion own = Completion.send(Frames.current().top(), null);
      while (noted.causelineOutcome() instanceof Delegation next
          && noted.causelineSwap(next, own)) {
        noted = next.source;
      }
      noted.causelineSwap(null, own);
    }
  }

  /** The same where it is to take the result of another future. */
  public static void delegate(Future<?> future, Future<?> source) {
    Noted noted = (Noted) future;
    if (noted.causelineOutcome() != null) {
      return;
    }
    Frame frame = Frames.current().top();
    frame.continuation.beforeCompleting(future);
    Completion told = Completion.send(frame, null);
    if (source instanceof Noted known) {
      noted.causelineSwap(null, new Delegation(noted, told, known));
    } else {
      noted.causelineSwap(
          null, Outcomes.isDone(source) ? told : Completion.both(told, Completion.UNKNOWN));
    }
  }

  /** Notes that these listeners wait for a future, which Guava reads only if it is incomplete. */
  public static void adapt(Noted listeners, Future<?> source) {
    if (source instanceof Noted known) {
      listeners.causelineSwap(null, new Delegation(listeners, null, known));
    } else if (Outcomes.isDone(source)) {
      listeners.causelineSwap(null, Completion.UNKNOWN);
    }
  }

  /** Notes that the running code has read a future's result. */
  public static void read(Noted future) {
    if (OwnFutures.isPutOffHere(future.causelineOutcome())) {
      return;
    }
    var unused = completionOf(future);
    if (!isCacheInUnsettledStep()) {
      Waits.read(future);
    }
  }

  /** Notes that the running code has found a future done. */
  public static void look(Noted future) {
    if (Looks.counts(future)) {
      follow(future);
    }
  }

  /** The same, if the look is known to count. */
  static void follow(Noted future) {
    var unused = completionOf(future);
    Looks.follow(future);
  }

  /**
   * Whether Guava's cache uses a future of its own, for a handler that may yet stash its message. A
   * cache is shared memory, so a load is no more a send than a hit is.
   */
  private static boolean isCacheInUnsettledStep() {
    return Frames.current().top().activation.isUnsettled()
        && CALLERS.walk(
            calls ->
                calls
                    .map(StackWalker.StackFrame::getClassName)
                    .dropWhile(name -> Framework.startsWithAny(name, PLUMBING))
                    .limit(1)
                    .anyMatch(name -> name.startsWith("com.google.common.cache.LocalCache")));
  }

  /** That of a complete future. It takes the place of a delegation, so the sources are let go. */
  private static @Nullable Completion completionOf(Noted future) {
    if (OwnFutures.lastingNote(future) instanceof Completion known) {
      return Outcomes.meaningOf(future, known);
    }
    // The JDK's futures may have no note if their result has no past.
    if (!(future instanceof FutureTask || future instanceof CompletableFuture)) {
      future.causelineSwap(null, Completion.UNKNOWN);
    }
    ArrayDeque<Delegation> chain = new ArrayDeque<>();
    Noted last = future;
    while (last.causelineOutcome() instanceof Delegation delegation) {
      chain.push(delegation);
      last = delegation.source;
    }
    Completion sends = Outcomes.of(last);
    for (Delegation delegation : chain) {
      sends = Folds.shorten(Completion.both(delegation.told, sends), null);
      delegation.future.causelineSwap(delegation, sends);
    }
    return sends;
  }

  /** Notes a new count of the futures that one such as {@code allAsList} waits for. */
  public static void beginCount(Holder count) {
    count.causelineHold(new Count());
  }

  /** Notes that the running code is about to count one of them as complete. */
  public static void countPart(Holder holder) {
    Count count = countOf(holder);
    Frame frame = Frames.current().top();
    Completion own = frame.pastSoFar();
    if (frame.turn() == count.maker) {
      count.hasEarlyParts = true;
    }
    count.counters.updateAndGet(earlier -> Completion.both(own, earlier));
  }

  /** Notes that it has counted the last, and goes on for them all. */
  public static void endCount(Holder count) {
    goOnFor(countOf(count).counters.getAndSet(null));
  }

  /**
   * Adds the parts that were complete from the start, which Guava counts with no listener.
   *
   * @param readsParts whether Guava calls {@code get} on each that is not cancelled
   */
  public static void takeEarlyParts(Holder count, Iterable<?> parts, boolean readsParts) {
    if (!countOf(count).hasEarlyParts) {
      return;
    }
    for (Object part : parts) {
      if (part instanceof Noted known) {
        goOnFor(completionOf(known));
      } else if (!readsParts && !isBornComplete(part)) {
        goOnFor(Completion.UNKNOWN);
      }
    }
  }

  private static boolean isBornComplete(Object future) {
    return future.getClass().getName().startsWith(TaskOrigins.GUAVA + "ImmediateFuture");
  }

  private static void goOnFor(@Nullable Completion sends) {
    Frame frame = Frames.current().top();
    for (Completion send = sends; send != null; send = send.also) {
      if (send.hasPast() && frame.isRecorded() && !frame.continuation.follows(send)) {
        Waits.receive(frame, BuiltIn.COMPLETION, send.record, send.tick, "", true);
      }
    }
  }

  private static Count countOf(Holder holder) {
    return (Count) Objects.requireNonNull(holder.causelineHeld());
  }
}
