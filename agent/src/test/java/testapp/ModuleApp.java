package testapp;

import java.time.Duration;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Sends a message whose class is in a named module that does not open its package. */
public final class ModuleApp {
  private ModuleApp() {}

  /** Answers anything. */
  public static final class Echo extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(message -> sender().tell("done", self())).build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Class<?> type = Class.forName("shop.Parcel");
    ActorSystem system = ActorSystem.create("module");
    Object parcel = type.getConstructor(String.class).newInstance("P1");
    Patterns.ask(system.actorOf(Props.create(Echo.class)), parcel, Duration.ofMinutes(1))
        .toCompletableFuture()
        .join();
    System.out.println("open " + type.getDeclaredField("id").trySetAccessible());
    system.terminate();
  }
}
