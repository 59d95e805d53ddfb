package testapp;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.dispatch.Futures;
import org.apache.pekko.japi.Function;
import org.apache.pekko.persistence.AtomicWrite;
import org.apache.pekko.persistence.PersistentRepr;
import org.apache.pekko.persistence.journal.japi.AsyncWriteJournal;
import scala.concurrent.ExecutionContext;
import scala.concurrent.Future;

/** What is written otherwise for Pekko 2, whose version is in {@code frameworks/pekko-2}. */
final class Dialect {
  /** Whether {@code Source.range} is a stage whose elements have known causes. */
  static final boolean FOLLOWS_RANGE = false;

  private Dialect() {}

  static Future<Iterable<String>> sequence(List<Future<String>> parts, ExecutionContext executor) {
    return Futures.sequence(parts, executor);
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
    public Future<Iterable<Optional<Exception>>> doAsyncWriteMessages(
        Iterable<AtomicWrite> writes) {
      return write(writes);
    }

    @Override
    public Future<Void> doAsyncDeleteMessagesTo(String id, long to) {
      return Future.successful(null);
    }

    @Override
    public Future<Void> doAsyncReplayMessages(
        String id, long from, long to, long max, Consumer<PersistentRepr> replay) {
      return Future.successful(null);
    }

    @Override
    public Future<Long> doAsyncReadHighestSequenceNr(String id, long from) {
      return Future.successful(0L);
    }
  }
}
