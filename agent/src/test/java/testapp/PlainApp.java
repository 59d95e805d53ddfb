package testapp;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.io.Output;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.Scheduler;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.apache.pekko.serialization.SerializationExtension;

/** Prints what must be the same with and without the agent: deliveries, bytes, and a last task. */
public final class PlainApp {
  private static final int SENDERS = 8;
  private static final int RECEIVERS = 4;

  /** A message that all three serializers can write. */
  public record Order(int sender, int number, List<String> lines) implements Serializable {}

  private PlainApp() {}

  /** Takes the number of messages that each sender sends. */
  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          String jackson = "pekko.actor.serialization-bindings.\"" + Order.class.getName() + "\"";
          ActorSystem system = ActorSystem.create("plain", Scene.config(jackson + "=jackson-cbor"));
          System.out.println("deliveries " + deliveries(system, Integer.parseInt(arguments[0])));
          System.out.println("bytes " + bytes(system));
          System.out.println("closing " + closing(system));
        });
  }

  /** A checksum, for each receiver and sender, of the numbers in the order of their arrival. */
  private static String deliveries(ActorSystem system, int count) throws InterruptedException {
    CRC32[] sums = Stream.generate(CRC32::new).limit(SENDERS * RECEIVERS).toArray(CRC32[]::new);
    CountDownLatch arrived = new CountDownLatch(SENDERS * count);
    List<ActorRef> receivers = new ArrayList<>();
    for (int i = 0; i < RECEIVERS; i++) {
      receivers.add(system.actorOf(Props.create(Receiver.class, sums, i * SENDERS, arrived)));
    }
    for (int i = 0; i < SENDERS; i++) {
      int sender = i;
      Doer.once(
          system,
          "sender" + i,
          (got, context) -> {
            for (int number = 0; number < count; number++) {
              Doer.tell(receivers.get(number % RECEIVERS), new Order(sender, number, List.of()));
            }
          });
    }
    arrived.await();
    return Stream.of(sums).map(CRC32::getValue).toList().toString();
  }

  static final class Receiver extends AbstractActor {
    private final CRC32[] sums;
    private final int offset;
    private final CountDownLatch arrived;

    Receiver(CRC32[] sums, int offset, CountDownLatch arrived) {
      this.sums = sums;
      this.offset = offset;
      this.arrived = arrived;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Order.class,
              order -> {
                sums[offset + order.sender()].update(order.number() / RECEIVERS);
                arrived.countDown();
              })
          .build();
    }
  }

  private static String bytes(ActorSystem system) throws IOException {
    Order order = new Order(1, 2, new ArrayList<>(List.of("crate")));
    Object wrapped = Scene.skips("sharding") ? order : new ShardingEnvelope<>("id", order);
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    all.write(SerializationExtension.get(system).serialize(order).get());
    try (ObjectOutputStream java = new ObjectOutputStream(all)) {
      java.writeObject(wrapped);
    }
    Kryo kryo = new Kryo();
    kryo.setRegistrationRequired(false);
    try (Output output = new Output(all)) {
      kryo.writeClassAndObject(output, wrapped);
    }
    return HexFormat.of().formatHex(all.toByteArray());
  }

  /** The scheduler runs a marked task when it closes, and drops any other. */
  private static List<String> closing(ActorSystem system) throws Exception {
    List<String> ran = new CopyOnWriteArrayList<>();
    CountDownLatch armed = new CountDownLatch(1);
    Doer.once(
        system,
        "armer",
        (got, context) -> {
          Scheduler.TaskRunOnClose marked = () -> ran.add("marked");
          system.scheduler().scheduleOnce(Duration.ofHours(1), marked, system.dispatcher());
          Runnable plain = () -> ran.add("plain");
          system.scheduler().scheduleOnce(Duration.ofHours(1), plain, system.dispatcher());
          armed.countDown();
        });
    armed.await();
    system.terminate();
    system.getWhenTerminated().toCompletableFuture().get();
    return ran;
  }
}
