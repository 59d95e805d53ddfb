package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.truth.ActorKind;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LivesTest {
  private static final String RULE =
      """
      rule paid {
        when Order sends Release(shipment: s)
        must be preceded by Order sends Ack(shipment: s)
      }
      """;

  private long now = 1_800_000_000_000_000L;

  @ParameterizedTest
  @CsvSource({"false, false, 0", "true, false, 0", "false, true, 1", "true, true, 1"})
  void anIncarnationThatNeverStopsEndsWithItsNode(boolean hasTwin, boolean runsOn, long violations)
      throws IOException, RuleException {
    var schema = new Schema();
    MessageType ack = schema.message("Ack", Field.number("shipment"));
    MessageType release = schema.message("Release", Field.number("shipment"));
    ActorKind orders = schema.entity("Order", Field.number("id"));
    TruthLog west = TruthLog.inMemory(0, "west", schema, () -> now += 10_000);
    TruthLog east = TruthLog.inMemory(1, "east", schema, () -> now += 10_000);
    west.send(west.start(orders, 7), ack, 7L);
    if (hasTwin) {
      west.send(west.start(orders, 7), ack, 8L);
    }
    east.send(east.start(orders, 7), release, 7L);
    if (runsOn) {
      west.start(orders, 8);
    }
    west.close();
    east.close();

    Outcome outcome =
        new Verifier(Truth.of(List.of(west, east)), Duration.ofMillis(1))
            .check(
                RuleCompiler.compile("paid.rules", RULE),
                new Claims(List.of(), List.of(), List.of(), false));

    assertThat(outcome.violations()).isEqualTo(violations);
  }

  /** The run is large enough for several threads. A pause makes its times take two words. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 33})
  void aReceiveMovesUpToItsSendAndNoFurther(long pause) throws IOException {
    var schema = new Schema();
    MessageType ball = schema.message("Ball");
    ActorKind players = schema.entity("Player", Field.number("id"));
    List<TruthLog> logs =
        IntStream.range(0, 8)
            .mapToObj(node -> TruthLog.inMemory(node, "n" + node, schema, () -> now + 50L * node))
            .toList();
    logs.forEach(log -> log.start(players, 0));
    var random = new Random(1);
    long sent = logs.get(0).rootSend(ball);
    for (int turn = 0; turn < 150_000; turn++, now += turn == 1_000 ? pause : 10) {
      TruthLog log = logs.get(random.nextInt(logs.size()));
      log.receive(0, sent);
      sent = turn % 100 == 0 ? log.rootSend(ball) : log.send(0, ball);
    }
    Run logged = RunLoader.load(Truth.of(logs), new Progress(line -> {})).run();
    Run run = RunLoader.load(Truth.of(logs), new Progress(line -> {})).run();

    var unused = new Lives(run);

    for (int event = 0; event < run.size; event++) {
      var least = new LongAccumulator(Math::max, logged.time(event));
      run.forEachPredecessor(event, earlier -> least.accumulate(run.time(earlier)));
      least.accumulate(event > run.laneFirst[run.lane(event)] ? run.time(event - 1) : 0);
      assertThat(run.time(event)).isEqualTo(least.get());
    }
  }
}
