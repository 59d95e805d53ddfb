package app;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** What the Java cases share. Each rule binds its key as {@code k}. */
public final class Support {
  /** Takes any message, and does nothing. */
  public static final class Sink extends AbstractActor {
    public Receive createReceive() {
      return receiveBuilder().matchAny(message -> {}).build();
    }
  }

  public static ActorRef sink(ActorSystem system) {
    return system.actorOf(Props.create(Sink.class, Sink::new));
  }

  public static void violatedIf(boolean violated, String rule, String key) {
    System.out.println("expect\t" + rule + "\t" + key + "\t" + (violated ? "violated" : "held"));
  }

  public static void note(String text) {
    System.out.println("note\t" + text);
  }

  public static void harm(String text) {
    System.out.println("harm\t" + text);
  }

  /** States that the program means to exit with this code. */
  public static void willExit(int code) {
    System.out.println("exit\t" + code);
  }

  public static Config config(String text) {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              failure.printStackTrace();
              System.exit(3);
            });
    return ConfigFactory.parseString("pekko.loglevel = OFF\npekko.stdout-loglevel = OFF\n" + text)
        .withFallback(ConfigFactory.load());
  }

  public static ActorSystem system(String settings) {
    return ActorSystem.create("app", config(settings));
  }

  public static Object ask(ActorRef actor, Object message) {
    return await(Patterns.ask(actor, message, Duration.ofSeconds(20)));
  }

  public static <T> T await(CompletionStage<T> stage) {
    try {
      return stage.toCompletableFuture().get(60, TimeUnit.SECONDS);
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  public static void until(BooleanSupplier condition) {
    for (int i = 0; !condition.getAsBoolean(); i++) {
      if (i == 3000) {
        throw new IllegalStateException("waited for a minute");
      }
      sleep(20);
    }
  }

  public static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }

  public static void end(ActorSystem... systems) {
    for (ActorSystem system : systems) {
      system.terminate();
      await(system.getWhenTerminated());
    }
    System.exit(0);
  }
}
