package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Times;
import io.causeline.truth.EventKind;
import io.causeline.truth.MessageType;
import io.causeline.truth.Surroundings;
import io.causeline.wire.Elements;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the logged events that a report's description of an event could mean. */
record Descriptions(Desk desk, long clusterAhead) {
  /** How far apart the application and the agent can time one event, pauses included. */
  private static final long TIME_SEARCHED_MICROS = 2_000_000;

  /** A report shows this for an id that the monitors could not read, or no longer have. */
  private static final String UNKNOWN_ID = "?";

  private static final String JOURNAL_EVENT = "(journal event)";

  long time(Event described) {
    return Times.micros(described.time()) - clusterAhead;
  }

  /** True if actor and step pin the event down, so that no link is needed to find it. */
  boolean inActorsOrder(Event described) {
    return described.actor() != null && !described.continuation() && !mayBeFrameworks(described);
  }

  /** True if the event is a pool's, a server's or a stream's own, which no application can log. */
  boolean isUnlogged(Event described) {
    return mayBeFrameworks(described)
        && desk.run().schema.messages().stream()
            .noneMatch(type -> !type.builtIn() && type.simpleName().equals(described.message()));
  }

  private boolean mayBeFrameworks(Event described) {
    String actor = described.actor();
    return desk.strands().hasUnloggedEvents()
        && (actor == null
            || desk.run().schema.kinds().stream().noneMatch(kind -> isOfKind(actor, kind.name())));
  }

  private static boolean isOfKind(String actor, String kind) {
    return actor.startsWith(kind) && actor.startsWith("/", kind.length());
  }

  IntArrayList search(Event described) {
    var found = new IntArrayList(2);
    IntConsumer offer =
        event -> {
          if (fits(described, event)) {
            found.add(event);
          }
        };
    Run run = desk.run();
    if (inActorsOrder(described)) {
      long step = described.step() == null ? 0 : described.step();
      for (int life : livesOf(Objects.requireNonNull(described.actor()))) {
        int end = run.laneEnd(life);
        int event = Ranges.first(run.laneFirst[life], end, each -> run.step(each) >= step);
        for (; event < end && run.step(event) == step; event++) {
          offer.accept(event);
        }
      }
    } else {
      long time = time(described);
      for (int node = 0; node < run.nodes.size(); node++) {
        if (run.nodes.get(node).name().equals(described.node())) {
          desk.strands()
              .forEachBetween(
                  node, time - TIME_SEARCHED_MICROS, time + TIME_SEARCHED_MICROS, offer);
        }
      }
    }
    return found;
  }

  private int[] livesOf(String actor) {
    Run run = desk.run();
    return idOf(actor).equals(UNKNOWN_ID)
        ? IntStream.range(0, run.laneOwner.length)
            .filter(lane -> run.laneOwner[lane] == lane)
            .toArray()
        : desk.lives().withId(idOf(actor)).toIntArray();
  }

  private Object idOf(String actor) {
    return desk.hashes().logged(actor.substring(actor.indexOf('/') + 1));
  }

  /** A continuation's step is not compared: it races with its actor. */
  boolean fits(Event described, int event) {
    return (isQueriedEvent(described, event)
            || (described.kind() == reportedKind(event) && messageFits(described, event)))
        && actorFits(described, event)
        && desk.run().nodeName(event).equals(described.node());
  }

  /** Whether this is the start of a journal's write, which its {@code persists} follows. */
  static boolean beginsWrite(Event described) {
    return described.kind() == Event.Kind.SEND && JOURNAL_EVENT.equals(described.message());
  }

  /** The records of a journal's write, and of a query's read, do not have the event's class. */
  private boolean isQueriedEvent(Event described, int event) {
    int send = desk.run().message(event);
    return JOURNAL_EVENT.equals(described.message())
        && send != Run.NONE
        && desk.run().isSend(send)
        && desk.fields().typeOf(send).isPersisted()
        && described.kind() == (send == event ? Event.Kind.SEND : Event.Kind.RECEIVE);
  }

  /** Whether the named actor received this send. One whose kind no log has cannot be checked. */
  boolean wasReceivedBy(String actor, int send) {
    Run run = desk.run();
    var lives = new IntArrayList();
    run.forEachLinkedFrom(send, receive -> lives.add(run.life(receive)));
    return run.schema.kinds().stream().noneMatch(kind -> isOfKind(actor, kind.name()))
        || lives.intStream().anyMatch(life -> life != Run.NONE && names(actor, life));
  }

  boolean hasUnknownId(String actor) {
    return idOf(actor).equals(UNKNOWN_ID);
  }

  private boolean names(String actor, int life) {
    return isOfKind(actor, desk.run().actorKind(life).name())
        && (idOf(actor).equals(desk.run().actorId(life)) || idOf(actor).equals(UNKNOWN_ID));
  }

  private boolean actorFits(Event described, int event) {
    Run run = desk.run();
    int life = run.life(event);
    String actor = described.actor();
    if (life == Run.NONE) {
      return actor == null
          || (run.surroundings(event) != Surroundings.NONE && mayBeFrameworks(described));
    }
    boolean onStrand = run.onStrand(event);
    return actor != null
        && names(actor, life)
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
    logged.replaceAll(
        (path, it) ->
            it instanceof List<?> all ? new Elements(new ArrayList<>(all)).toString() : it);
    return described.fields().entrySet().stream()
        .allMatch(
            field ->
                !logged.containsKey(field.getKey())
                    || (field.getValue() != null
                        && desk.hashes()
                            .logged(field.getValue())
                            .equals(logged.get(field.getKey()))));
  }

  /** The beginning of a thread's strand is no event of a chain. */
  private Event.@Nullable Kind reportedKind(int event) {
    return switch (desk.run().kind(event)) {
      case SEND, ROOT -> {
        MessageType type = desk.fields().typeOf(event);
        yield type.isPersisted()
            ? Event.Kind.PERSIST
            : type.isUnhandled() ? Event.Kind.UNHANDLED : Event.Kind.SEND;
      }
      case RECEIVE, STRAND, JOIN, WAIT, ASIDE -> Event.Kind.RECEIVE;
      case START -> Event.Kind.START;
      case STOP -> Event.Kind.STOP;
      case FAIL -> Event.Kind.FAIL;
      case DEAD_LETTER -> Event.Kind.DEAD_LETTER;
      case THREAD -> null;
    };
  }
}
