package io.causeline.agent.effects;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.OneThread;
import io.causeline.agent.trace.tasks.GuestTask;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Reactor's operators that wait for several sources, or for one on another thread. Whichever source
 * is last goes on for them all.
 */
public final class ReactorHooks {
  private static final String PACKAGE = "reactor.core.publisher.";
  private static final String MONO_ZIP = PACKAGE + "MonoZip$ZipCoordinator";
  private static final String WHEN = PACKAGE + "MonoWhen$WhenCoordinator";
  private static final String ONE_ZIP = PACKAGE + "FluxZip$ZipSingleCoordinator";
  private static final String ZIP = PACKAGE + "FluxZip$ZipCoordinator";
  private static final String ZIPPED = PACKAGE + "FluxZip$ZipInner";
  private static final String MERGE = PACKAGE + "FluxFlatMap$FlatMapMain";
  private static final String BLOCK = PACKAGE + "BlockingSingleSubscriber";
  private static final String BLOCK_OPTIONAL = PACKAGE + "BlockingOptionalMonoSubscriber";
  private static final String VIRTUAL_TASK =
      "reactor.core.scheduler.BoundedElasticThreadPerTaskScheduler$SchedulerTask";

  private ReactorHooks() {}

  @Hook(in = "reactor.core.scheduler.ParallelScheduler", method = Hook.CONSTRUCTOR, arity = 2)
  public static final class MakeParallel {
    @OnMethodExit
    public static void exit(@Argument(0) int threads, @Argument(1) Object factory) {
      // The default schedulers are made in this method, and are everybody's whatever their size.
      if (threads == 1 && Callers.walk(all -> all.noneMatch(ReactorHooks::makesDefault))) {
        OneThread.noteOnlyThreadOf(factory);
      }
    }
  }

  @Hook(in = "reactor.core.scheduler.BoundedElasticScheduler", method = Hook.CONSTRUCTOR, arity = 5)
  public static final class MakeElastic {
    @OnMethodExit
    public static void exit(@Argument(0) int threads, @Argument(2) Object factory) {
      MakeParallel.exit(threads, factory);
    }
  }

  /** On virtual threads it has no pool. Each task starts the thread of the next. */
  @Hook(in = VIRTUAL_TASK, method = Hook.CONSTRUCTOR)
  public static final class GiveToVirtual {
    @OnMethodExit
    public static void exit(@This Holder task) {
      GuestTask.give(task);
    }
  }

  @Hook(in = VIRTUAL_TASK, method = "run", at = "Runnable.run")
  public static final class RunOnVirtual {
    @OnMethodEnter
    public static GuestTask enter(
        @Argument(0) Object task,
        @This Holder given,
        @FieldValue("tracker") @Nullable Object worker) {
      return GuestTask.beginInWorker(given, task, worker);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable GuestTask run) {
      GuestTask.end(run);
    }
  }

  private static boolean makesDefault(StackWalker.StackFrame frame) {
    return frame.getClassName().equals("reactor.core.scheduler.Schedulers")
        && frame.getMethodName().equals("cache");
  }

  /** The pasts of the elements that wait in one source's queue of a {@code Flux.zip}. */
  private static final class Waiting {
    final Queue<Optional<Completion>> pasts = new ConcurrentLinkedQueue<>();

    /** Whether the queue is the source's own, and may drop or add elements as it is read. */
    volatile boolean isFused;

    /** The past with which the source has ended. */
    volatile @Nullable Completion end;

    static Waiting of(Holder source) {
      return (Waiting) Objects.requireNonNull(source.causelineHeld());
    }
  }

  /** What the thread that drains a {@code Flux.zip} has in hand. */
  private static final class Draining {
    @Nullable Waiting source;
    @Nullable Completion tuple;

    /** The pasts with which sources have failed, on any thread. */
    final AtomicReference<@Nullable Completion> failures = new AtomicReference<>();

    static Draining of(Holder zip) {
      return (Draining) Objects.requireNonNull(zip.causelineHeld());
    }
  }

  @Hook(
      in = {MONO_ZIP, WHEN, ONE_ZIP, MERGE},
      method = {
        "MonoZip$ZipCoordinator#signal",
        "WhenCoordinator#signal",
        "SingleCoordinator#next",
        "Main#onComplete"
      })
  public static final class CountSource {
    @OnMethodEnter
    public static void enter(@This Noted count) {
      Results.gather(count);
    }
  }

  @Hook(in = PACKAGE + "FluxFlatMap$FlatMapInner", method = "onComplete")
  public static final class CountMerged {
    @OnMethodEnter
    public static void enter(@FieldValue("parent") Noted count) {
      Results.gather(count);
    }
  }

