package app;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import org.apache.pekko.actor.AbstractActorWithStash;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.Props;

/** A gate looks up whether a shipment must be paid, and stashes its Release until the Ack. */
public class CacheThenStash extends Base {
  static final LoadingCache<String, Boolean> MUST_PAY =
      CacheBuilder.newBuilder().build(CacheLoader.from(k -> true));

  public static final class Gate extends AbstractActorWithStash {
    boolean paid;

    void release(Release release) {
      if (!paid && MUST_PAY.getUnchecked(release.k())) {
        stash();
      }
    }

    void open(Ack ack) {
      paid = true;
      unstashAll();
    }

    public Receive createReceive() {
      return receiveBuilder().match(Release.class, this::release).match(Ack.class, this::open).build();
    }
  }

  static void step(String k) {
    if (CONTROL) {
      MUST_PAY.put(k, true);
    }
    ActorRef gate = system.actorOf(Props.create(Gate.class, Gate::new));
    gate.tell(new Release(k), null);
    gate.tell(new Ack(k), null);
  }

  public static void main(String[] arguments) {
    start("");
    flow("cache", CacheThenStash::step, "opened held");
    end(3000);
  }
}
