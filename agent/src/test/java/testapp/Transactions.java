package testapp;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.kafka.ConsumerMessage.PartitionOffset;
import org.apache.pekko.kafka.ProducerMessage;
import org.apache.pekko.kafka.ProducerSettings;
import org.apache.pekko.kafka.javadsl.Transactional;
import org.apache.pekko.stream.OverflowStrategy;
import org.apache.pekko.stream.javadsl.Flow;

/** The Kafka connector's transactional stage, with a mock broker. */
public final class Transactions {
  private Transactions() {}

  /** Produces each element, and passes it on. */
  public static <T> Flow<T, T, CompletionStage<Void>> flow(ActorSystem system) throws Exception {
    Serializer<T> empty = (topic, value) -> new byte[0];
    // The stage hangs if its producer is there at once, so that waits for the end of the input.
    var ended = new CompletableFuture<Boolean>();
    var settings =
        ProducerSettings.create(system, empty, empty)
            .withBootstrapServers(new MockBroker("east").address())
            .withEnrichCompletionStage(same -> ended.thenApply(unused -> same))
            // With no offsets to commit, the stage would never resume after its timer.
            .withEosCommitInterval(Duration.ofHours(1));
    return Flow.<T>create()
        .watchTermination((unused, end) -> end.thenRun(() -> ended.complete(true)))
        .buffer(100, OverflowStrategy.fail())
        .map(
            it ->
                ProducerMessage.single(
                    new ProducerRecord<T, T>("copies", it), (PartitionOffset) null))
        .via(Transactional.flow(settings, "copier"))
        .map(it -> ((ProducerMessage.Result<T, T, PartitionOffset>) it).message().record().value());
  }
}
