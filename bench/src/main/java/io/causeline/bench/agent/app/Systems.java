package io.causeline.bench.agent.app;

import com.typesafe.config.ConfigFactory;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.UntypedAbstractActor;

/** What the workloads share. */
final class Systems {
  private static final String SETTINGS =
      """
      pekko.loglevel = ERROR
      pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 1, parallelism-max = 1 }
      pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
      pekko.persistence.snapshot-store.plugin = pekko.persistence.no-snapshot-store
      """;

  private Systems() {}

  static ActorSystem withOneThread() {
    return ActorSystem.create(
        "bench", ConfigFactory.parseString(SETTINGS).withFallback(ConfigFactory.load()));
  }

  /** An actor that runs each {@link Runnable} as a step, and sends anything else back. */
  static ActorRef runner(ActorSystem system) {
    return system.actorOf(Props.create(Runner.class, Runner::new));
  }

  private static final class Runner extends UntypedAbstractActor {
    @Override
    public void onReceive(Object message) {
      if (message instanceof Runnable step) {
        step.run();
      } else {
        getSender().tell(message, getSelf());
      }
    }
  }
}
