package io.causeline.replay;

import io.causeline.replay.ScriptedRun.Cause;
import io.causeline.replay.ScriptedRun.Lane;
import io.causeline.replay.syntax.TestsParser.ActorContext;
import io.causeline.replay.syntax.TestsParser.MessageContext;
import io.causeline.replay.syntax.TestsParser.StatementContext;
import io.causeline.rules.Durations;
import io.causeline.rules.Limits;
import io.causeline.rules.Literals;
import io.causeline.rules.RuleException;
import io.causeline.rules.classes.Spelling;
import io.causeline.wire.EventKind;
import io.causeline.wire.TypeNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Acts out the lines of one rule test, on one node. */
final class TracePlayer {
  static final String NODE_NAME = "test";
  private static final int NODE = 1;
  private static final int STEPS_MAX = 100_000;
  private static final long YEARS_MAX = 10;
  private static final Message FILLER = Message.builtIn("other");

  private record Name(String kind, Object id) {}

  private record InFlight(Cause send, Message message, Map<String, @Nullable Object> values) {}

  private final TestFile file;
  private final ScriptedRun run;
  private final long endOfTime;
  private final Map<Name, Lane> running = new HashMap<>();
  private final Map<String, Lane> threads = new HashMap<>();
  private final Set<Name> stopped = new HashSet<>();
  private final List<InFlight> inFlight = new ArrayList<>();
  private int fillerSteps;

  TracePlayer(TestFile file, ScriptedRun run) {
    this.file = file;
    this.run = run;
    this.endOfTime = run.now() + TimeUnit.DAYS.toMicros(366 * YEARS_MAX);
  }

  /** Lines are a microsecond apart, or exactly as far as a {@code wait} between them says. */
  void play(List<StatementContext> statements) throws RuleException {
    long waited = 0;
    for (StatementContext statement : statements) {
      if (statement.unit != null) {
        waited += waitOf(statement, waited);
      } else {
        run.advanceTo(run.now() + Math.max(1, waited));
        waited = 0;
        act(statement);
      }
    }
    run.advanceTo(run.now() + waited);
    run.end();
  }

  private long waitOf(StatementContext wait, long waited) throws RuleException {
    try {
      long micros = Durations.micros(wait.NUMBER().getText(), wait.unit.getText());
      if (run.now() + waited + micros > endOfTime) {
        throw file.problem(wait.getStart(), "a test lasts at most " + YEARS_MAX + " years");
      }
      return micros;
    } catch (IllegalArgumentException e) {
      throw file.problem(wait.unit, String.valueOf(e.getMessage()));
    }
  }

  private void act(StatementContext line) throws RuleException {
    switch (line.verb.getText()) {
      case "sends" -> send(line);
      case "receives" -> {
        InFlight next = take(line.message());
        run.receive(lane(line.actor(0)), next.send(), next.message());
      }
      case "waits" -> {
        InFlight next = take(line.message());
        run.join(doer(line), next.send(), next.message());
      }
      case "dead" -> {
        InFlight next = take(line.message());
        run.deadLetter(run.thread(NODE), next.send(), next.message());
      }
      case "persists" -> run.note(lane(line.actor(0)), EventKind.PERSIST, message(line));
      case "leaves" -> {
        InFlight next = take(line.message());
        run.receive(lane(line.actor(0)), next.send(), next.message());
        run.note(lane(line.actor(0)), EventKind.UNHANDLED, next.message());
      }
      case "takes" -> takeSteps(line);
      case "starts" -> start(line.actor(0), Cause.NONE);
      case "spawns" -> start(line.actor(1), run.send(lane(line.actor(0)), Message.SPAWN));
      case "fails" -> run.fail(lane(line.actor(0)));
      default -> {
        run.stop(lane(line.actor(0)));
        running.remove(name(line.actor(0)));
        stopped.add(name(line.actor(0)));
      }
    }
  }

  private Message message(StatementContext line) throws RuleException {
    Map<String, @Nullable Object> values = file.values(line.message().fields());
    List<String> classNames = file.classNames(line.message().type().getText());
    return new Message(
        new Message.Type(classNames, List.copyOf(values.keySet())),
        new ArrayList<>(values.values()));
  }

  private void send(StatementContext line) throws RuleException {
    Map<String, @Nullable Object> values = file.values(line.message().fields());
    Message message = message(line);
    Cause send =
        line.actor().isEmpty() && line.thread == null
            ? run.rootSend(NODE, message)
            : run.send(doer(line), message);
    if (line.recipients() == null) {
      inFlight.add(new InFlight(send, message, values));
      return;
    }
    for (ActorContext recipient : line.recipients().actor()) {
      run.receive(lane(recipient), send, message);
    }
  }

  /** Takes the oldest undelivered message of this type that has the values written. */
  private InFlight take(MessageContext wanted) throws RuleException {
    String type = wanted.type().getText();
    Map<String, @Nullable Object> values = file.values(wanted.fields());
    List<String> others = new ArrayList<>();
    for (int i = 0; i < inFlight.size(); i++) {
      String sent = inFlight.get(i).message().type().classNames().get(0);
      if (TypeNames.matches(type, sent)
          && inFlight.get(i).values().entrySet().containsAll(values.entrySet())) {
        return inFlight.remove(i);
      }
      others.add(sent);
    }
    String hint = Spelling.hint(type, others);
    throw file.problem(
        wanted.getStart(),
        "no such "
            + type
            + " is on its way"
            + (hint.isEmpty() ? "; first send one, with no 'to'" : hint));
  }

  private void takeSteps(StatementContext line) throws RuleException {
    int steps = file.whole(line.NUMBER().getSymbol(), Limits.STEPS + 1);
    fillerSteps += steps;
    if (fillerSteps > STEPS_MAX) {
      throw file.problem(line.getStart(), "a test takes at most " + STEPS_MAX + " steps");
    }
    Lane lane = lane(line.actor(0));
    for (int i = 0; i < steps; i++) {
      run.receive(lane, run.rootSend(NODE, FILLER), FILLER);
    }
  }

  private Lane doer(StatementContext line) throws RuleException {
    return line.thread == null
        ? lane(line.actor(0))
        : threads.computeIfAbsent(line.thread.getText(), name -> run.thread(NODE));
  }

  /** An actor starts when it is first named. Only an entity comes back by itself. */
  private Lane lane(ActorContext actor) throws RuleException {
    Name name = name(actor);
    Lane lane = running.get(name);
    if (lane == null && stopped.contains(name) && !file.isEntity(name.kind())) {
      throw file.problem(
          actor.getStart(),
          actor.getText() + " has stopped; start a new one, or declare its kind an 'entity'");
    }
    return lane != null ? lane : start(actor, Cause.NONE);
  }

  /** Starting an actor that runs already gives a second incarnation beside the first. */
  private Lane start(ActorContext actor, Cause spawn) throws RuleException {
    Name name = name(actor);
    boolean entity = file.isEntity(name.kind());
    if (running.containsKey(name) && !entity) {
      throw file.problem(actor.getStart(), actor.getText() + " is running already");
    }
    String parent = entity ? "/system/sharding/" + name.kind() + "/0" : "/user";
    ActorClass actorClass = new ActorClass(name.kind(), entity, name.kind(), parent);
    Lane lane = run.start(NODE, actorClass, name.id(), spawn);
    running.put(name, lane);
    return lane;
  }

  private static Name name(ActorContext actor) {
    String kind = Literals.text(actor.kind().getText());
    Object id = actor.literal() == null ? kind : Literals.value(actor.literal().getText());
    return new Name(kind, id instanceof Long ? id : String.valueOf(id));
  }
}
