package io.causeline.dispatch;

import com.typesafe.config.Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.dispatch.Futures;
import org.apache.pekko.persistence.AtomicWrite;
import org.apache.pekko.persistence.PersistentRepr;
import org.apache.pekko.persistence.journal.japi.AsyncWriteJournal;
import scala.concurrent.Future;
import scala.jdk.javaapi.CollectionConverters;

/** A journal in a folder that the JVMs share: a file for each entity, a line for each event. */
public final class FolderJournal extends AsyncWriteJournal {
  private final Path folder;

  public FolderJournal(Config config) throws IOException {
    folder = Files.createDirectories(Path.of(config.getString("folder")));
  }

  @Override
  public Future<Iterable<Optional<Exception>>> doAsyncWriteMessages(Iterable<AtomicWrite> writes) {
    return async(
        () -> {
          List<Optional<Exception>> results = new ArrayList<>();
          for (AtomicWrite write : writes) {
            List<String> lines =
                CollectionConverters.asJava(write.payload()).stream()
                    .map(event -> event.payload() + " " + event.writerUuid())
                    .toList();
            Files.write(
                folder.resolve(write.persistenceId()),
                lines,
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
            results.add(Optional.empty());
          }
          return results;
        });
  }

  @Override
  public Future<Void> doAsyncReplayMessages(
      String entity, long from, long to, long max, Consumer<PersistentRepr> replay) {
    return async(
        () -> {
          List<String> lines = read(entity);
          for (long number = from;
              number <= Math.min(to, lines.size()) && number - from < max;
              number++) {
            String[] event = lines.get((int) number - 1).split(" ");
            replay.accept(
                PersistentRepr.apply(
                    Integer.valueOf(event[0]),
                    number,
                    entity,
                    "",
                    false,
                    ActorRef.noSender(),
                    event[1]));
          }
          return null;
        });
  }

  @Override
  public Future<Long> doAsyncReadHighestSequenceNr(String entity, long from) {
    return async(() -> (long) read(entity).size());
  }

  @Override
  public Future<Void> doAsyncDeleteMessagesTo(String entity, long to) {
    return Futures.failed(new UnsupportedOperationException("this application deletes no events"));
  }

  private List<String> read(String entity) throws IOException {
    Path file = folder.resolve(entity);
    return Files.exists(file) ? Files.readAllLines(file) : List.of();
  }

  private <T> Future<T> async(Callable<T> work) {
    return Futures.future(work, context().dispatcher());
  }
}
