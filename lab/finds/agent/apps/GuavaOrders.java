package app;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ListenableFutureTask;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.pekko.actor.ActorRef;

/** Flows in which Guava puts the Release after the Ack. The arguments name them. */
public class GuavaOrders extends Base {
  static final Executor POOL = Executors.newCachedThreadPool();

  static void step(String flow, String k) {
    ActorRef bank = dock();
    ActorRef dock = dock();
    Runnable ack = () -> bank.tell(new Ack(k), null);
    Runnable release = () -> dock.tell(new Release(k), null);
    switch (flow) {
      case "complete part" -> {
        ListenableFuture<?> paid = Futures.submit(CONTROL ? late(ack) : ack, POOL);
        sleep(30);
        Futures.whenAllComplete(paid).run(release, POOL);
      }
      case "complete task" -> {
        ListenableFuture<?> paid = task(ack);
        sleep(30);
        paid.addListener(release, POOL);
      }
      case "pending task" -> {
        ListenableFuture<?> packed = task(late(() -> {}));
        ack.run();
        then(packed, release, POOL);
      }
      case "sequential executor" -> {
        Executor serial = MoreExecutors.newSequentialExecutor(POOL);
        serial.execute(() -> sleep(CONTROL ? 0 : 200));
        ListenableFuture<?> packed = Futures.submit(late(() -> {}), POOL);
        ack.run();
        then(packed, release, serial);
      }
      default -> throw new IllegalArgumentException(flow);
    }
  }

  static void then(ListenableFuture<?> future, Runnable work, Executor executor) {
    Futures.transform(
        future,
        value -> {
          work.run();
          return value;
        },
        executor);
  }

  static ListenableFuture<?> task(Runnable work) {
    if (CONTROL) {
      return Futures.submit(work, POOL);
    }
    ListenableFutureTask<?> task = ListenableFutureTask.create(work, null);
    POOL.execute(task);
    return task;
  }

  static Runnable late(Runnable work) {
    return () -> {
      sleep(100);
      work.run();
    };
  }

  public static void main(String[] flows) {
    start("");
    for (String flow : flows) {
      flow(flow, k -> step(flow, k), "paid held", "too-early violated");
    }
    end(3000);
  }
}
