package io.causeline.bench.agent.app;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.stream.BoundedSourceQueue;
import org.apache.pekko.stream.javadsl.Sink;
import org.apache.pekko.stream.javadsl.Source;
import scala.concurrent.ExecutionContextExecutor;
import scala.concurrent.Future;

/** Loops that an actor's step begins, and that go on outside it. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Continuations {
  private static final int ROUNDS = 10_000;
  private static final long PATIENCE_MILLIS = 60_000;

  private final ActorSystem system = Systems.withOneThread();
  private final ExecutionContextExecutor pool = system.dispatcher();
  private final ActorRef starter = Systems.runner(system);
  private final ActorRef echo = Systems.runner(system);

  /** Each round of {@code Future(i).flatMap(...)} has two callbacks. */
  public Workload callbacks() {
    return inStep(2 * ROUNDS, ended -> whenDone(callbacks(ROUNDS), ended));
  }

  /** Each round of {@code supplyAsync(...).thenAccept(...)} has two callbacks. */
  public Workload stages() {
    return inStep(2 * ROUNDS, ended -> stages(ROUNDS, ended));
  }

  /** Each ask is made by the callback that takes the last one's reply. */
  public Workload asks() {
    return inStep(ROUNDS, ended -> whenDone(asks(ROUNDS), ended));
  }

  /** Elements pass through a queue, a future and an asynchronous boundary. */
  public Workload elements() {
    BoundedSourceQueue<Runnable> queue =
        Source.<Runnable>queue(ROUNDS)
            .mapAsync(4, CompletableFuture::completedFuture)
            .async()
            .to(Sink.foreach(Runnable::run))
            .run(system);
    return inStep(
        ROUNDS,
        ended -> {
          for (int left = ROUNDS - 1; left >= 0; left--) {
            queue.offer(left == 0 ? ended : () -> {});
          }
        });
  }

  private Future<Integer> callbacks(int left) {
    return left == 0
        ? Future.successful(0)
        : Future.apply(() -> left, pool).flatMap(unused -> callbacks(left - 1), pool);
  }

  private void stages(int left, Runnable ended) {
    if (left == 0) {
      ended.run();
    } else {
      CompletableFuture.supplyAsync(() -> left, pool).thenAccept(unused -> stages(left - 1, ended));
    }
  }

  private Future<Integer> asks(int left) {
    return left == 0
        ? Future.successful(0)
        : Patterns.ask(echo, "question", PATIENCE_MILLIS).flatMap(unused -> asks(left - 1), pool);
  }

  private void whenDone(Future<Integer> loop, Runnable ended) {
    loop.foreach(
        result -> {
          ended.run();
          return result;
        },
        pool);
  }

  private Workload inStep(int units, Consumer<Runnable> loop) {
    return new Workload() {
      @Override
      public int units() {
        return units;
      }

      @Override
      public void spurt(Runnable ended) {
        starter.tell((Runnable) () -> loop.accept(ended), ActorRef.noSender());
      }
    };
  }
}
