package io.causeline.agent.trace;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a dependent {@link CompletableFuture} comes to be completed: from its sources, by way of a
 * callback if it has one. The JDK completes these in private code on whichever thread gets there
 * first, so nothing is noted then. Whoever waits for the future asks its stage afterwards.
 */
public class Stage {
  /** A bound on one look-up, which a loop of {@code thenCompose} could make endless. */
  private static final int SOURCES_MAX = 100_000;

  private final boolean waitsForAll;

  /** Nothing, a future, or an array of futures. The future's own result publishes both fields. */
  @Nullable Object sources;

  /** Null until the callback has run. */
  @Nullable Completion completion;

  public Stage(@Nullable Object sources, boolean waitsForAll) {
    this.sources = sources;
    this.waitsForAll = waitsForAll;
  }

  /** Makes this the stage of a future that no other thread can have completed. */
  public final void leadTo(Object dependent) {
    Outcomes.noted(dependent).causelineNote(this);
  }

  /** The same, unless somebody is completing that future. */
  public final void leadToOld(Object future) {
    Outcomes.noted(future).causelineSwap(null, this);
  }

  /** Notes that the running code is about to complete a future. */
  public static void complete(Object future, @Nullable Object result) {
    Completion completion = Completion.send(Frames.current().top(), result);
    Noted noted = Outcomes.noted(future);
    Object old;
    do {
      old = noted.causelineOutcome();
    } while (!noted.causelineSwap(old, Outcomes.against(old, completion)));
  }

  /** Every send that a complete future's result came from. It is worked out once. */
  static @Nullable Completion completionOf(CompletableFuture<?> done) {
    Object note = Outcomes.get(done);
    if (!(note instanceof Stage stage)) {
      return (Completion) note;
    }
    Completion found =
        stage.sources == null ? stage.completion : new Stage(done, true).search(peek(done));
    Outcomes.noted(done).causelineSwap(stage, found);
    return found;
  }

  /** Every send that the sources' results came from. */
  final @Nullable Completion received(@Nullable Object value) {
    if (sources == null) {
      return null;
    } else if (sources instanceof CompletableFuture<?> source) {
      Object note = Outcomes.get(source);
      if (!(note instanceof Stage stage)) {
        return (Completion) note;
      } else if (stage.sources == null) {
        return stage.completion;
      }
    }
    return search(value);
  }

  private @Nullable Completion search(@Nullable Object value) {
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
    Object all = sources;
    if (!(all instanceof Object[] several)) {
      if (all != null) {
        futures.add(all);
      }
    } else if (waitsForAll || several.length == 0) {
      Collections.addAll(futures, several);
    } else {
      List<?> done = Stream.of(several).filter(Stage::isDone).toList();
      if (done.size() > 1) {
        done = done.stream().filter(future -> holds(future, value)).toList();
      }
      futures.add(done.size() == 1 ? done.get(0) : Completion.UNKNOWN);
    }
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
}
