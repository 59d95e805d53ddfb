import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.Behaviors;

/**
 * A thread is renamed between two sends, as ScalaTest renames its own for each suite.
 */
public class Repro {
  record Good() {}

  record Bad() {}

  public static void main(String[] args) throws Exception {
    Thread.currentThread().setName("first-suite");
    ActorSystem<Object> system =
        ActorSystem.create(Behaviors.receiveMessage(message -> Behaviors.same()), "repro");
    system.tell(new Good());
    Thread.sleep(2000);
    Thread.currentThread().setName("second-suite");
    system.tell(new Bad());
    Thread.sleep(500);
    system.terminate();
  }
}
