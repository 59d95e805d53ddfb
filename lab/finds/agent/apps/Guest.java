package app;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.Props;

/** Sends for a while, and says whether an allOf keeps a reply. It exits at the end of its input. */
public class Guest extends Base {
  static volatile WeakReference<Object> reply;

  static final class Bank extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder().matchAny(question -> answer(new Ack("k"))).build();
    }

    void answer(Ack ack) {
      reply = new WeakReference<>(ack);
      getSender().tell(ack, null);
    }
  }

  public static void main(String[] arguments) throws Exception {
    start("");
    var bank = system.actorOf(Props.create(Bank.class, Bank::new));
    var all = CompletableFuture.allOf(ask(bank, "pay"));
    var dock = dock();
    for (int i = 0; i < 1_000_000; i++) {
      dock.tell(new Ack("k" + i % 1000), null);
      if (i % 100 == 0) {
        sleep(1);
      }
    }
    System.gc();
    System.out.println("kept " + (reply.get() != null && all.isDone()));
    System.in.read();
    System.exit(0);
  }
}
