package io.causeline.bench.agent.app;

import io.reactivex.rxjava3.core.Flowable;
import java.util.function.LongConsumer;
import org.apache.pekko.actor.ActorRef;
import reactor.core.publisher.Flux;

/** A library's pipelines, which do no work, inside an actor's step. A unit is an element. */
public final class Pipelines implements Workload {
  private static final int ELEMENTS = 1_000;
  private static final int PIPELINES = 20;

  /** What each pipeline is. In a {@code flatMap}, each element becomes a source of two. */
  public enum Shape {
    REACTOR_MAP,
    REACTOR_FLAT_MAP,
    RX_FLAT_MAP,
    RX_ZIP
  }

  private final ActorRef runner = Systems.runner(Systems.withOneThread());
  private final Shape shape;

  /** Keeps the compiler from dropping the elements. */
  long sum;

  public Pipelines(Shape shape) {
    this.shape = shape;
  }

  @Override
  public int units() {
    return ELEMENTS * PIPELINES;
  }

  @Override
  public void spurt(Runnable ended) {
    for (int i = 0; i < PIPELINES; i++) {
      runner.tell((Runnable) () -> run(element -> sum += element), ActorRef.noSender());
    }
    runner.tell(ended, ActorRef.noSender());
  }

  @SuppressWarnings("CheckReturnValue")
  private void run(LongConsumer sink) {
    switch (shape) {
      case REACTOR_MAP ->
          Flux.range(0, ELEMENTS).map(i -> i + 1).filter(i -> i % 2 == 0).subscribe(sink::accept);
      case REACTOR_FLAT_MAP ->
          Flux.range(0, ELEMENTS).flatMap(i -> Flux.range(i, 2)).subscribe(sink::accept);
      case RX_FLAT_MAP ->
          Flowable.range(0, ELEMENTS).flatMap(i -> Flowable.range(i, 2)).subscribe(sink::accept);
      case RX_ZIP ->
          Flowable.zip(Flowable.range(0, ELEMENTS), Flowable.range(0, ELEMENTS), Integer::sum)
              .subscribe(sink::accept);
    }
  }
}
