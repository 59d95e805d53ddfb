import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;

/** Another service beside Quay, with classes of its own. It sends one Seize, and exits. */
public class Customs {
  record Seize(String k) {}

  record Stamp(String k) {}

  record Waybill(String k) {}

  public static void main(String[] arguments) {
    ActorSystem system = ActorSystem.create("customs");
    system.deadLetters().tell(new Seize("contraband"), ActorRef.noSender());
    system.deadLetters().tell(new Stamp("other"), ActorRef.noSender());
    system.terminate();
  }
}
