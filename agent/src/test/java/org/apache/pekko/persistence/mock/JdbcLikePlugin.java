package org.apache.pekko.persistence.mock;

import java.util.List;
import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.persistence.PersistentRepr;
import org.apache.pekko.persistence.query.EventEnvelope;
import org.apache.pekko.persistence.query.Offset;
import org.apache.pekko.stream.javadsl.Sink;
import org.apache.pekko.stream.javadsl.Source;
import org.reactivestreams.Publisher;

/** Stands for a journal's plugin, which has a package of the framework's. */
public final class JdbcLikePlugin {
  private JdbcLikePlugin() {}

  public static CompletionStage<List<EventEnvelope>> fetch(
      Publisher<PersistentRepr> rows, ActorSystem system) {
    return Source.fromPublisher(rows).map(JdbcLikePlugin::envelope).runWith(Sink.seq(), system);
  }

  public static EventEnvelope envelope(PersistentRepr event) {
    return new EventEnvelope(
        Offset.noOffset(),
        event.persistenceId(),
        event.sequenceNr(),
        event.payload(),
        event.timestamp());
  }
}
