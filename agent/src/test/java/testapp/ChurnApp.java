package testapp;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.PoisonPill;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.Terminated;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.sharding.ClusterSharding;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.stream.javadsl.Sink;
import org.apache.pekko.stream.javadsl.Source;

/** Creates and stops actors of each sort, and prints how much the heap has grown. */
public final class ChurnApp {
  private static final int AT_ONCE = 1000;

  private final ActorSystem system;
  private final ActorRef region;
  private final ActorRef watcher;
  private final Semaphore room = new Semaphore(AT_ONCE);
  private int entityIds;

  private ChurnApp() {
    system = ActorSystem.create("churn", Scene.config("pekko.actor.provider = cluster"));
    Cluster.get(system).join(RemoteScenes.addressOf(system));
    watcher = system.actorOf(Props.create(Watcher.class, room));
    region =
        ClusterSharding.get(system)
            .start(
                "Mayfly",
                Props.create(Mayfly.class, room),
                new ShardRegion.HashCodeMessageExtractor(4) {
                  @Override
                  public String entityId(Object message) {
                    return message instanceof Integer id ? id.toString() : null;
                  }
                });
  }

  /** Takes the numbers of children, of entities, and of top-level actors and streams. */
  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ChurnApp app = new ChurnApp();
          app.churn(AT_ONCE * 5, AT_ONCE * 5, AT_ONCE);
          long before = heapInUse();
          int[] counts = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
          app.churn(counts[0], counts[1], counts[2]);
          System.out.println("growth " + (heapInUse() - before));
        });
  }

  /** Each permit comes back only with a notice of termination, so a lost one hangs the run. */
  private void churn(int children, int entities, int topLevel) throws InterruptedException {
    for (int i = 0; i < children; i++) {
      room.acquire();
      Doer.tell(watcher, "spawn");
    }
    for (int i = 0; i < entities; i++) {
      room.acquire();
      Doer.tell(region, entityIds++);
    }
    for (int i = 0; i < topLevel; i++) {
      room.acquire(2);
      Doer.tell(watcher, system.actorOf(Watcher.MORTAL));
      CompletionStage<?> unused =
          Source.single(i).runWith(Sink.ignore(), system).thenRun(room::release);
    }
    room.acquire(AT_ONCE);
    room.release(AT_ONCE);
  }

  private static long heapInUse() throws InterruptedException {
    for (int i = 0; i < 3; i++) {
      Thread.sleep(200);
      System.gc();
    }
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  static final class Watcher extends AbstractActor {
    static final Props MORTAL = Doer.props((got, context) -> {});

    private final Semaphore room;

    Watcher(Semaphore room) {
      this.room = room;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(String.class, spawn -> end(getContext().actorOf(MORTAL)))
          .match(ActorRef.class, this::end)
          .match(Terminated.class, notice -> room.release())
          .build();
    }

    private void end(ActorRef actor) {
      getContext().watch(actor);
      getContext().stop(actor);
    }
  }

  static final class Mayfly extends AbstractActor {
    private final Semaphore room;

    Mayfly(Semaphore room) {
      this.room = room;
    }

    @Override
    public Receive createReceive() {
      Object passivate = new ShardRegion.Passivate(PoisonPill.getInstance());
      return receiveBuilder()
          .matchAny(id -> getContext().getParent().tell(passivate, getSelf()))
          .build();
    }

    @Override
    public void postStop() {
      room.release();
    }
  }
}
