package io.causeline.bench.mirror;

import java.util.function.LongConsumer;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;

/**
 * Flows that hop between event-sourced entities on two nodes. Each persists an event and then
 * passes the flow on. Ids are texts, and a rule reads a nested one in a third of the messages.
 */
final class Accounts implements LongConsumer {
  private static final EntityTypeKey<Command> ACCOUNT =
      EntityTypeKey.create(Command.class, "Account");

  record Order(String id, long dueAt) {}

  interface Command {
    String shipment();

    Order order();

    int left();
  }

  record Reserve(String shipment, Order order, int left) implements Command {}

  record Approve(String shipment, Order order, int left) implements Command {}

  record Booked(String order) {}

  private final Entities<Command> elsewhere;
  private final LongConsumer arrived;
  private long lastOrder = 1_000_000;

  Accounts(ClusterNode node, LongConsumer arrived) {
    this.arrived = arrived;
    node.host(ACCOUNT, entity -> new Account(entity.getEntityId()));
    elsewhere = new Entities<>(node, ACCOUNT);
  }

  @Override
  public void accept(long dueAt) {
    lastOrder++;
    send("shipment-" + lastOrder, new Order("order-2f6c1a9e-" + lastOrder, dueAt), 5);
  }

  private void send(String shipment, Order order, int left) {
    elsewhere
        .any()
        .tell(
            left % 3 == 0
                ? new Approve(shipment, order, left)
                : new Reserve(shipment, order, left));
  }

  private final class Account extends EventSourcedBehavior<Command, Booked, String> {
    private final Work work = new Work();

    Account(String id) {
      super(PersistenceId.of(ACCOUNT.name(), id));
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public CommandHandler<Command, Booked, String> commandHandler() {
      return (state, command) -> {
        work.perform(command.left());
        return Effect().persist(new Booked(command.order().id())).thenRun(() -> passOn(command));
      };
    }

    @Override
    public EventHandler<String, Booked> eventHandler() {
      return (state, event) -> event.order();
    }

    private void passOn(Command command) {
      if (command.left() == 0) {
        arrived.accept(command.order().dueAt());
      } else {
        send(command.shipment(), command.order(), command.left() - 1);
      }
    }
  }
}
