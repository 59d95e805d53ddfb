package io.causeline.workload;

import io.causeline.workload.Message.Arrival;
import io.causeline.workload.Message.Order;
import io.causeline.workload.Message.Telemetry;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The outside world, in open loop: orders, truck arrivals and telemetry, paced so that the messages
 * they set off come at the load's rate, whether or not the system keeps up.
 *
 * <p>Waits are counted in messages, so the sequence depends on the seed alone and a burst speeds up
 * the whole of life. When the time is up no flow starts, and the waiting trucks arrive in turn, at
 * the same rate.
 */
public final class Generator {
  /** Takes a message for a gateway. Messages with one key must go to one gateway, in order. */
  public interface Sink {
    void accept(long key, Message message);
  }

  // The messages that each outside event sets off, on average.
  private static final double ORDER_COST = 11;
  private static final double ARRIVAL_COST = 17.9;
  private static final double TELEMETRY_COST = 6;

  /** The slowest script ends this long after its order, and so does its deadline. */
  public static final double TAIL_SECONDS = 8.5;

  private static final double MIN_NEAR_MISS_RATE = 0.005;

  private record Waiting(double dueAt, long shipment) implements Comparable<Waiting> {
    @Override
    public int compareTo(Waiting other) {
      return Double.compare(dueAt, other.dueAt);
    }
  }

  private final World world;
  private final Load load;
  private final int lanes;
  private final List<Script> bugs;
  private final List<Script> nearMisses;
  private final long[] planted = new long[Script.values().length];
  private final PriorityQueue<Waiting> waiting = new PriorityQueue<>();
  private long nextFlow;
  private long nextReading;
  private double spent;
  private double elapsed;

  /** One of {@code lanes} generators that share the load evenly. */
  public Generator(World world, Load load, int lane, int lanes) {
    this.world = world;
    this.load = load;
    this.lanes = lanes;
    bugs = load.bugs().isEmpty() ? Script.deck(Script.Outcome.BUG, world.seed()) : load.bugs();
    nearMisses = Script.deck(Script.Outcome.NEAR_MISS, world.seed());
    nextFlow = lane + 1L;
    nextReading = lane;
  }

  /** Passes over so many flows, so that a later load uses none of an earlier one's shipments. */
  public void skip(long flows) {
    nextFlow += flows;
  }

  /** Emits what is due so many seconds into the run, but at most {@code limit} events. */
  public void advanceTo(double seconds, int limit, Sink sink) {
    elapsed = seconds;
    double budget = load.messagesBy(seconds) / lanes;
    for (int i = 0; i < limit && spent < budget && !isExhausted(); i++) {
      if (!waiting.isEmpty() && (waiting.element().dueAt() <= spent || isClosed())) {
        long shipment = waiting.remove().shipment();
        sink.accept(shipment, new Arrival(shipment));
        spent += ARRIVAL_COST;
        telemetry(sink);
      } else {
        order(sink);
      }
    }
  }

  /** Starts one healthy flow outside the load, with no wait, to bring a cold host up to speed. */
  public void warmUp(Sink sink) {
    long shipment = start(Script.PLAIN, sink);
    if (world.waitsForTruck(shipment)) {
      sink.accept(shipment, new Arrival(shipment));
    }
  }

  /** How many seconds' worth of the load was due at the last advance, and is not yet emitted. */
  public double secondsBehind() {
    double due = load.messagesBy(Math.min(elapsed, load.seconds()));
    double lastSecond = due - load.messagesBy(Math.min(elapsed, load.seconds()) - 1);
    return isClosed()
        ? 0
        : Math.max(0, due - spent * lanes) / Math.max(lastSecond, (double) load.rate());
  }

  /** This generator's share of the messages from the end of the ramp until flows stop starting. */
  public long dueAfterRamp() {
    return Math.round((load.messagesBy(load.seconds()) - load.messagesBy(0)) / lanes);
  }

  /** Whether everything has been emitted, and the slowest flow has had its time. */
  public boolean isDone() {
    return isExhausted() && elapsed > load.seconds() + TAIL_SECONDS;
  }

  /** How many flows of that script have been started. */
  public long planted(Script script) {
    return planted[script.ordinal()];
  }

  private boolean isClosed() {
    return spent >= load.messagesBy(load.seconds()) / lanes;
  }

  private boolean isExhausted() {
    return waiting.isEmpty() && isClosed();
  }

  private long start(Script script, Sink sink) {
    long shipment = script.shipment(nextFlow);
    nextFlow += lanes;
    planted[script.ordinal()]++;
    sink.accept(shipment, new Order(shipment));
    return shipment;
  }

  private void order(Sink sink) {
    long shipment = start(script(nextFlow), sink);
    if (world.waitsForTruck(shipment)) {
      waiting.add(new Waiting(spent + world.waitSeconds(shipment) * load.rate() / lanes, shipment));
    } else {
      spent += ARRIVAL_COST - 2;
      telemetry(sink);
    }
    spent += ORDER_COST + world.extraMessages(shipment);
    telemetry(sink);
  }

  private Script script(long flow) {
    if (load.bugRate() > 0) {
      long every = Math.round(1 / load.bugRate());
      if (world.isPicked(flow, every)) {
        return bugs.get((int) (flow / every % bugs.size()));
      }
    }
    long every = Math.max(5, Math.round(1 / Math.max(MIN_NEAR_MISS_RATE, 3.5 * load.bugRate())));
    return world.isPicked(flow, every)
        ? nearMisses.get((int) (flow / every % nearMisses.size()))
        : Script.PLAIN;
  }

  /** The first round calls every truck, which brings the whole fleet to life. */
  private void telemetry(Sink sink) {
    long reading = nextReading;
    nextReading += lanes;
    long truck = reading < world.trucks() ? reading : world.truck(reading);
    sink.accept(reading, new Telemetry(truck, reading));
    spent += TELEMETRY_COST;
  }
}
