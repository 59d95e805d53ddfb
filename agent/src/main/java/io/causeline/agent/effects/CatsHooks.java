package io.causeline.agent.effects;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.MethodName;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.Signs;
import io.causeline.recorder.fields.StoredField;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** cats-effect 3. */
public final class CatsHooks {
  private static final String FIBER = "cats.effect.IOFiber";
  private static final String POOL = "cats.effect.unsafe.WorkStealingThreadPool";
  private static final String SET = "cats.effect.kernel.Deferred$State$Set";
  private static final String ANY_DEFERRED = "cats.effect.kernel.Deferred$AsyncDeferred";
  private static final String MEMOIZED = "cats.effect.kernel.GenConcurrent$Memoize$Finished";
  private static final String STD = "cats.effect.std.";
  private static final String NEW_DISPATCHER = STD + "Dispatcher$RegState";
  private static final String LATCH = STD + "CountDownLatch$ConcurrentCountDownLatch";
  private static final String LISTING = "ConcurrentHashMap.values";
  private static final String SUPERVISED = STD + "Supervisor$$anon$4";

  /** How many uncancelable regions a fiber is in. */
  private static final String MASKS = "masks";

  private static final ClassFacts<StoredField> MASKS_FIELDS = Reflect.fieldNamed(MASKS);

  /** The getter of an {@code IO.Pure} would count as a read. */
  private static final ClassFacts<StoredField> VALUES = Reflect.fieldNamed("value");

  /** By the queue on which a thread waits in {@code unsafeRunSync}. */
  private static final IdentityTable<Completion> AWAITED = new IdentityTable<>();

  /** The field in which a dispatcher has captured whether it is parallel. */
  private static final ClassFacts<Optional<StoredField>> MODES =
      ClassFacts.from(
          type ->
              Reflect.instanceFields(type).stream()
                  .filter(
                      field -> field.getName().startsWith("parallel$") && field.trySetAccessible())
                  .map(StoredField::new)
                  .findFirst());

  private CatsHooks() {}

  private record Dispatched(SetUp giver, boolean isInSequence) {}

  /** A result that a callback has offered to a fiber. Of several, only the first counts. */
  private record Offer(Object result, @Nullable Completion past, @Nullable Offer earlier) {}

  @Hook(in = FIBER, method = Hook.CONSTRUCTOR)
  public static final class MakeIoFiber {
    @OnMethodExit
    public static void exit(@This Holder fiber, @FieldValue(MASKS) int mustBeThere) {
      StoredField masks = MASKS_FIELDS.get(fiber.getClass());
      Fiber.make(fiber, new Deeds(() -> masks.wholeIn(fiber) == 0));
    }
  }

  /**
   * It is one of a pair, as in {@code both} or {@code timeout}, which is cancelled with its maker.
   */
  @Hook(in = FIBER, method = "setCallback")
  public static final class RaceIoFiber {
    @OnMethodEnter
    public static void enter(@This Holder child) {
      Objects.requireNonNull(Fiber.running()).deeds.adopt(Fiber.of(child).deeds);
    }
  }

  @Hook(in = FIBER, method = "run")
  public static final class RunIoFiber extends RunsFiber {
    @OnMethodEnter
    public static Fiber.Run enter(@This Holder fiber) {
      return Fiber.of(fiber).enter();
    }
  }

  @Hook(
      in = FIBER,
      method = {"scheduleFiber", "rescheduleFiber", "scheduleOnForeignEC"})
  public static final class ScheduleIoFiber {
    @OnMethodEnter
    public static void enter(@Argument(1) Holder scheduled) {
      Fiber fiber = Fiber.of(scheduled);
      if (!fiber.letGo()) {
        fiber.wake();
      }
    }
  }

