package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;

/** A job's class is missing at run time. The error takes the actor, and the JVM, down. */
class Main {
  record RunJob(String name) {}

  static class Runner extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder()
          .match(RunJob.class, job -> {
            switch (job.name()) {
              case "bad-input" -> throw new IllegalArgumentException("bad input");
              case "missing-class" -> throw new NoClassDefFoundError("jobs/Parser");
              default -> getSender().tell("done", getSelf());
            }
          })
          .build();
    }
  }

  public static void main(String[] args) {
    violatedIf(false, "no-failure", "good");
    violatedIf(true, "no-failure", "bad-input");
    violatedIf(true, "no-failure", "missing-class");
    willExit(255);
    ActorSystem system = system("");
    for (String name : List.of("good", "bad-input", "missing-class")) {
      system.actorOf(Props.create(Runner.class, Runner::new), name).tell(new RunJob(name), sink(system));
      sleep(500);
    }
  }
}
