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
import io.causeline.engine.plan.Answer;
import io.causeline.recorder.ElementCauses;
import io.causeline.recorder.Read;
import io.causeline.report.RuleCounts;
import io.causeline.rules.RuleException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Streams pass elements between a journal, topics and actors at random. The test keeps count of
 * what each owes to a payment's ack, and the verdicts must agree.
 */
class RandomStreamsTest {
  private static final String RULES =
      """
      rule through {
        when Dock sends Release(shipment: s)
        must be preceded by Payment(s) persists Ack(shipment: s) through Shipment(s) within 5s
      }
      rule caused {
        when Dock sends Release(shipment: s)
        must be caused by Payment(s) persists Ack(shipment: s) within 5s
      }""";

  /** Whether the ack leads to something by an allowed path, and whether it causes that. */
  private record Past(Answer through, Answer caused) {
    static final Past NONE = new Past(Answer.NO, Answer.NO);

    Past or(Past other) {
      return new Past(through.or(other.through), caused.or(other.caused));
    }

    Past possibly() {
      return new Past(through.and(Answer.UNKNOWN), caused.and(Answer.UNKNOWN));
    }
  }

  private record Traced<T>(T thing, Past past) {}

  @Test
  void verdictsFollowEachElementsCauses() throws RuleException {
    Set<Answer> seen = EnumSet.noneOf(Answer.class);
    for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
      Run run = new Run(seed);
      Past truth = run.play();
      run.check("through", truth.through);
      run.check("caused", truth.caused);
      seen.add(truth.through);
    }
    assertThat(seen).hasSize(3);
  }

  private static final class Run {
    private final Scene scene = new Scene(RULES);
    private final int seed;
    private final SplittableRandom random;
    private final List<Traced<Read>> written = new ArrayList<>();
    private final boolean hasUnknownStages;

    Run(int seed) throws RuleException {
      this.seed = seed;
      random = new SplittableRandom(seed);
      hasUnknownStages = random.nextBoolean();
      scene.pass(ofSeconds(6));
    }

    private final class Flow {
      final Scene.Node node;
      final PlayedStream stream;
      final List<Traced<ElementCauses>> elements = new ArrayList<>();
      Past ofAll = Past.NONE;

      Flow(Scene.Node node) {
        this.node = node;
        stream = new PlayedStream(node);
        receive(node.thread("main").sends("first"), Past.NONE);
      }

      void receive(Sent message, Past past) {
        elements.add(new Traced<>(stream.receives(message), past));
        ofAll = ofAll.or(past);
      }

      void read(Traced<Read> read) {
        if (isUnknownStage()) {
          stream.actsFor(ElementCauses.UNKNOWN).records(polls(read.thing));
        } else {
          elements.add(new Traced<>(stream.reads(reads(read.thing)), read.past));
        }
        ofAll = ofAll.or(read.past);
      }

      Traced<ElementCauses> any() {
        return isUnknownStage()
            ? new Traced<>(ElementCauses.UNKNOWN, ofAll.possibly())
            : pick(elements);
      }

      Traced<Strand> act() {
        Traced<ElementCauses> one = any();
        Traced<ElementCauses> other = random.nextInt(3) == 0 ? any() : one;
        return new Traced<>(
            stream.actsFor(stream.groups(one.thing, other.thing)), one.past.or(other.past));
      }

      void publish() {
        Traced<Strand> acting = act();
        place(node, acting.thing.records(publishes("paid")), acting.past);
      }
    }

    Past play() {
      Entity payment = scene.east.start("Payment", 7);
      Entity shipment = scene.west.start("Shipment", 7);
      Entity truck = scene.west.start("Truck", 1);
      Flow outbox = new Flow(scene.east);
      List<Flow> flows = List.of(new Flow(scene.west), new Flow(scene.west));
      payment.wakes().writes(1, PROOF);
      written.add(new Traced<>(event(1, PROOF), Past.NONE));
      outbox.receive(payment.wakes().sends("requested"), Past.NONE);
      Sent stored = payment.wakes().records(stores(2));
      written.add(new Traced<>(event(2, PROOF), new Past(Answer.YES, Answer.YES)));
      Answer ofShipment = Answer.NO;
      int moves = random.nextInt(1, 14);
      int confirmedAt = random.nextInt(moves);
      for (int move = 0; move < moves; move++) {
        if (move == confirmedAt) {
          payment.wakes().records(persists(new Ack(7), 2, stored));
          outbox.receive(payment.sends("captured"), new Past(Answer.YES, Answer.NO));
        }
        switch (random.nextInt(9)) {
          case 0 -> outbox.read(pick(written));
          case 1 -> outbox.publish();
          case 2, 3 -> pick(flows).read(pick(written));
          case 4 -> pick(flows).publish();
          case 5 -> {
            Traced<Strand> from = pick(flows).act();
            ofShipment = ofShipment.or(from.past.through);
            Sent on = shipment.receives(from.thing.sends("news")).sends("on");
            pick(flows).receive(on, new Past(ofShipment, from.past.caused));
          }
          case 6 -> {
            Traced<Strand> from = pick(flows).act();
            Sent on = truck.receives(from.thing.sends("news")).sends("on");
            pick(flows).receive(on, new Past(Answer.NO, from.past.caused));
          }
          case 7 -> {
            Traced<Read> copied = pick(written);
            Strand poller = scene.west.thread("poller");
            poller.records(polls(copied.thing));
            place(
                scene.west,
                poller.records(publishes("paid")),
                new Past(copied.past.through, copied.past.possibly().caused));
          }
          default -> scene.pass(ofMillis(150));
        }
      }
      Traced<Strand> last = pick(flows).act();
      scene.west.start("Dock", 1).receives(last.thing.sends("paid")).sends(new Release(7));
      scene.pass(ofSeconds(12));
      return last.past;
    }

    private void place(Scene.Node node, Sent write, Past past) {
      long offset = 100L + written.size();
      node.thread("network").records(placed(write, offset, ONCE));
      written.add(new Traced<>(record("paid", offset, PROOF), past));
    }

    private boolean isUnknownStage() {
      return hasUnknownStages && random.nextInt(4) == 0;
    }

    private <T> T pick(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }

    /** Behind an unknown stage the monitors may doubt more than this count does. */
    void check(String rule, Answer truth) {
      RuleCounts counts = scene.counts(rule);
      Answer verdict = counts.unchecked() > 0 ? Answer.UNKNOWN : Answer.of(counts.held() > 0);
      assertThat(counts.held() + counts.violated() + counts.unchecked()).isOne();
      assertThat(verdict)
          .as("%s, with seed %d", rule, seed)
          .isIn(truth, truth == Answer.NO && hasUnknownStages ? Answer.UNKNOWN : truth);
    }
  }
}