  /** The fiber is its own flag, which says that it is suspended. */
  @Hook(in = FIBER, method = "runLoop", at = "getAndSet")
  public static final class SuspendIoFiber {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder fiber) {
      var unused = Fiber.of(fiber).letGo();
    }
  }

  @Hook(in = FIBER, method = "stateLoop$*", at = "ContState.compareAndSet")
  public static final class OfferResult {
    @OnMethodEnter
    public static void enter(@Argument(0) Noted state, @Argument(2) Object result) {
      Completion own = Results.ownPast();
      Object earlier;
      do {
        earlier = state.causelineOutcome();
      } while (!state.causelineSwap(earlier, new Offer(result, own, (Offer) earlier)));
    }
  }

  /** The callback has come before the fiber could be suspended. */
  @Hook(in = FIBER, method = "runLoop", at = "ContState.get")
  public static final class TakeResult {
    @OnMethodExit
    public static void exit(@Argument(0) Noted state, @Return @Nullable Object result) {
      Fiber.goOn();
      Offer first = null;
      for (Offer offer = (Offer) state.causelineOutcome(); offer != null; offer = offer.earlier) {
        if (offer.result == result && first == null) {
          first = offer;
        } else if (offer.result == result && first != null && first.past != offer.past) {
          Results.take(Completion.UNKNOWN);
          return;
        }
      }
      Results.take(first == null ? null : first.past);
    }
  }

  /** A fiber that goes to sleep may be made to fire a stranger's timer, which is due. */
  @Hook(in = POOL, method = "sleepInternal")
  public static final class SetTimer extends RunsForNobody {}

  @Hook(in = POOL, method = "execute")
  public static final class GiveToComputePool {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Runnable enter(@Argument(0) @Nullable Object task) {
      return Fiber.wrapPlain(task);
    }
  }

  @Hook(in = POOL, method = "sleep")
  public static final class GiveToTimer {
    @OnMethodEnter(replacesArgument = 1)
    public static @Nullable Runnable enter(@Argument(1) @Nullable Object task) {
      return Fiber.wrapPlain(task);
    }
  }

  /** A fiber that is running finds this flag later. */
  @Hook(in = FIBER, method = "*", at = "canceled=")
  public static final class CancelIoFiber {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder cancelled) {
      Fiber fiber = Fiber.of(cancelled);
      if (Fiber.running() != fiber) {
        fiber.cancelledBy = Results.ownPast();
        fiber.isInterrupted = true;
      }
    }
  }

  @Hook(in = FIBER, method = "prepareFiberForCancelation")
  public static class BeginCancelling {
    @OnMethodEnter
    public static void enter(@This Holder fiber) {
      Results.take(Fiber.of(fiber).cancelledBy);
    }
  }

  /** With or without finalizers, it then tells its canceller and whoever joins it. */
  @Hook(
      in = FIBER,
      method = {"prepareFiberForCancelation", "cancelationLoopSuccessK"},
      at = "Function1.apply|done")
  public static final class EndCancelled {
    @OnMethodEnter
    public static void enter(@This Holder fiber) {
      Fiber.of(fiber).endAsInterrupted();
    }
  }

  @Hook(in = FIBER, method = "execR", at = "done")
  public static final class CancelUnstarted extends BeginCancelling {}

  /** From then on, {@code join} returns this effect, which holds the outcome. */
  @Hook(in = FIBER, method = "done", at = "pure")
  public static final class EndIoFiber {
    @OnMethodExit
    public static void exit(@Return Holder outcome, @This Holder fiber) {
      Fiber.of(fiber).finish();
      outcome.causelineHold(Fiber.of(fiber).end);
    }
  }

  /** A join that has begun too late to be called back. */
  @Hook(
      in = FIBER,
      method = {"*", "!isDone", "!runLoop", "!loop$*"},
      at = "outcome")
  public static final class ReadOutcome {
    @OnMethodExit
    public static void exit(@Argument(0) Holder fiber, @Return @Nullable Object outcome) {
      if (outcome != null) {
        Results.take(Fiber.of(fiber).end);
      }
    }
  }

  /**
   * For a fiber that has ended, it returns the constant {@code IO.unit}. An equal effect takes its
   * place, so that whoever runs that comes after the fiber's deeds, and not whoever has asked for
   * it.
   */
  @Hook(in = FIBER, method = "cancel")
  public static final class CancelEnded {
    @OnMethodExit(replacesResult = true)
    public static @Nullable Object exit(@This Holder fiber, @Return Object effect)
        throws ReflectiveOperationException {
      if (!(effect instanceof Holder)) {
        return null;
      }
      Object value = VALUES.get(effect.getClass()).in(effect);
      Holder own = (Holder) effect.getClass().getConstructor(Object.class).newInstance(value);
      own.causelineHold(Fiber.of(fiber).deeds.saved());
      return own;
    }
  }

  /** If it was asked for earlier, that effect joins the fiber, and drops the outcome. */
  @Hook(
      in = FIBER,
      method = {"*", "!join"},
      at = "IOFiber.join")
  public static final class JoinCancelled {
    @OnMethodExit(replacesResult = true)
    public static @Nullable Object exit(@Argument(0) Holder fiber, @Return Object effect)
        throws ReflectiveOperationException {
      return CancelEnded.exit(fiber, effect);
    }
  }

  @Hook(
      in = "cats.effect.IODeferred",
      method = "$anonfun$complete*|complete$$anonfun*",
      at = "pure")
  public static final class CompleteDeferred {
    @OnMethodExit
    public static void exit(@Return Holder value) {
      Results.leaveIn(value);
    }
  }

  @Hook(
      in = "cats.effect.IODeferred",
      method = "$anonfun$complete*|complete$$anonfun*",
      at = "compareAndSet")
  public static final class LoseDeferred {
    @OnMethodExit
    public static void exit(@Argument(0) AtomicReference<?> cell, @Return boolean hasWon) {
      if (!hasWon && cell.get() instanceof Holder value) {
        Results.loseTo(value);
      }
    }
  }

  /** The same for any other effect's. Of its loops, only that of {@code complete} takes a value. */
  @Hook(in = ANY_DEFERRED, method = "loop$*", first = "Object", at = "AtomicReference.get")
  public static final class LoseAnyDeferred {
    @OnMethodExit
    public static void exit(@Return Object state) {
      if (state instanceof Holder value) {
        Results.loseTo(value);
      }
    }
  }

  /** Scala 3's match reads the winner's value, and drops it. */
  @Hook(in = ANY_DEFERRED, method = "loop$*", first = "Object")
  public static final class TryAnyDeferred {
    @OnMethodEnter
    public static void enter() {
      Fiber.noteLost(true);
    }

    @OnMethodExit(onThrow = true)
    public static void exit() {
      Fiber.noteLost(false);
    }
  }

  /** The states of a complete {@code Deferred} of any other effect, and of a {@code memoize}. */
  @Hook(
      in = {SET, MEMOIZED},
      method = Hook.CONSTRUCTOR)
  public static final class SetDeferred {
    @OnMethodExit
    public static void exit(@This Holder value) {
      Results.leaveIn(value);
    }
  }

  @Hook(
      in = {"cats.effect.IO$Pure", SET, MEMOIZED},
      method = {"Pure#value", "Set#a", "Finished#result"})
  public static final class ReadValue {
    @OnMethodEnter
    public static void enter(@This Holder value) {
      if (value.causelineHeld() != null && !Fiber.hasLost()) {
        Fiber.goOn();
        Results.takeFrom(value);
      }
    }
  }

  @Hook(in = "cats.effect.IOPlatform", method = "*", at = "offer")
  public static final class AnswerThread {
    @OnMethodEnter
    public static void enter(@Argument(0) Object queue) {
      Completion own = Results.ownPast();
      AWAITED.update(queue, none -> own);
    }
  }

  @Hook(in = "cats.effect.IOPlatform", method = "*", at = "poll")
  public static final class AwaitOnThread {
    @OnMethodExit
    public static void exit(@Argument(0) Object queue, @Return @Nullable Object result) {
      Completion past = AWAITED.get(queue);
      AWAITED.update(queue, taken -> null);
      Results.take(result == null ? null : past, Deeds.Waiter.BLOCKED);
    }
  }

  @Hook(
      in = STD + "Dispatcher$$anon$2",
      method = "*",
      at = "unsafeOffer",
      neededWith = NEW_DISPATCHER)
  public static final class GiveToDispatcher {
    @OnMethodEnter
    public static void enter(@Argument(1) Object task, @This Object dispatcher) {
      StoredField mode = MODES.get(dispatcher.getClass()).orElse(null);
      if (mode != null && task instanceof Holder registration) {
        boolean isParallel = Boolean.TRUE.equals(mode.in(dispatcher));
        registration.causelineHold(new Dispatched(SetUp.callback(), !isParallel));
      }
    }
  }

  /**
   * What lies behind {@code Queue} and {@code Dispatcher}. Others hold the callbacks of waiters.
   */
  @Hook(
      in = {STD + "Queue$UnsafeBounded", STD + "Queue$UnsafeUnbounded", STD + "UnsafeUnbounded"},
      method = {"take", "UnsafeBounded#drain"})
  public static final class TakeFromQueue {
    @OnMethodExit
    public static void exit(@Return @Nullable Object element) {
      if (element instanceof Holder holder && holder.causelineHeld() instanceof Dispatched task) {
        Fiber.workFor(task.giver, task.isInSequence);
      } else if (element != null && !isCallback(element)) {
        Fiber.takeUnseen();
      }
    }

    private static boolean isCallback(Object element) {
      return element.getClass().getName().startsWith(FIBER + "$$Lambda");
    }
  }

  /**
   * The bodies of the effects that take from the queues which are built on a {@code Ref}. Scala 3
   * names those of a {@code val} after the constructor.
   */
  @Hook(
      in = {
        STD + "Queue$AbstractQueue",
        STD + "Queue$Synchronous",
        STD + "Dequeue$BoundedDequeue",
        STD + "PQueue$PQueueImpl"
      },
      method =
          "$anonfun$take*|$anonfun$tryTake*|$anonfun$_take*|$anonfun$_tryTake*"
              + "|$init$$$anonfun*|_take$$anonfun*|_tryTake$$anonfun*")
  public static final class TakeFromRef {
    @OnMethodEnter
    public static void enter() {
      Fiber.takeUnseen();
    }
  }

  /** It counts in a {@code Ref}, so a waiter is woken by the last to come, or by nobody. */
  @Hook(in = LATCH, method = "$anonfun$await*|await$$anonfun*")
  public static final class AwaitCount {
    @OnMethodEnter
    public static void enter() {
      Results.take(Completion.UNKNOWN);
    }
  }

  /** The count is not yet down, so the past can grow until the waiter goes on. */
  @Hook(in = LATCH, method = "$anonfun$await*|await$$anonfun*", at = "Deferred.get")
  public static final class AwaitLastOfCount {
    @OnMethodEnter
    public static void enter() {
      Fiber waiter = Fiber.running();
      if (waiter != null) {
        waiter.awaitsCount = true;
      }
    }
  }

  /** The last to come begins the next round, and then wakes the others with its unknown past. */
  @Hook(in = STD + "CyclicBarrier$State$1", method = Hook.CONSTRUCTOR)
  public static final class PassBarrier {
    @OnMethodExit
    public static void exit(@Argument(1) long round) {
      if (round != 0) {
        Results.take(Completion.UNKNOWN);
      }
    }
  }

  /**
   * The end of a {@code Supervisor} or a {@code Dispatcher} waits for those that are still listed.
   */
  @Hook(in = SUPERVISED, method = "*", at = "ConcurrentHashMap.remove")
  public static final class LeaveSupervisor {
    @OnMethodEnter
    public static void enter(@Argument(0) Object fibers) {
      Group.of(fibers).leave();
      Group.of(fibers).whenCancelled().leaveDeeds();
    }
  }

  /** The end asks for one of these effects just before it runs that. */
  @Hook(
      in = SUPERVISED,
      method = {"joinAll", "cancelAll"})
  public static final class EndSupervisor {
    @OnMethodEnter
    public static void enter(@MethodName String method) {
      Fiber fiber = Fiber.running();
      if (fiber != null) {
        fiber.cancelsSupervised = method.equals("cancelAll");
      }
    }
  }

  @Hook(in = SUPERVISED, method = "*", at = LISTING, neededWith = "!" + Signs.CATS_FOR_SCALA_3)
  public static class ListSupervised {
    @OnMethodExit
    public static void exit(@Argument(0) Object fibers) {
      Fiber fiber = Fiber.running();
      Group group = Group.of(fibers);
      (fiber != null && fiber.cancelsSupervised ? group.whenCancelled() : group)
          .joinBeforeNextRecord();
    }
  }

  @Hook(in = STD + "Supervisor$", method = "*", at = LISTING, neededWith = Signs.CATS_FOR_SCALA_3)
  public static final class ListSupervisedOfScala3 extends ListSupervised {}

  /** Before 3.5.4, a dispatcher's worker takes a list of effects out of a variable. */
  @Hook(in = STD + "Dispatcher$", method = "*", at = "getAndSet", neededWith = "!" + NEW_DISPATCHER)
  public static final class TakeFromList {
    @OnMethodExit
    public static void exit(@Return @Nullable Object taken) {
      if (taken != null && taken.getClass().getName().endsWith("$colon$colon")) {
        Fiber.takeUnseen();
      }
    }
  }
}
