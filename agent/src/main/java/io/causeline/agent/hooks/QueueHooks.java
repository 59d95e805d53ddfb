package io.causeline.agent.hooks;

import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.fetched.QueuedValues;
import io.causeline.agent.trace.tasks.Discards;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import java.util.Collection;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Each way to take something out of the JDK's queues that a pool can have; see {@link Discards}.
 * {@link QueuedValues} also needs what is put in.
 */
public final class QueueHooks {
  private static final String POOL = "java.util.concurrent.ThreadPoolExecutor";
  private static final String ARRAY = "java.util.concurrent.ArrayBlockingQueue";
  private static final String LINKED = "java.util.concurrent.LinkedBlockingQueue";
  private static final String PRIORITY = "java.util.concurrent.PriorityBlockingQueue";
  private static final String TRANSFER = "java.util.concurrent.LinkedTransferQueue";
  private static final String DELAY = "java.util.concurrent.DelayQueue";
  private static final String DEQUE = "java.util.concurrent.LinkedBlockingDeque";

  private QueueHooks() {}

  @Hook(in = POOL, method = Hook.CONSTRUCTOR, arity = 7)
  public static final class NewPool {
    @OnMethodExit
    public static void exit(
        @This Object pool, @Argument(4) BlockingQueue<?> queue, @Argument(5) Object threads) {
      Discards.register(pool, queue);
      OneThread.register(pool, queue, threads);
    }
  }

  @Hook(
      in = "dispatch.Dispatcher$LazyExecutorServiceDelegate",
      method = "*",
      at = "createExecutorService")
  public static final class NewPoolOfDispatcher {
    @OnMethodExit
    public static void exit(@Argument(0) Object factory, @Return Object pool) {
      OneThread.succeed(factory, pool);
    }
  }

  @Hook(in = POOL, method = "remove")
  public static final class TakenByPool {
    @OnMethodEnter
    public static void enter() {
      Discards.account(true);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      Discards.account(false);
    }
  }

  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DELAY},
      method = {"poll", "take"})
  public static class TakeHead {
    @OnMethodExit
    public static void exit(@This Object queue, @Return @Nullable Object element) {
      Discards.removed(queue, element);
      QueuedValues.taken(queue, element);
    }
  }

  /** A deque's other methods call these. */
  @Hook(
      in = DEQUE,
      method = {"pollFirst", "pollLast", "takeFirst", "takeLast"})
  public static final class TakeEitherEnd extends TakeHead {}

  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DELAY},
      method = {
        "put",
        "offer",
        "TransferQueue#add",
        "TransferQueue#transfer",
        "TransferQueue#tryTransfer"
      })
  public static class Put {
    @OnMethodEnter
    public static void enter(@This Object queue, @Argument(0) @Nullable Object element) {
      QueuedValues.put(queue, element);
    }
  }

  @Hook(
      in = DEQUE,
      method = {"putFirst", "putLast", "offerFirst", "offerLast"})
  public static final class PutAtEitherEnd extends Put {}

  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DELAY},
      method = "remove",
      arity = 1)
  public static class RemoveOne {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(@This Object queue, @Argument(0) @Nullable Object wanted) {
      return wanted instanceof Runnable ? Discards.seek(queue, wanted) : null;
    }

    @OnMethodExit
    public static void exit(
        @This Object queue, @Enter @Nullable Object sought, @Return boolean removed) {
      if (removed) {
        Discards.removedSought(queue, sought);
      }
    }
  }

  /** A deque's {@code remove} calls the first of these, where a subclass would see a stand-in. */
  @Hook(
      in = DEQUE,
      method = {"removeFirstOccurrence", "removeLastOccurrence"})
  public static final class RemoveOccurrence extends RemoveOne {}

  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DELAY, DEQUE},
      method = {"Queue#peek", "Deque#peekFirst", "Deque#peekLast"})
  public static final class Peek {
    @OnMethodExit
    public static void exit(@This Object queue, @Return @Nullable Object element) {
      QueuedValues.taken(queue, element);
    }
  }

  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DELAY, DEQUE},
      method = "toArray")
  public static final class Copy {
    @OnMethodExit
    public static void exit(@This Object queue, @Return Object @Nullable [] elements) {
      QueuedValues.takenAll(queue, elements);
    }
  }

  /** A delay queue's uses its iterator. */
  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DEQUE},
      method = "forEach")
  public static final class VisitAll {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Consumer<Object> enter(
        @This Object queue, @Argument(0) @Nullable Consumer<Object> visitor) {
      return QueuedValues.visit(queue, visitor);
    }
  }

  /** The other queues' streams use their iterators. */
  @Hook(
      in = {
        ARRAY + "$Itr",
        LINKED + "$Itr",
        PRIORITY + "$Itr",
        TRANSFER + "$Itr",
        DEQUE + "$AbstractItr",
        LINKED + "$LBQSpliterator",
        PRIORITY + "$PBQSpliterator",
        TRANSFER + "$LTQSpliterator",
        DEQUE + "$LBDSpliterator"
      },
      method = {"forEachRemaining", "Spliterator#tryAdvance"})
  public static final class VisitRest {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Consumer<Object> enter(
        @FieldValue("this$0") Object queue, @Argument(0) @Nullable Consumer<Object> visitor) {
      return QueuedValues.visit(queue, visitor);
    }
  }

  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DEQUE},
      method = "removeIf")
  public static final class TestAll {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Predicate<Object> enter(
        @This Object queue, @Argument(0) @Nullable Predicate<Object> test) {
      return QueuedValues.test(queue, test);
    }
  }

  /** A transfer queue drains by {@code poll}. A bad target is left for the queue to refuse. */
  @Hook(
      in = {ARRAY, LINKED, PRIORITY, DELAY, DEQUE},
      method = "drainTo",
      arity = 2)
  public static final class Drain {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Collection<Object> enter(
        @This Object queue, @Argument(0) @Nullable Collection<Object> target) {
      return target == null || target == queue ? null : Discards.drain(queue, target);
    }
  }

  @Hook(
      in = {ARRAY, LINKED, PRIORITY, TRANSFER, DELAY, DEQUE},
      method = {
        "clear",
        "BlockingQueue#bulkRemove",
        "TransferQueue#bulkRemove",
        "Deque#bulkRemove"
      })
  public static final class RemoveSeveral {
    @OnMethodEnter
    public static Object @Nullable [] enter(@This Collection<?> queue) {
      return Discards.beginSeveral(queue);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@This Collection<?> queue, @Enter Object @Nullable [] before) {
      if (before != null) {
        Discards.endSeveral(queue, before);
      }
    }
  }

  @Hook(
      in = {
        ARRAY + "$Itr",
        LINKED + "$Itr",
        PRIORITY + "$Itr",
        TRANSFER + "$Itr",
        DELAY + "$Itr",
        DEQUE + "$AbstractItr"
      },
      method = "next")
  public static final class Iterate {
    @OnMethodExit
    public static void exit(@FieldValue("this$0") Object queue, @Return @Nullable Object element) {
      Discards.iterated(element);
      QueuedValues.taken(queue, element);
    }
  }

  @Hook(
      in = {
        ARRAY + "$Itr",
        LINKED + "$Itr",
        PRIORITY + "$Itr",
        TRANSFER + "$Itr",
        DELAY + "$Itr",
        DEQUE + "$AbstractItr"
      },
      method = "remove")
  public static final class RemoveIterated {
    @OnMethodExit
    public static void exit(@FieldValue("this$0") Object queue) {
      Discards.removedByIterator(queue);
    }
  }
}
