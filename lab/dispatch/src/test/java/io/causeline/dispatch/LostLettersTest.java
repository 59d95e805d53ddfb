package io.causeline.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import io.causeline.truth.EventKind;
import io.causeline.truth.Surroundings;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.truth.TruthLog;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Kind;
import io.causeline.workload.Load;
import io.causeline.workload.Message;
import io.causeline.workload.World;
import java.util.ArrayList;
import java.util.List;
import org.apache.pekko.actor.typed.ActorSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LostLettersTest {
  private static final String ANY_PORT =
      "pekko.remote.artery.canonical { hostname = 127.0.0.1, port = 0 }";

  /** A member that has downed itself has no actors left, but its load goes on. */
  @Test
  @Timeout(120)
  void aLetterIsLoggedAfterItsRecipientsStopWhenNoActorLives() throws Exception {
    Load load = new Load(100, 1, 0, List.of(), Load.Burst.NONE);
    TruthLog log = TruthLog.inMemory(0, "only", FreightTruth.schema(load), () -> 0);
    Site site = new Site(0, new World(1, load, 100), log, false, new Races(1));
    ActorSystem<Void> system =
        ActorSystem.create(
            site.guardian(),
            "dispatch",
            ConfigFactory.parseString(ANY_PORT).withFallback(ConfigFactory.load()));
    site.awaitRegions();
    system.terminate();
    system.getWhenTerminated().toCompletableFuture().join();

    Message order = new Message.Order(1);
    long send = Lane.ofThread(log, Surroundings.FRAMEWORK).send(order);
    site.locate(Kind.GATEWAY, 0).tell(new Tag(order, send, false, null).attach());

    List<TruthEvent> events = new ArrayList<>();
    Truth.of(List.of(log)).forEachInCausalOrder(events::add);
    TruthEvent letter = theOnly(EventKind.DEAD_LETTER, events);
    assertThat(letter.cause()).isEqualTo(send);
    TruthEvent finding = theOnly(EventKind.WAIT, events);
    assertThat(finding.cause()).isEqualTo(theOnly(EventKind.STOP, events).id());
    assertThat(finding.lane()).isEqualTo(letter.lane());
  }

  private static TruthEvent theOnly(EventKind kind, List<TruthEvent> events) {
    return assertThat(events).filteredOn(event -> event.kind() == kind).singleElement().actual();
  }
}
