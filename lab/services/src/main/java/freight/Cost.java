package freight;

import com.typesafe.config.ConfigFactory;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.http.javadsl.Http;
import org.apache.pekko.http.javadsl.model.HttpRequest;
import org.apache.pekko.http.javadsl.model.HttpResponse;

/**
 * Prints the processor time that the JVM's Java threads take to publish a record, to read it, and to
 * make and serve an HTTP call.
 */
public final class Cost {
  private static final int ROUNDS = 300;
  private static final int WARM_ROUNDS = 200;
  private static final int RECORDS = 2_000;
  private static final int WARM_CALLS = 240_000;
  private static final int JVMS = 4;
  private static final int AT_ONCE = 16;

  private Cost() {}

  public static void main(String[] args) throws Exception {
    // A JVM with no actor system is not recorded.
    var system = ActorSystem.create("cost", ConfigFactory.defaultReference());
    Map<String, Object> settings = Map.of("bootstrap.servers", args[0]);
    var partition = new TopicPartition("cost-" + ProcessHandle.current().pid(), 0);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    var text = new StringDeserializer();
    var consumer = new KafkaConsumer<>(settings, text, text);
    consumer.assign(List.of(partition));
    consumer.seek(partition, 1);
    producer.send(new ProducerRecord<>(partition.topic(), 0, "", "first")).get();
    long publishing = 0;
    long reading = 0;
    for (int round = 0; round < ROUNDS; round++) {
      long begun = nanos();
      for (int i = 0; i < RECORDS; i++) {
        producer.send(new ProducerRecord<>(partition.topic(), 0, "key", "value"));
      }
      producer.flush();
      long published = nanos();
      for (int read = 0; read < RECORDS; ) {
        for (var record : consumer.poll(Duration.ofSeconds(10))) {
          read += record.value().isEmpty() ? 0 : 1;
        }
      }
      if (round >= WARM_ROUNDS) {
        publishing += published - begun;
        reading += nanos() - published;
      }
      Thread.sleep(20);
    }
    long records = (long) RECORDS * (ROUNDS - WARM_ROUNDS);
    HttpRequest request = serve(system, Integer.parseInt(args[1]));
    microsOfCall(system, request, AT_ONCE, calls -> calls < WARM_CALLS);
    long lone = microsOfCall(system, request, 1, forSeconds(4));
    joinOthers(args[2], Path.of(args[3]));
    System.out.printf(
        "publish %d ns, read %d ns, call %d us; on one core: call %d us, among %d at once %d us%n",
        publishing / records,
        reading / records,
        lone,
        microsOfCall(system, request, 1, forSeconds(12)),
        AT_ONCE,
        microsOfCall(system, request, AT_ONCE, forSeconds(12)));
    System.exit(0);
  }

  /**
   * Moves to one core, and waits until all JVMs have. On several cores, most of a call's time goes to
   * waking threads. And a core's speed varies by more than an agent adds, so all must share it.
   */
  private static void joinOthers(String core, Path arrivals) throws Exception {
    String self = Long.toString(ProcessHandle.current().pid());
    var taskset = new ProcessBuilder("taskset", "-apc", core, self);
    if (taskset.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor() != 0) {
      throw new IllegalStateException("taskset failed");
    }
    Files.createDirectories(arrivals.resolve(self));
    for (var patience = forSeconds(300); arrivals.toFile().list().length < JVMS; Thread.sleep(50)) {
      if (!patience.test(0)) {
        throw new IllegalStateException("another JVM did not come");
      }
    }
  }

  private static IntPredicate forSeconds(int seconds) {
    long end = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    return calls -> System.nanoTime() < end;
  }

  private static HttpRequest serve(ActorSystem system, int port) {
    Http http = Http.get(system);
    http.newServerAt(Setup.HOST, port)
        .bindSync(request -> HttpResponse.create().withEntity("paid"))
        .toCompletableFuture()
        .join();
    return HttpRequest.GET("http://" + Setup.HOST + ":" + port + "/");
  }

  private static long microsOfCall(
      ActorSystem system, HttpRequest request, int atOnce, IntPredicate goesOn) {
    Http http = Http.get(system);
    long begun = nanos();
    int calls = 0;
    for (; goesOn.test(calls); calls += atOnce) {
      Stream.generate(() -> http.singleRequest(request).toCompletableFuture())
          .limit(atOnce)
          .toList()
          .forEach(response -> response.join().discardEntityBytes(system));
    }
    return (nanos() - begun) / calls / 1000;
  }

  private static long nanos() {
    var threads = ManagementFactory.getThreadMXBean();
    long sum = 0;
    for (long id : threads.getAllThreadIds()) {
      sum += Math.max(0, threads.getThreadCpuTime(id));
    }
    return sum;
  }
}
