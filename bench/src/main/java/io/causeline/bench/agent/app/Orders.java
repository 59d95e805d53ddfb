package io.causeline.bench.agent.app;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;

/** As {@link Hops}, between typed actors. A rule reads a nested text in every fourth message. */
public final class Orders implements Workload {
  private final List<ActorRef<Command>> desks = new ArrayList<>();
  private volatile Runnable ended = () -> {};
  private int arrivals;

  record Order(String id) {}

  sealed interface Command {
    Order order();

    int left();
  }

  record Look(Order order, int left) implements Command {}

  record Approve(Order order, int left) implements Command {}

  /** Starts the actors. Persistent ones write nothing, so the journal's time hides nothing. */
  public Orders(boolean persistent) {
    ActorSystem system = Systems.withOneThread();
    for (int i = 0; i < Hops.ACTORS; i++) {
      String name = "desk-" + i;
      Behavior<Command> plain =
          Behaviors.receiveMessage(
              command -> {
                handle(command);
                return Behaviors.same();
              });
      desks.add(Adapter.spawn(system, persistent ? new Desk(name) : plain, name));
    }
  }

  @Override
  public int units() {
    return Hops.FLOWS * Hops.HOPS;
  }

  @Override
  public void spurt(Runnable ended) {
    this.ended = ended;
    for (int flow = 0; flow < Hops.FLOWS; flow++) {
      send(new Order("order-" + (1_000_000 + flow)), Hops.HOPS - 1);
    }
  }

  private void send(Order order, int left) {
    Command command = left % 4 == 0 ? new Approve(order, left) : new Look(order, left);
    desks.get(ThreadLocalRandom.current().nextInt(desks.size())).tell(command);
  }

  private void handle(Command command) {
    if (command.left() > 0) {
      send(command.order(), command.left() - 1);
    } else if (++arrivals % Hops.FLOWS == 0) {
      ended.run();
    }
  }

  private final class Desk extends EventSourcedBehavior<Command, String, String> {
    Desk(String name) {
      super(PersistenceId.ofUniqueId(name));
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public CommandHandler<Command, String, String> commandHandler() {
      return (state, command) -> Effect().none().thenRun(() -> handle(command));
    }

    @Override
    public EventHandler<String, String> eventHandler() {
      return (state, event) -> state;
    }
  }
}
