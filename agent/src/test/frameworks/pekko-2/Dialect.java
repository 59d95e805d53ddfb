package testapp;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.japi.function.Function;
import org.apache.pekko.persistence.AtomicWrite;
import org.apache.pekko.persistence.PersistentRepr;
import org.apache.pekko.persistence.journal.japi.AsyncWriteJournal;
import scala.collection.BuildFrom;
import scala.collection.BuildFrom$;
import scala.collection.IterableOnce;
import scala.concurrent.ExecutionContext;
import scala.concurrent.Future;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.FutureConverters;

/** What is written otherwise for Pekko 2, as it is written there. */
final class Dialect {
  /** Whether {@code Source.range} is a stage whose elements have known causes. */
  static final boolean FOLLOWS_RANGE = true;

  private Dialect() {}

  static Future<Iterable<String>> sequence(List<Future<String>> parts, ExecutionContext executor) {
    Future<scala.collection.Iterable<String>> all =
        Future.<String, IterableOnce<Object>, scala.collection.Iterable<String>>sequence(
            (IterableOnce) CollectionConverters.asScala(parts).toList(),
            (BuildFrom) BuildFrom$.MODULE$.buildFromIterableOps(),
            executor);
    return all.map(CollectionConverters::asJava, executor);
  }

  static Class<?> typeOfHandlers() {
    return Function.class;
  }

  @SuppressWarnings("unchecked")
  static Behavior<Object> receiveWith(Object handler) {
    return Behaviors.receiveMessage((Function<Object, Behavior<Object>>) handler);
  }

  /** A journal that has no events. */
  public abstract static class Journal extends AsyncWriteJournal {
    abstract Future<Iterable<Optional<Exception>>> write(Iterable<AtomicWrite> writes);

    @Override
    public CompletionStage<Iterable<Optional<Exception>>> doAsyncWriteMessages(Iterable<AtomicWrite> writes) {
      return FutureConverters.asJava(write(writes));
    }

    @Override
    public CompletionStage<Void> doAsyncDeleteMessagesTo(String id, long to) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletionStage<Void> doAsyncReplayMessages(
        String id, long from, long to, long max, Consumer<PersistentRepr> replay) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletionStage<Long> doAsyncReadHighestSequenceNr(String id, long from) {
      return CompletableFuture.completedFuture(0L);
    }
  }
}
