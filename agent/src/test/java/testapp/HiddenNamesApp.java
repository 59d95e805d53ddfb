package testapp;

import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Address;
import org.apache.pekko.actor.Deploy;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.remote.RemoteScope;

/** Starts actors that are recorded before, or without, the agent seeing whose names they have. */
public final class HiddenNamesApp {
  private static final Semaphore DONE = new Semaphore(0);

  private HiddenNamesApp() {}

  public static void main(String[] arguments) throws InterruptedException {
    String remote =
        "pekko.actor.provider = remote, pekko.remote.use-unsafe-remote-features-outside-cluster = on";
    ActorSystem here = ActorSystem.create("here", Scene.config(remote));
    var there = (ExtendedActorSystem) ActorSystem.create("there", Scene.config(remote));
    Address away = there.provider().getDefaultAddress();
    here.actorOf(Props.create(Classic.Customer.class, () -> new Classic.Customer(away)), "secret");
    Adapter.spawn(here, sendsInItsSetUp(Customer::new, "secret"), "typed-secret").tell("step");
    Adapter.spawn(here, sendsInItsSetUp(Shop::new, "open"), "shop").tell("step");
    DONE.acquire(5);
    System.exit(0);
  }

  private static Behavior<String> sendsInItsSetUp(
      Function<ActorContext<String>, Behavior<String>> behavior, String name) {
    return Behaviors.setup(
        context -> {
          Semaphore born = new Semaphore(0);
          ActorRef child = Adapter.actorOf(context, Props.create(Cart.class), "cart-" + name);
          child.tell((Runnable) born::release, ActorRef.noSender());
          born.acquire();
          Behavior<String> made = behavior.apply(context);
          child.tell((Runnable) DONE::release, ActorRef.noSender());
          return made;
        });
  }

  private static class Shop extends AbstractBehavior<String> {
    Shop(ActorContext<String> context) {
      super(context);
    }

    @Override
    public org.apache.pekko.actor.typed.javadsl.Receive<String> createReceive() {
      return newReceiveBuilder()
          .onAnyMessage(
              step -> {
                DONE.release();
                return this;
              })
          .build();
    }
  }

  private static final class Customer extends Shop {
    Customer(ActorContext<String> context) {
      super(context);
    }
  }

  static final class Cart extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Runnable.class, Runnable::run)
          .matchAny(any -> DONE.release())
          .build();
    }
  }

  private interface Classic {
    final class Customer extends AbstractActor {
      Customer(Address there) {
        Props cart = Props.create(Cart.class).withDeploy(new Deploy(new RemoteScope(there)));
        getContext().actorOf(cart, "remote-cart-secret").tell("step", getSelf());
      }

      @Override
      public Receive createReceive() {
        return receiveBuilder().build();
      }
    }
  }
}
