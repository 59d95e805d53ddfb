import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** Sends ten loads that have no driver and no pilot. */
public final class Loads {
  public static final class Dock extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(it -> {}).build();
    }
  }

  public static void main(String[] arguments) throws Exception {
    ActorSystem system = ActorSystem.create();
    ActorRef dock = system.actorOf(Props.create(Dock.class));
    for (int i = 1; i <= 10; i++) {
      dock.tell(pb.Load.newBuilder().setShipment(i).build(), ActorRef.noSender());
    }
    Thread.sleep(1000);
    system.terminate();
  }
}
