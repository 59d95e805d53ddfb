import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Scanner;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** For each line `paid K` or `unpaid K`, a dock releases K, after an ack or without one. */
public class Quay {
  record Pay(String k) {}

  record Ack(String k) {}

  record Release(String k) {}

  record Refund(String k) {}

  public static class Payment extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Pay.class, it -> getSender().tell(new Ack(it.k()), getSelf())).build();
    }
  }

  public static class Dock extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Ack.class, it -> getSelf().tell(new Release(it.k()), getSelf()))
          .match(String.class, k -> getSelf().tell(new Release(k), getSelf()))
          .match(Release.class, it -> System.out.println("RELEASED"))
          .build();
    }
  }

  static Class<?> plugIn;

  public static void main(String[] arguments) throws Exception {
    String plugIns = System.getProperty("plug-ins");
    if (plugIns != null) {
      plugIn = new URLClassLoader(new URL[] {Path.of(plugIns).toUri().toURL()}).loadClass("Plug");
    }
    ActorSystem system = ActorSystem.create("quay");
    ActorRef dock = system.actorOf(Props.create(Dock.class), "dock");
    ActorRef payment = system.actorOf(Props.create(Payment.class), "payment");
    System.out.println("READY");
    for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
      if (in.next().equals("paid")) {
        payment.tell(new Pay(in.next()), dock);
      } else {
        dock.tell(in.next(), ActorRef.noSender());
      }
    }
    system.terminate();
  }
}
