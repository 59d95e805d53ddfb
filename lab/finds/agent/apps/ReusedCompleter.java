package app;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountedCompleter;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.Props;

/** One step runs a task of two parts 20,000 times. Each part tells an actor its result. */
public class ReusedCompleter extends Base {
  static final class Round extends CountedCompleter<Void> {
    final ActorRef dock;

    Round(Round whole, ActorRef dock) {
      super(whole);
      this.dock = dock;
    }

    public void compute() {
      if (getCompleter() == null) {
        setPendingCount(2);
        new Round(this, dock).fork();
        new Round(this, dock).fork();
      } else {
        dock.tell("result", null);
      }
      tryComplete();
    }
  }

  static long millisForRounds() {
    long began = System.nanoTime();
    Round round = new Round(null, dock());
    for (int i = 0; i < 20_000; i++) {
      round.invoke();
      if (CONTROL) {
        round = new Round(null, round.dock);
      } else {
        round.reinitialize();
      }
    }
    return (System.nanoTime() - began) / 1_000_000;
  }

  public static void main(String[] arguments) {
    start("");
    CompletableFuture<Long> took = new CompletableFuture<>();
    system
        .actorOf(Props.create(Shipment.class, Shipment::new))
        .tell(new Go("rounds", k -> took.complete(millisForRounds())), null);
    System.out.println("took\t" + took.join());
    end(0);
  }
}
