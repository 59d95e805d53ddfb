import com.typesafe.config.ConfigFactory;
import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.pekko.actor.*;
import org.apache.pekko.dispatch.Futures;
import org.apache.pekko.persistence.*;
import org.apache.pekko.persistence.journal.japi.AsyncWriteJournal;
import scala.concurrent.Future;
import scala.jdk.javaapi.FutureConverters;

/** Accounts that release a key only if they hold its payment. Commands: pay KEY, release KEY. */
public class Accounts {
  public record Paid(String k) {}

  public record Release(String k) {}

  public static class Account extends AbstractPersistentActor {
    private boolean paid;

    @Override
    public String persistenceId() {
      return self().path().name();
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().match(Paid.class, event -> paid = true).build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchEquals("pay", it -> persist(new Paid(persistenceId()), event -> paid = true))
          .matchEquals("release", it -> paid, it -> self().tell(new Release(persistenceId()), null))
          .match(Release.class, release -> System.out.println("released " + release.k()))
          .build();
    }
  }

  /** Keeps one event for each actor, in a file. Its answer takes 2 s to come back. */
  public static class Journal extends AsyncWriteJournal {
    private static Path file(String id) {
      return Path.of(System.getProperty("journal"), id + ".event");
    }

    @Override
    public Future<Iterable<Optional<Exception>>> doAsyncWriteMessages(Iterable<AtomicWrite> all) {
      PersistentRepr event = all.iterator().next().payload().head();
      try {
        Files.writeString(file(event.persistenceId()), event.writerUuid());
      } catch (IOException e) {
        return Futures.failed(e);
      }
      System.out.println("stored " + event.persistenceId());
      return FutureConverters.asScala(
          new CompletableFuture<Iterable<Optional<Exception>>>()
              .completeOnTimeout(List.of(Optional.empty()), 2, TimeUnit.SECONDS));
    }

    @Override
    public Future<Void> doAsyncReplayMessages(
        String id, long from, long to, long max, Consumer<PersistentRepr> each) {
      try {
        each.accept(
            PersistentRepr.apply(new Paid(id), 1, id, "", false, null, Files.readString(file(id)))
                .withTimestamp(file(id).toFile().lastModified()));
      } catch (IOException e) {
        return Futures.failed(e);
      }
      return Futures.successful(null);
    }

    @Override
    public Future<Long> doAsyncReadHighestSequenceNr(String id, long from) {
      return Futures.successful(Files.exists(file(id)) ? 1L : 0L);
    }

    @Override
    public Future<Void> doAsyncDeleteMessagesTo(String id, long to) {
      return Futures.successful(null);
    }
  }

  public static void main(String[] arguments) {
    String settings = "pekko.persistence.journal.plugin = own, own.class = \"Accounts$Journal\"";
    var config = ConfigFactory.parseString(settings).withFallback(ConfigFactory.load());
    var system = ActorSystem.create("bank", config);
    Map<String, ActorRef> accounts = new HashMap<>();
    System.out.println("up");
    for (var in = new Scanner(System.in); in.hasNext(); ) {
      String command = in.next();
      accounts
          .computeIfAbsent(in.next(), k -> system.actorOf(Props.create(Account.class), k))
          .tell(command, null);
    }
  }
}
