package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Times;
import io.causeline.truth.EventKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.function.IntConsumer;

/** Finds the logged events that a report's description of an event could mean. */
record Descriptions(Desk desk, long clusterAhead) {
  /** How far apart the application and the agent can time one event, pauses included. */
  private static final long TIME_SEARCHED_MICROS = 2_000_000;

  long time(Event described) {
    return Times.micros(described.time()) - clusterAhead;
  }

  /** True if actor and step pin the event down, so that no link is needed to find it. */
  static boolean inActorsOrder(Event described) {
    return described.actor() != null && !described.continuation();
  }

  IntArrayList search(Event described) {
    Run run = desk.run();
    var found = new IntArrayList(2);
    IntConsumer offer =
        event -> {
          if (fits(described, event)) {
            found.add(event);
          }
        };
    String actor = described.actor();
    if (actor != null && !described.continuation()) {
      long step = described.step() == null ? 0 : described.step();
      Object id = Fields.normal(actor.substring(actor.indexOf('/') + 1));
      for (int life : desk.lives().withId(id).toIntArray()) {
        int end = run.laneEnd(life);
        int event = Ranges.first(run.laneFirst[life], end, each -> run.step(each) >= step);
        for (; event < end && run.step(event) == step; event++) {
          offer.accept(event);
        }
      }
    } else {
      for (int node = 0; node < run.nodes.size(); node++) {
        if (run.nodes.get(node).name().equals(described.node())) {
          searchByTime(described, node, offer);
        }
      }
    }
    return found;
  }

  private void searchByTime(Event described, int node, IntConsumer offer) {
    Run run = desk.run();
    long from = time(described) - TIME_SEARCHED_MICROS;
    long to = time(described) + TIME_SEARCHED_MICROS;
    int end = run.nodeFirst[node + 1];
    int lone = Ranges.first(run.nodeFirstLone[node], end, event -> run.time(event) >= from);
    for (; lone < end && run.time(lone) <= to; lone++) {
      offer.accept(lone);
    }
    if (described.continuation()) {
      for (int event = run.nodeFirst[node]; event < run.nodeFirstLone[node]; event++) {
        if (run.time(event) >= from && run.time(event) <= to) {
          offer.accept(event);
        }
      }
    }
  }

  /** A continuation's step is not compared: it races with its actor. */
  boolean fits(Event described, int event) {
    return described.kind() == reportedKind(desk.run().kind(event))
        && messageFits(described, event)
        && actorFits(described, event)
        && desk.run().nodeName(event).equals(described.node());
  }

  private boolean actorFits(Event described, int event) {
    Run run = desk.run();
    int life = run.life(event);
    if (life == Run.NONE) {
      return described.actor() == null;
    }
    boolean onStrand = run.onStrand(event);
    return (run.actorKind(life).name() + "/" + run.actorId(life)).equals(described.actor())
        && onStrand == described.continuation()
        && (onStrand || described.step() == null || described.step() == run.step(event));
  }

  private boolean messageFits(Event described, int event) {
    int send = desk.run().message(event);
    String name = described.message();
    if (send == Run.NONE) {
      return name == null || name.startsWith("(") || desk.run().kind(event) != EventKind.ASIDE;
    }
    if (name != null && !name.equals(desk.fields().typeOf(send).simpleName())) {
      return false;
    }
    Map<String, Object> logged = desk.fields().all(send);
    return described.fields().entrySet().stream()
        .allMatch(
            field ->
                !logged.containsKey(field.getKey())
                    || (field.getValue() != null
                        && Fields.normal(field.getValue()).equals(logged.get(field.getKey()))));
  }

  private static Event.Kind reportedKind(EventKind kind) {
    return switch (kind) {
      case SEND, ROOT -> Event.Kind.SEND;
      case RECEIVE, STRAND, JOIN, ASIDE -> Event.Kind.RECEIVE;
      case START -> Event.Kind.START;
      case STOP -> Event.Kind.STOP;
      case FAIL -> Event.Kind.FAIL;
      case DEAD_LETTER -> Event.Kind.DEAD_LETTER;
    };
  }
}
