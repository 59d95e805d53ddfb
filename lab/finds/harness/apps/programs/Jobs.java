import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Scanner;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;

/** Sends a Job for each line of its input, and prints how many items each still has. */
public class Jobs {
  record Job(String k, Queue<String> todo) {}

  public static class Worker extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Job.class, job -> System.out.println("ITEMS " + job.todo().size()))
          .build();
    }
  }

  public static void main(String[] arguments) {
    ActorSystem system = ActorSystem.create("jobs");
    ActorRef worker = system.actorOf(Props.create(Worker.class), "worker");
    System.out.println("READY");
    for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
      worker.tell(new Job(in.nextLine(), new ArrayDeque<>(List.of("x"))), ActorRef.noSender());
    }
    system.terminate();
  }
}