  @Hook(
      in = {MONO_ZIP, WHEN, ONE_ZIP, MERGE},
      method = "signal|next|checkTerminated",
      at = "apply|onError|onComplete")
  public static final class GoOnForAll {
    @OnMethodEnter
    public static void enter(@This Noted count) {
      Results.takeGathered(count);
    }
  }

  @Hook(in = ZIPPED, method = Hook.CONSTRUCTOR)
  public static final class MakeZipped {
    @OnMethodExit
    public static void exit(@This Holder source) {
      source.causelineHold(new Waiting());
    }
  }

  @Hook(in = ZIP, method = Hook.CONSTRUCTOR)
  public static final class MakeZip {
    @OnMethodExit
    public static void exit(@This Holder zip) {
      zip.causelineHold(new Draining());
    }
  }

  @Hook(in = ZIPPED, method = "onNext")
  public static final class QueueZipped {
    @OnMethodEnter
    public static void enter(@This Holder source, @FieldValue("sourceMode") int fusion) {
      if (fusion == 0) {
        Waiting.of(source).pasts.add(Optional.ofNullable(Results.ownPast()));
      } else {
        Waiting.of(source).isFused = true;
      }
    }
  }

  /** The loop reads a source's queue only to poll it. */
  @Hook(in = ZIP, method = "drain", at = "ZipInner.queue")
  public static final class TurnToZipped {
    @OnMethodEnter
    public static void enter(@Argument(0) Holder source, @This Holder zip) {
      Draining.of(zip).source = Waiting.of(source);
    }
  }

  @Hook(in = ZIP, method = "drain", at = "poll")
  public static final class PollZipped {
    @OnMethodExit
    public static void exit(@Return @Nullable Object element, @This Holder zip) {
      Draining draining = Draining.of(zip);
      Waiting source = draining.source;
      if (element != null && source != null) {
        Optional<Completion> given = source.pasts.poll();
        Completion past =
            source.isFused ? Completion.UNKNOWN : given == null ? null : given.orElse(null);
        draining.tuple = Completion.both(past, draining.tuple);
      }
    }
  }

  @Hook(in = ZIP, method = "drain", at = "apply")
  public static final class EmitTuple {
    @OnMethodEnter
    public static void enter(@This Holder zip) {
      Draining draining = Draining.of(zip);
      Completion tuple = draining.tuple;
      draining.tuple = null;
      Results.take(tuple, Deeds.Waiter.ANYBODY);
    }
  }

  @Hook(in = ZIPPED, method = "onComplete")
  public static final class EndZipped {
    @OnMethodEnter
    public static void enter(@This Holder source) {
      Waiting.of(source).end = Results.ownPast();
    }
  }

  /** The loop ends it at the first source that has ended and has no element left. */
  @Hook(in = ZIP, method = "drain", at = "onComplete")
  public static final class EndZip {
    @OnMethodEnter
    public static void enter(@This Holder zip) {
      Waiting source = Draining.of(zip).source;
      Results.take(source == null ? null : source.end, Deeds.Waiter.ANYBODY);
    }
  }

  @Hook(in = ZIPPED, method = "onError")
  public static final class FailZipped {
    @OnMethodEnter
    public static void enter(@FieldValue("parent") Holder zip) {
      Completion own = Results.ownPast();
      Draining.of(zip).failures.updateAndGet(earlier -> Completion.both(own, earlier));
    }
  }

  /** Another source's thread may be in the loop, and find the failure. */
  @Hook(in = ZIP, method = "drain", at = "onError")
  public static final class FailZip {
    @OnMethodEnter
    public static void enter(@This Holder zip) {
      Results.take(Draining.of(zip).failures.get(), Deeds.Waiter.ANYBODY);
    }
  }

  /** Each of these is its own latch. */
  @Hook(
      in = {
        BLOCK,
        BLOCK_OPTIONAL,
        PACKAGE + "BlockingMonoSubscriber",
        PACKAGE + "BlockingFirstSubscriber",
        PACKAGE + "BlockingLastSubscriber"
      },
      method = "on*",
      at = "countDown")
  public static final class EndBlocking {
    @OnMethodEnter
    public static void enter(@Argument(0) CountDownLatch latch) {
      if (latch.getCount() > 0) {
        Results.leaveIn((Holder) latch);
      }
    }
  }

  @Hook(
      in = {BLOCK, BLOCK_OPTIONAL},
      method = "blockingGet")
  public static final class Block {
    @OnMethodExit(onThrow = true)
    public static void exit(@This Holder latch) {
      Results.takeFrom(latch, Deeds.Waiter.ANYBODY);
    }
  }
}
