package io.causeline.dispatch;

import io.causeline.workload.Kind;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.Effect;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;
import org.apache.pekko.persistence.typed.javadsl.SignalHandler;

/** A sharded entity that survives passivation and moves. Each event is its whole new state. */
final class PersistentEntity extends EventSourcedBehavior<Object, Integer, Integer> {
  private final Host host;

  PersistentEntity(Kind kind, long id, Host host) {
    super(PersistenceId.of(kind.title(), Long.toString(id), "-"));
    this.host = host;
  }

  @Override
  public Integer emptyState() {
    return 0;
  }

  @Override
  public CommandHandler<Object, Integer, Integer> commandHandler() {
    return this::handle;
  }

  @Override
  public EventHandler<Integer, Integer> eventHandler() {
    return (state, event) -> event;
  }

  @Override
  public SignalHandler<Integer> signalHandler() {
    return newSignalHandlerBuilder().onSignal(PostStop.instance(), state -> host.stopped()).build();
  }

  private Effect<Integer, Integer> handle(int state, Object told) {
    host.actor().restore(state);
    if (host.actor().defers(Tag.messageOf(told))) {
      return Effect().stash();
    }
    host.step(told);
    if (host.actor().state() == state) {
      host.flush();
      return host.isStopping() ? Effect().stop() : Effect().none();
    }
    return Effect()
        .persist(host.actor().state())
        .thenRun(
            () -> {
              host.lane().persisted();
              host.flush();
            })
        .thenUnstashAll();
  }
}
