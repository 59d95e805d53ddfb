package org.apache.pekko.connector;

import org.apache.pekko.Done;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;

/** Stands for a library in the framework's packages that the agent does not know. */
public final class Connector extends AbstractActor {
  private ActorRef asker;
  private String held;

  /** It holds a text back until it is told to return it. */
  @Override
  public Receive createReceive() {
    return receiveBuilder()
        .match(
            String.class,
            text -> {
              asker = getSender();
              held = text;
            })
        .match(Done.class, done -> asker.tell(held, getSelf()))
        .build();
  }
}
