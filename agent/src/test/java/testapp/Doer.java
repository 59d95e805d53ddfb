package testapp;

import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** A classic actor that logs each note and hands it to a scenario's code. */
final class Doer extends AbstractActor {
  /** What the actor does with a note. */
  interface Deed {
    void on(Got got, AbstractActor.ActorContext context) throws Exception;
  }

  private final Deed deed;

  private Doer(Deed deed) {
    this.deed = deed;
  }

  static Props props(Deed deed) {
    return Props.create(Doer.class, () -> new Doer(deed));
  }

  static ActorRef spawn(ActorSystem system, String name, Deed deed) {
    return system.actorOf(props(deed), Scene.named(name));
  }

  static ActorRef sink(ActorSystem system, String name) {
    return spawn(system, name, (got, context) -> {});
  }

  static ActorRef echo(ActorSystem system, String name) {
    return spawn(system, name, Doer::answer);
  }

  static void answer(Got got, AbstractActor.ActorContext context) {
    context.getSender().tell(got.then("answer"), context.getSelf());
  }

  /** Spawns an actor and has it do one thing. That is one receive. */
  static void once(ActorSystem system, String name, Deed deed) {
    tell(spawn(system, name, deed), Note.root("go"));
  }

  static void tell(ActorRef target, Object message) {
    target.tell(message, ActorRef.noSender());
  }

  @Override
  public Receive createReceive() {
    return receiveBuilder()
        .match(Note.class, note -> deed.on(Scene.step(getSelf().path().name(), note), getContext()))
        .build();
  }
}
