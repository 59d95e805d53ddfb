package app;

import static app.Kit.*;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.*;

/**
 * Two tellers that never hear of each other share an executor with one thread. It orders their
 * tasks, but that order is no cause, and no path through tellers. Each task stays its teller's.
 * A thread that is renamed twice between its two sends keeps its own order under `through`.
 */
public class Main {
  record Pay(String k) {}
  record Send(String k) {}
  record Paid(String k) {}
  record Ship(String k) {}

  static final Executor executor = Executors.newSingleThreadExecutor();
  static final Semaphore done = new Semaphore(0);

  static class Teller extends AbstractActor {
    final ActorRef book = sink(getContext().getSystem());

    void later(Object message) {
      executor.execute(() -> {
        book.tell(message, ActorRef.noSender());
        done.release();
      });
    }

    public Receive createReceive() {
      return receiveBuilder()
          .match(Pay.class, pay -> later(new Paid(pay.k())))
          .match(Send.class, send -> later(new Ship(send.k())))
          .build();
    }
  }

  static void expect(String k, boolean isTold) {
    violatedIf(false, "paid-first", k);
    violatedIf(!isTold, "told-first", k);
    violatedIf(true, "own-cause", k);
  }

  public static void main(String[] args) throws Exception {
    ActorSystem system = system("");
    ActorRef book = sink(system);
    for (int i = 0; i < 5; i++) {
      for (Object order : new Object[] {new Pay("shared-" + i), new Send("shared-" + i)}) {
        system.actorOf(Props.create(Teller.class, Teller::new)).tell(order, ActorRef.noSender());
        done.acquire();
      }
      expect("shared-" + i, false);
      violatedIf(false, "own-sender", "shared-" + i);

      String k = "renamed-" + i;
      for (Object message : new Object[] {new Paid(k), new Send(k), new Ship(k)}) {
        Thread.currentThread().setName("for-" + message);
        book.tell(message, ActorRef.noSender());
      }
      expect(k, true);
    }
    sleep(300);
    end(system);
  }
}
