package io.causeline.engine;

import static io.causeline.engine.Services.PROOF;
import static io.causeline.engine.Services.event;
import static io.causeline.engine.Services.persists;
import static io.causeline.engine.Services.placed;
import static io.causeline.engine.Services.polls;
import static io.causeline.engine.Services.publishes;
import static io.causeline.engine.Services.reads;
import static io.causeline.engine.Services.record;
import static io.causeline.engine.Services.stores;
import static io.causeline.wire.WriteOutcome.ONCE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.Scene.Sent;
import io.causeline.engine.Scene.Strand;
import io.causeline.recorder.BuiltIn;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Witnesses decide a correct flow across a crossing, and no flow that a search would not. */
class CrossingWitnessTest {
  private final Scene scene =
      new Scene(
          """
          rule paid {
            when Dock sends Release(shipment: s)
            must be preceded by Payment(s) persists Ack(shipment: s) through Shipment(s) within 5s
          }""");

  CrossingWitnessTest() throws RuleException {}

  @ParameterizedTest
  @CsvSource({
    "journal, stream",
    "journal, thread",
    "step, stream",
    "step, thread",
    "task, stream",
    "outbox, stream",
    "producer, thread"
  })
  void aCorrectFlowNeedsNoQuestion(String writer, String reader) {
    play(writer, reader);

    assertThat(verdict()).isEqualTo("held");
    assertThat(scene.engine.questions()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "earlier, stream, violated",
    "stranger, stream, violated",
    "stranger's task, stream, violated",
    "step, stranger, violated",
    "step, thread between, violated",
    "unknown stage, stream, unchecked",
    "unknown outbox, stream, unchecked",
    "step, unknown stage, unchecked",
    "step, later stream, unchecked",
    "twins, stream, unchecked"
  })
  void noOtherFlowHolds(String writer, String reader, String verdict) {
    play(writer, reader);

    assertThat(verdict()).isEqualTo(verdict);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600, 900})
  void aReportWaitsForAnOffsetThatCameWhileItsKeyWasAsking(int millis) throws RuleException {
    Scene slow =
        new Scene(
            """
            rule crossed {
              when Dock sends Release(shipment: s)
              must not be preceded by Payment(s) sends Ack(shipment: s) within 5s
            }""");
    slow.pass(ofSeconds(6));
    slow.delayMessages(ofMillis(100));
    List<Sent> writes = new ArrayList<>();
    List<Sent> news = new ArrayList<>();
    for (int s = 1; s <= 4; s++) {
      Entity payment = slow.east.start("Payment", s);
      payment.wakes().sends(new Ack(s));
      writes.add(payment.records(publishes("paid")));
      Strand poller = slow.west.thread("poller");
      poller.records(polls(record("paid", s, PROOF)));
      news.add(poller.sends("paid"));
    }
    slow.pass(ofMillis(100));
    for (int s = 1; s <= 4; s++) {
      slow.west.start("Dock", s).receives(news.get(s - 1)).sends(new Release(s));
    }
    slow.pass(ofMillis(millis));
    for (int s = 1; s <= 4; s++) {
      slow.east.thread("network").records(placed(writes.get(s - 1), s, ONCE));
    }
    slow.pass(ofSeconds(15));

    assertThat(slow.gaps()).isEmpty();
    assertThat(slow.reports()).hasSize(4);
  }

  private void play(String writer, String reader) {
    scene.pass(ofSeconds(6));
    write(writer);
    scene.pass(ofMillis(1_500));
    var read = writer.equals("journal") ? event(2, PROOF) : record("paid", 17, PROOF);
    Strand from =
        reader.equals("unknown stage") ? scene.west.streamStep() : scene.west.thread("poller");
    if (reader.equals("stream")) {
      PlayedStream stream = new PlayedStream(scene.west);
      from = stream.actsFor(stream.reads(reads(read)));
    } else {
      from.records(polls(read));
    }
    Sent paid = from.sends("paid");
    Entity shipment = scene.west.start("Shipment", 7);
    Sent request = shipment.receives(paid).sends("release");
    request =
        switch (reader) {
          case "stranger" -> scene.west.start("Truck", 1).receives(request).sends("on");
          case "thread between" -> scene.west.task(request).sends("on");
          case "later stream" -> scene.west.streamStart().takes(paid).sends("on");
          default -> request;
        };
    scene.west.start("Dock", 1).receives(request).sends(new Release(7));
    scene.pass(ofSeconds(8));
  }

  private void write(String writer) {
    Entity payment = scene.east.start("Payment", 7);
    Entity truck = scene.east.start("Truck", 2);
    Sent stored = payment.wakes().records(stores(2));
    if (writer.equals("earlier")) {
      place(payment.records(publishes("paid")));
    }
    payment.wakes().records(persists(new Ack(7), 2, stored));
    Sent news = payment.sends(BuiltIn.TASK);
    PlayedStream stream = new PlayedStream(scene.east);
    switch (writer) {
      case "step" -> place(payment.records(publishes("paid")));
      case "twins" -> {
        place(payment.records(publishes("paid")));
        publish(scene.east.thread("other"));
        place(payment.records(publishes("paid")));
      }
      case "task" -> publish(scene.east.task(payment));
      case "outbox" -> publish(stream.actsFor(stream.reads(reads(event(2, PROOF)))));
      case "producer" -> publish(stream.actsFor(stream.receives(news)));
      case "stranger" -> place(truck.receives(news).records(publishes("paid")));
      case "stranger's task" -> publish(scene.east.task(truck.receives(news)));
      case "unknown stage" -> publish(scene.east.streamStart().takes(news));
      case "unknown outbox" -> {
        Strand step = scene.east.streamStep();
        step.records(polls(event(2, PROOF)));
        publish(step);
      }
      default -> {}
    }
  }

  private void publish(Strand strand) {
    place(strand.records(publishes("paid")));
  }

  private void place(Sent write) {
    scene.east.thread("network").records(placed(write, 17, ONCE));
  }

  private String verdict() {
    RuleCounts counts = scene.counts("paid");
    return counts.held() > 0
        ? "held"
        : counts.violated() > 0 ? "violated" : counts.unchecked() > 0 ? "unchecked" : "none";
  }
}
