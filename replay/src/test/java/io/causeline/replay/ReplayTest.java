package io.causeline.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.truth.ActorKind;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthClock;
import io.causeline.truth.TruthLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayTest {
  private static final int FLOWS = 5_000;
  private static final String RULES =
      """
      show order
      rule paid {
        when Dock sends Release(order: o)
        must be caused by Payment(o) sends Ack(order: o) within 1m
      }
      """;

  private final Schema schema = new Schema();
  private final ActorKind payment = schema.entity("Payment", Field.number("id"));
  private final ActorKind dock = schema.actor("Dock", Field.number("id"));
  private final MessageType capture = schema.message("app.Capture", Field.number("order"));
  private final MessageType ack = schema.message("app.Ack", Field.number("order"));
  private final MessageType hurry = schema.message("app.Hurry", Field.number("order"));
  private final MessageType release = schema.message("app.Release", Field.number("order"));
  private long micros = 1_700_000_000_000_000L;

  /** A dock releases from a timer. One order in a thousand is hurried past its ack. */
  private Truth twoNodes() throws IOException {
    TruthClock clock = () -> micros += 3_000;
    TruthLog bank = TruthLog.inMemory(7, "bank", schema, clock);
    TruthLog yard = TruthLog.inMemory(3, "yard", schema, clock);
    int docking = yard.start(dock, 1);
    for (int order = 1; order <= FLOWS; order++) {
      int paying = bank.start(payment, order);
      long step = bank.receive(paying, yard.rootSend(capture, order));
      bank.aside(paying, step);
      long sent = bank.send(paying, order % 1_000 == 0 ? hurry : ack, order);
      bank.stop(paying);
      yard.receive(docking, sent);
      yard.send(yard.continuation(docking, yard.send(docking, Schema.TIMER)), release, order);
    }
    return Truth.of(List.of(bank, yard));
  }

  private static List<Report> replay(Truth truth) throws RuleException {
    List<Report> reports = new ArrayList<>();
    Outcome outcome =
        Replay.run(
            truth,
            RuleCompiler.compile("paid.rules", RULES),
            new EngineConfig(64 << 20),
            reports::add);
    assertThat(outcome.gaps()).isEmpty();
    assertThat(outcome.counts().values())
        .singleElement()
        .satisfies(counts -> assertThat(counts.held()).isEqualTo(FLOWS - 5));
    return reports;
  }

  @Test
  void findsThePlantedViolationsWithChainsAcrossNodes() throws IOException, RuleException {
    List<Report> reports = replay(twoNodes());
    assertThat(reports)
        .extracting(report -> report.bindings().get("o"))
        .containsExactly(1_000L, 2_000L, 3_000L, 4_000L, 5_000L);
    assertThat(reports.get(0).complete()).isTrue();
    assertThat(reports.get(0).events()).extracting(Event::node).contains("bank", "yard");
    assertThat(reports.get(0).events())
        .extracting(Event::message)
        .containsSubsequence("Capture", "Hurry", "(timer)", "Release");
  }

  @Test
  void givesTheSameReportsEveryTime() throws IOException, RuleException {
    Truth truth = twoNodes();
    assertThat(replay(truth)).isEqualTo(replay(truth));
  }
}
