import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Stores a picture, makes its thumbnail, scans it for viruses, and publishes it. */
public final class Uploads {
  record Upload(int file) {}

  record Put(int file) {}

  record Location(int file) {}

  record Shrink(int file) {}

  record Thumbnail(int file) {}

  record Scan(int file) {}

  record GetSignatures() {}

  record Signatures() {}

  record Clean(int file) {}

  record Index(int file) {}

  record Indexed(int file) {}

  record Publish(int file) {}

  public static final class Gallery extends AbstractActor {
    private final ActorRef bucket = getContext().actorOf(Props.create(Bucket.class), "bucket");
    private final ActorRef scanner = getContext().actorOf(Props.create(Scanner.class), "scanner");
    private final ActorRef site = getContext().actorOf(Props.create(Site.class), "site");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Upload.class, it -> upload(it.file())).build();
    }

    private void upload(int file) {
      Stage.ask(bucket, new Put(file), Location.class)
          .thenCompose(location -> prepare(file))
          .thenCompose(prepared -> Stage.ask(site, new Index(file), Indexed.class))
          .thenAccept(indexed -> site.tell(new Publish(file), ActorRef.noSender()));
    }

    private CompletionStage<?> prepare(int file) {
      return Stage.ask(bucket, new Shrink(file), Thumbnail.class)
          .whenComplete((small, failure) -> Stage.ask(scanner, new Scan(file), Clean.class));
    }
  }

  public static final class Bucket extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Put.class, it -> answer(Stage.slowly(8, () -> new Location(it.file()))))
          .match(Shrink.class, it -> answer(Stage.slowly(12, () -> new Thumbnail(it.file()))))
          .build();
    }

    private void answer(CompletionStage<?> result) {
      Patterns.pipe(result, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Scanner extends AbstractActor {
    private final ActorRef vendor = getContext().actorOf(Props.create(Vendor.class), "vendor");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Scan.class, it -> scan(it.file(), getSender())).build();
    }

    private void scan(int file, ActorRef asker) {
      Stage.ask(vendor, new GetSignatures(), Signatures.class)
          .thenCompose(signatures -> Stage.slowly(70, () -> new Clean(file)))
          .thenAccept(clean -> asker.tell(clean, ActorRef.noSender()));
    }
  }

  public static final class Vendor extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(GetSignatures.class, it -> getSender().tell(new Signatures(), getSelf()))
          .build();
    }
  }

  public static final class Site extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Index.class, this::index).match(Publish.class, it -> {}).build();
    }

    private void index(Index request) {
      var indexed = Stage.slowly(10, () -> new Indexed(request.file()));
      Patterns.pipe(indexed, getContext().getDispatcher()).to(getSender());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef gallery = ActorSystem.create("uploads").actorOf(Props.create(Gallery.class), "gallery");
    Stage.play(file -> gallery.tell(new Upload(file), ActorRef.noSender()));
  }
}
