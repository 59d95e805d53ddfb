package io.causeline.dispatch;

import io.causeline.workload.Message;
import io.causeline.workload.Script;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts two harmless races that timing decides, and that the seed does not plant. */
final class Races {
  private record Source(long pricingActor, long generator) {}

  private final int generators;
  private final Map<Source, Long> latestFlows = new ConcurrentHashMap<>();
  private final LongAdder overtaken = new LongAdder();
  private final LongAdder earlyTrucks = new LongAdder();

  Races(int generators) {
    this.generators = generators;
  }

  /** An order is overtaken if a later one from its generator reached the pricing actor first. */
  void received(long actor, Message message) {
    if (message instanceof Message.GetQuote request) {
      long flow = Script.flowOf(request.shipment());
      if (latestFlows.merge(new Source(actor, flow % generators), flow, Math::max) > flow) {
        overtaken.increment();
      }
    }
  }

  /** A shipment stashes its truck's arrival only if that comes before the payment's ack. */
  void stashed(Message message) {
    if (message instanceof Message.Arrive arrive && Script.of(arrive.shipment()) == Script.PLAIN) {
      earlyTrucks.increment();
    }
  }

  /** The counts since the last call. */
  String takeCounts() {
    return overtaken.sumThenReset()
        + " orders overtaken, "
        + earlyTrucks.sumThenReset()
        + " trucks early";
  }
}
