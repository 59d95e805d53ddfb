package io.causeline.agent.trace;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a dependent {@link CompletableFuture} comes to be completed: from its sources, by way of a
 * callback if it has one. The JDK completes these in private code on whichever thread gets there
 * first, so nothing is noted then. Whoever waits for the future asks its stage afterwards.
 */
public final class Stage {
  /** A bound on one look-up, which a loop of {@code thenCompose} could make endless. */
  private static final int SOURCES_MAX = 100_000;

  private final boolean waitsForAll;
  private volatile List<?> sources;
  private volatile @Nullable Completion completion;

  public Stage(List<?> sources, boolean waitsForAll) {
    this.sources = sources;
    this.waitsForAll = waitsForAll;
  }

  /** Wraps the callback that was given to the JDK's method of this name. */
  @SuppressWarnings("unchecked")
  public Object wrap(String method, Object callback) {
    Run run = new Run(Continuation.callback(callback), method.contains("Compose"));
    return switch (method) {
      case "uniAcceptStage", "orAcceptStage" ->
          (Consumer<Object>)
              value -> run.act(value, () -> ((Consumer<Object>) callback).accept(value));
      case "uniWhenCompleteStage", "biAcceptStage" ->
          (BiConsumer<Object, Object>)
              (value, other) ->
                  run.act(
                      value, () -> ((BiConsumer<Object, Object>) callback).accept(value, other));
      case "uniHandleStage", "biApplyStage" ->
          (BiFunction<Object, Object, @Nullable Object>)
              (value, other) ->
                  run.call(
                      value,
                      () -> ((BiFunction<Object, Object, Object>) callback).apply(value, other));
      case "uniRunStage", "biRunStage", "orRunStage", "asyncRunStage" ->
          (Runnable) () -> run.act(null, (Runnable) callback);
      case "asyncSupplyStage", "completeAsync" ->
          (Supplier<@Nullable Object>) () -> run.call(null, (Supplier<Object>) callback);
      default ->
          (Function<Object, @Nullable Object>)
              value -> run.call(value, () -> ((Function<Object, Object>) callback).apply(value));
    };
  }

  /** Every send that a complete future's result came from. */
  static @Nullable Completion completionOf(CompletableFuture<?> done) {
    return Outcomes.get(done) instanceof Completion direct
        ? direct
        : new Stage(List.of(done), true).received(peek(done));
  }

  /** Every send that the sources' results came from. */
  private @Nullable Completion received(@Nullable Object value) {
    Completion result = null;
    ArrayDeque<Object> futures = new ArrayDeque<>(4);
    addSources(value, futures);
    for (int seen = 0; !futures.isEmpty(); seen++) {
      Object future = futures.pop();
      Object note = future instanceof CompletableFuture ? Outcomes.get(future) : Completion.UNKNOWN;
      if (seen == SOURCES_MAX) {
        return Completion.both(Completion.UNKNOWN, result);
      } else if (note instanceof Completion found) {
        result = Completion.both(found, result);
      } else if (note instanceof Stage stage) {
        result = Completion.both(stage.completion, result);
        stage.addSources(value, futures);
      }
    }
    return result;
  }

  private void addSources(@Nullable Object value, ArrayDeque<Object> futures) {
    List<?> all = sources;
    if (waitsForAll || all.isEmpty() || completion != null) {
      futures.addAll(all);
      return;
    }
    List<?> done = all.stream().filter(Stage::isDone).toList();
    if (done.size() > 1) {
      done = done.stream().filter(future -> holds(future, value)).toList();
    }
    futures.add(done.size() == 1 ? done.get(0) : Completion.UNKNOWN);
  }

  private static boolean isDone(Object stage) {
    return stage instanceof CompletableFuture<?> future && future.toCompletableFuture().isDone();
  }

  private static boolean holds(Object stage, @Nullable Object value) {
    CompletableFuture<?> future = ((CompletableFuture<?>) stage).toCompletableFuture();
    return !future.isCompletedExceptionally() && peek(future) == value;
  }

  /** A complete future's value, in a read that is not the application's. */
  private static @Nullable Object peek(CompletableFuture<?> done) {
    Frame frame = Frame.originate();
    try {
      CompletableFuture<?> future = done.toCompletableFuture();
      return future.isCompletedExceptionally() ? null : future.getNow(null);
    } finally {
      Frame.leave(frame);
    }
  }

  /** The callback's one run. Like any hook, it lets no error of its own reach the application. */
  private final class Run {
    private final Continuation continuation;
    private final boolean composes;

    Run(Continuation continuation, boolean composes) {
      this.continuation = continuation;
      this.composes = composes;
    }

    void act(@Nullable Object input, Runnable body) {
      Frame frame = begin(input);
      try {
        body.run();
      } finally {
        end(frame, input);
      }
    }

    @Nullable Object call(@Nullable Object input, Supplier<Object> body) {
      Frame frame = begin(input);
      Object result = null;
      try {
        result = body.get();
        return result;
      } finally {
        end(frame, result);
      }
    }

    private @Nullable Frame begin(@Nullable Object input) {
      try {
        return continuation.begin(received(input));
      } catch (Throwable failure) {
        Node.hookFailed(failure);
        return null;
      }
    }

    private void end(@Nullable Frame frame, @Nullable Object result) {
      try {
        try {
          completion = frame == null ? Completion.UNKNOWN : Completion.send(frame, result);
          sources = composes && result != null ? List.of(result) : List.of();
        } finally {
          Continuation.end(frame);
        }
      } catch (Throwable failure) {
        Node.hookFailed(failure);
      }
    }
  }
}
