package io.causeline.simulation;

import static io.causeline.simulation.Timeline.MILLI;
import static io.causeline.simulation.Timeline.SECOND;

import io.causeline.ledger.StoredRules;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Shipments that pass through actors on random nodes. Each shipment has actors of its own, so
 * nothing is ordered by accident, and the oracle can tell from a few facts which rules it broke.
 */
final class Workload {
  static final String RULES =
      """
      show id

      actor Shipment = name "Shipment-*"
      actor Payment = name "Payment-*"
      actor Dock = name "Dock-*"
      actor Truck = name "Truck-*"

      rule paid {
        history from any receives Book(id: s) until any sends Done(id: s)
        when Dock sends Release(id: s)
        must be preceded by Payment sends Ack(id: s)
      }

      rule confirmed {
        when Dock sends Release(id: s)
        must be followed by Truck sends Confirm(id: s) within 2s
      }

      rule kept {
        when Dock sends Release(id: s)
        must not be preceded by Shipment sends Cancel(id: s) within 1m
      }
      """;

  /** Rules whose matches stay open through several faults. See {@link #hasLongFlows}. */
  private static final String LONG_RULES =
      """
      rule billed {
        history from any receives Book(id: s) until any sends Done(id: s)
        when Dock sends Release(id: s)
        must be followed by Shipment sends Bill(id: s)
      }
      rule billed-soon {
        when Dock sends Release(id: s)
        must be followed by Shipment sends Bill(id: s) within 25s
      }
      """;

  /** A rule that edits add, change and remove. It is broken just when "confirmed" is. */
  static final List<String> SPARE_FORMS =
      List.of(
          "",
          "rule spare { when Dock sends Release(id: s)"
              + " must be followed by Truck sends Confirm(id: s) within 2s }",
          "rule spare { when Dock sends Release(id: s)"
              + " must be followed by any sends Confirm(id: s) within 2s }");

  /** Short, so that runs outlast it. */
  static final long SEARCH_MICROS = 18 * SECOND;

  /** Six for each shipment, of which one is booked about every 63 ms. */
  static final long MESSAGES_PER_SLICE = 10;

  static final List<String> RULE_NAMES = List.of("paid", "confirmed", "kept");

  record Book(long id) {}

  record Pay(long id) {}

  record Ack(long id) {}

  record Cancel(long id) {}

  record Go(long id) {}

  record Release(long id) {}

  record Confirm(long id) {}

  record Bill(long id) {}

  record Done(long id) {}

  private final World world;
  private final Timeline timeline;
  private final Context context = new Context();
  final List<Shipment> shipments = new ArrayList<>();

  /** Set it before the monitors start. Shipments then go on for up to 40 s after their release. */
  boolean hasLongFlows;

  /** What really happened to one shipment. Times are on the clock of the node concerned. */
  final class Shipment {
    final long id = shipments.size() + 1L;
    final long bookedAt = timeline.now();
    final boolean racesAck = world.dice.chance(0.08);
    final boolean cancelled = world.dice.chance(0.05);
    final boolean unbilled = hasLongFlows && world.dice.chance(0.5);
    long releasedAt;
    long trueReleasedAt;
    String releasedOn = "";
    long confirmedAt;
    long doneAt;
    private final Map<String, Actor> actors = new HashMap<>();
    private final Set<String> started = new HashSet<>();

    private record Actor(SimAgent node, ActorState state) {}

    private void begin() {
      for (String kind : List.of("Shipment", "Payment", "Dock", "Truck")) {
        List<SimAgent> nodes =
            world.agents.stream().filter(it -> it.running() && !it.isBystander).toList();
        if (nodes.isEmpty()) {
          return;
        }
        var state = new ActorState(null, kind + "-" + id, Object.class, () -> "");
        actors.put(kind, new Actor(nodes.get(world.dice.below(nodes.size())), state));
      }
      actor("Shipment").node().recorder().root(context, "main", new Book(id));
      deliver("Shipment", new Book(id), 0, this::booked);
    }

    private void booked() {
      if (cancelled) {
        actor("Shipment").node().recorder().send(context, new Cancel(id));
      }
      send("Shipment", "Payment", new Pay(id), 0, this::paying);
      if (racesAck) {
        go();
      }
    }

    private void paying() {
      send("Payment", "Shipment", new Ack(id), 0, racesAck ? () -> {} : this::go);
    }

    /** Some releases come so long after their ack that only the key's state remembers it. */
    private void go() {
      // That an ack is missing can be shown only while a search would reach it.
      long longest = racesAck ? SEARCH_MICROS / 2 : SEARCH_MICROS * 3 / 2;
      long wait = world.dice.chance(0.3) ? world.dice.between(SECOND, longest) : 0;
      send("Shipment", "Dock", new Go(id), wait, this::releasing);
    }

    private void releasing() {
      trueReleasedAt = timeline.now();
      releasedOn = actor("Dock").node().name;
      long wait = world.dice.chance(0.1) ? 2_500 * MILLI : world.dice.between(0, 1_500 * MILLI);
      send("Dock", "Truck", new Release(id), wait, this::confirming);
      releasedAt = Stamp.clock(context.stampBits());
    }

    private void confirming() {
      confirmedAt = actor("Truck").node().clock();
      long wait = hasLongFlows ? world.dice.between(0, 40 * SECOND) : 50 * MILLI;
      send("Truck", "Shipment", new Confirm(id), wait, this::ending);
    }

    private void ending() {
      SimAgent node = actor("Shipment").node();
      if (hasLongFlows && !unbilled) {
        node.recorder().send(context, new Bill(id));
      }
      node.recorder().send(context, new Done(id));
      doneAt = Stamp.clock(context.stampBits());
    }

    private void send(String from, String to, Object message, long wait, Runnable handler) {
      actor(from).node().recorder().send(context, message);
      deliver(to, message, wait, handler);
    }

    private void deliver(String to, Object message, long wait, Runnable handler) {
      long stampId = context.stampId();
      long stampBits = context.stampBits();
      Actor receiver = actor(to);
      timeline.after(
          wait + world.latency(),
          () -> {
            if (receiver.node().running()) {
              context.push();
              if (started.add(to)) {
                receiver.node().recorder().start(context, receiver.state(), 0, 0);
              }
              receiver
                  .node()
                  .recorder()
                  .step(context, receiver.state(), message, stampId, stampBits);
              handler.run();
              context.pop();
            }
          });
    }

    private Actor actor(String kind) {
      return Objects.requireNonNull(actors.get(kind));
    }
  }

  Workload(World world) {
    this.world = world;
    timeline = world.timeline;
  }

  List<String> ruleNames() {
    List<String> names = new ArrayList<>(RULE_NAMES);
    names.addAll(hasLongFlows ? List.of("billed", "billed-soon") : List.of());
    return names;
  }

  List<StoredRules.Definition> definitions() {
    return ruleNames().stream().map(name -> new StoredRules.Definition(name, "")).toList();
  }

  String rules(int form) {
    return RULES + (hasLongFlows ? LONG_RULES : "") + SPARE_FORMS.get(form);
  }

  List<StoredRules.Definition> definitions(int form) {
    List<StoredRules.Definition> all = new ArrayList<>(definitions());
    if (!SPARE_FORMS.get(form).isEmpty()) {
      all.add(new StoredRules.Definition("spare", "form " + form));
    }
    return all;
  }

  void book() {
    Shipment shipment = new Shipment();
    shipments.add(shipment);
    shipment.begin();
  }
}
