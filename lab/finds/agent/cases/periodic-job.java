package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A periodic job opens a batch in one run, and closes it in the next. Each of these schedulers starts
 * a run only when the one before has ended. The buggy job closes a batch that it never opened.
 */
class Main {
  record Begin(String way) {}
  record OpenBatch(String k) {}
  record CloseBatch(String k) {}

  static final ScheduledExecutorService pool = Executors.newScheduledThreadPool(1);

  static class Clerk extends AbstractActor {
    final ActorRef store = sink(getContext().getSystem());

    void begin(Begin begin) {
      String way = begin.way();
      AtomicInteger runs = new AtomicInteger();
      Runnable job = () -> {
        int run = runs.getAndIncrement();
        if (run > 0 && run <= 5) {
          store.tell(new CloseBatch(way + "-" + (run - 1)), ActorRef.noSender());
        }
        if (run < 5 && !way.equals("buggy")) {
          store.tell(new OpenBatch(way + "-" + run), ActorRef.noSender());
        }
      };
      Duration period = Duration.ofMillis(50);
      switch (way) {
        case "jdk-rate" -> pool.scheduleAtFixedRate(job, 50, 50, TimeUnit.MILLISECONDS);
        case "jdk-delay" -> pool.scheduleWithFixedDelay(job, 50, 50, TimeUnit.MILLISECONDS);
        default -> getContext().getSystem().scheduler().scheduleWithFixedDelay(period, period, job, getContext().getDispatcher());
      }
    }

    public Receive createReceive() {
      return receiveBuilder().match(Begin.class, this::begin).build();
    }
  }

  public static void main(String[] args) {
    ActorSystem system = system("");
    for (String way : List.of("jdk-rate", "jdk-delay", "pekko-delay", "buggy")) {
      for (int i = 0; i < 5; i++) {
        violatedIf(way.equals("buggy"), "opened-first", way + "-" + i);
      }
      system.actorOf(Props.create(Clerk.class, Clerk::new), way).tell(new Begin(way), ActorRef.noSender());
    }
    sleep(2000);
    end(system);
  }
}
