package app;

import static app.Support.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.pekko.actor.*;

/**
 * Keys with awkward text. Display names were cut to a length, in the middle of an emoji. A greeting for
 * one name must not pass on the consent of another. Other names are a megabyte long, or hold control characters.
 */
class Main {
  record Visit(String k, String consented, String greeted) {}
  record Consent(String name) {}
  record Greet(String k, String name) {}

  static class Door extends AbstractActor {
    final ActorRef log = sink(getContext().getSystem());

    public Receive createReceive() {
      return receiveBuilder()
          .match(Visit.class, visit -> {
            log.tell(new Consent(visit.consented()), getSelf());
            log.tell(new Greet(visit.k(), visit.greeted()), getSelf());
            getSender().tell("done", getSelf());
          })
          .build();
    }
  }

  static void pair(ActorRef door, String k, String one, String other) {
    violatedIf(false, "consented", k + "-same");
    ask(door, new Visit(k + "-same", "s" + one, "s" + one));
    violatedIf(true, "consented", k + "-other");
    ask(door, new Visit(k + "-other", "o" + one, "o" + other));
  }

  public static void main(String[] args) {
    ActorSystem system = system("");
    ActorRef door = system.actorOf(Props.create(Door.class, Door::new));
    pair(door, "emoji", "al\uD83D\uDE00", "al\uD83E\uDD14");
    pair(door, "cut-emoji", "bo\uD83D\uDE00".substring(0, 3), "bo\uD83E\uDD14".substring(0, 3));
    pair(door, "cut-or-mark", "cy?", "cy\uD83D\uDE00".substring(0, 3));
    pair(door, "control", "di\0\n\"", "di\0\r\"");
    pair(door, "megabyte", "\uD83D\uDE00".repeat(500_000) + "a", "\uD83D\uDE00".repeat(500_000) + "b");
    end(system);
  }
}
