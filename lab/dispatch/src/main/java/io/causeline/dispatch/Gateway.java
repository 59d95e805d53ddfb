package io.causeline.dispatch;

import io.causeline.workload.Message;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Receive;

/** Where outside traffic enters a JVM. It is no entity, so this class's name is its kind. */
final class Gateway extends AbstractBehavior<Message> {
  private final Host host;

  Gateway(ActorContext<Message> context, Host host) {
    super(context);
    this.host = host;
  }

  @Override
  public Receive<Message> createReceive() {
    return newReceiveBuilder()
        .onAnyMessage(
            message -> {
              host.step(message);
              host.flush();
              return this;
            })
        .onSignal(
            PostStop.class,
            signal -> {
              host.lane().stop();
              return this;
            })
        .build();
  }
}
