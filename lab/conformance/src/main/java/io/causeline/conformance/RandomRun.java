package io.causeline.conformance;

import io.causeline.truth.EventIds;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.Surroundings;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A small actor system that does random things and logs them: entities that move, a hot actor,
 * workers that are spawned and stop, threads, timers, futures, persistence callbacks and dead
 * letters.
 *
 * <p>Every message has a key {@code k}, a small value {@code v} and a serial number {@code n}. A
 * key's messages lie between its {@code Open} and its {@code Close}.
 */
final class RandomRun {
  static final long START_MICROS = 1_800_000_000_000_000L;

  /** The log goes on this long after its last event, so that every deadline falls inside it. */
  static final long AFTERMATH_MICROS = 200_000_000;

  static final long FREEZE_MICROS = 6_000_000;
  private static final int EVENTS_BEFORE_FREEZE = 36;

  private static final Set<Twist> LASTING_LOSSES =
      Set.of(
          Twist.LOST_BATCHES,
          Twist.KILLED_NODE,
          Twist.REMOVED_NODE,
          Twist.RUNS_ON,
          Twist.SILENT_NODE,
          Twist.FULL_LOG,
          Twist.LATE_RULES);

  private final Vocabulary words;
  private final Dice dice;
  private final Set<Twist> twists;
  private final long tickMicros;
  private final int hubPercent;
  private final Topology topology;
  private final List<TruthLog> logs = new ArrayList<>();
  private final List<TruthLog> living = new ArrayList<>();
  private final Map<Long, Life> entities = new HashMap<>();
  private final Map<Integer, TruthLog> homes = new HashMap<>();
  private final Map<Long, Life> twins = new HashMap<>();
  private final Map<Long, Life> namesakes = new HashMap<>();
  private final List<Life> abandoned = new ArrayList<>();
  private final Map<Long, Life> latestLives = new HashMap<>();
  private final Map<Integer, Long> lastEventTimes = new HashMap<>();
  private final List<Life> workers = new ArrayList<>();
  private final List<Life> stoppedLives = new ArrayList<>();
  private final List<Long> openKeys = new ArrayList<>();

  /** Things that can happen next. Each returns false if it has to wait. */
  private final List<BooleanSupplier> pending = new ArrayList<>();

  /** Continuations that wait for an ask's reply. */
  private final List<Asker> askers = new ArrayList<>();

  /** The strand that each node's one thread is on. */
  private final Map<TruthLog, Integer> threads = new HashMap<>();

  /** Completions that anyone may read, any number of times. */
  private final List<Long> results = new ArrayList<>();

  private final Life hub;
  private long now = START_MICROS;
  private int events;
  private int longPauses;
  private boolean ended;
  private long keys;
  private long serial;

  private static final class Life {
    final TruthLog log;
    final int lane;
    long startedAt;
    boolean busy;
    boolean stopped;
    long stop;

    Life(TruthLog log, int lane) {
      this.log = log;
      this.lane = lane;
    }
  }

  private record Asker(TruthLog log, int owner, long setUp) {}

  private RandomRun(long seed, Set<Twist> twists, long tickMicros) {
    words = Vocabulary.of(twists);
    dice = new Dice(seed, "run");
    this.twists = twists;
    this.tickMicros = tickMicros;
    hubPercent = dice.pick(0, 10, 25, 50);
    int nodes = dice.pick(1, 2, 3, 3, 4) + (twists.contains(Twist.TIES) ? 1 : 0);
    topology = new Topology(nodes, twists, new Dice(seed, "links"));
    for (int left = nodes; left > 0; left--) {
      int node = logs.size();
      logs.add(TruthLog.inMemory(node, "n" + (node + 1), words.schema(), () -> tick(node)));
    }
    logs.forEach(log -> workers.add(new Life(log, log.start(words.worker(), workers.size()))));
    living.addAll(logs);
    hub = new Life(logs.get(0), logs.get(0).start(words.hub(), 0));
  }

  /** A run with fewer events is the beginning of one with more. */
  static Truth of(long seed, Set<Twist> twists, long tickMicros, int events) {
    var run = new RandomRun(seed, twists, tickMicros);
    int removedAfter =
        twists.contains(Twist.REMOVED_NODE) ? new Dice(seed, "removal").pick(15, 30, 60) : events;
    while (run.events < events) {
      if (run.events >= removedAfter && run.logs.size() > 1) {
        TruthLog last = run.logs.get(run.logs.size() - 1);
        if (run.living.remove(last) && Twist.diesWhileStarting(seed, twists)) {
          run.startWithNoStep(last);
        }
      }
      run.advance();
    }
    try {
      run.ended = true;
      run.showThatTwinsLive();
      run.now += AFTERMATH_MICROS;
      for (TruthLog log : run.logs) {
        log.close();
      }
      return Truth.of(run.logs);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only an actor that has done nothing else can have a start that its agent still owes. */
  private void startWithNoStep(TruthLog log) {
    long id = openKeys.isEmpty() || dice.percent(40) ? dice.below(3) : dice.pick(openKeys);
    Life before = entities.get(id);
    now++;
    if ((before == null || before.stopped) && topology.hostsEntities(logs.indexOf(log))) {
      entities.put(id, startEntity(log, id));
    } else {
      workers.add(new Life(log, log.start(words.worker(), workers.size())));
    }
  }

  /** A log with no later event reads as that of a node which had ended before a twin started. */
  private void showThatTwinsLive() {
    List<TruthLog> quiet = new ArrayList<>(abandoned.stream().map(life -> life.log).toList());
    for (Map<Long, Life> lives : List.of(entities, twins)) {
      lives.forEach(
          (id, life) -> {
            Life latest = Objects.requireNonNull(latestLives.get(id));
            long lastEventAt = lastEventTimes.getOrDefault(logs.indexOf(life.log), now);
            if (!life.stopped && !latest.equals(life) && lastEventAt <= latest.startedAt) {
              quiet.add(life.log);
            }
          });
    }
    for (TruthLog log : living.stream().filter(quiet::contains).toList()) {
      now++;
      log.thread(Surroundings.NONE);
    }
  }

  private long tick(int node) {
    // A pause while the logs close would bring deadlines into them that the monitors never reach.
    if (ended) {
      return now;
    }
    events++;
    boolean tied = twists.contains(Twist.TIED_CLOCKS) && dice.percent(70);
    now += tied ? 0 : tickMicros * dice.pick(1, 1, 1, 2, 5);
    if (twists.contains(Twist.LONG_PAUSES) && dice.percent(2)) {
      now += dice.pick(6, 15, 70) * 1_000_000L;
    }
    if (twists.contains(Twist.OLD_EVENTS) && longPauses < 2 && dice.percent(2)) {
      longPauses++;
      // The engine takes each slice of a loss in turn, so an hour of one would cost seconds.
      int seconds = dice.pick(200, 600, 7_200);
      now += (Collections.disjoint(twists, LASTING_LOSSES) ? seconds : 200) * 1_000_000L;
    }
    if (twists.contains(Twist.FROZEN_NODES) && events == EVENTS_BEFORE_FREEZE) {
      now += FREEZE_MICROS;
    }
    lastEventTimes.put(node, now);
    return now;
  }

  private void advance() {
    if (openKeys.isEmpty()
        || (openKeys.size() < (twists.contains(Twist.HOT_KEY) ? 1 : 3) && dice.percent(4))) {
      openKeys.add(keys++);
      if (!twists.contains(Twist.UNTRUE_HISTORY) || dice.percent(70)) {
        dice.pick(withoutUnrelated()).rootSend(words.open(), keys - 1, 0, serial++);
      }
    } else if (twists.contains(Twist.LONG_MAILBOXES) && pending.size() < 6) {
      fillMailbox(dice.pick(openKeys));
    } else if (pending.isEmpty() || dice.percent(8)) {
      long key = dice.pick(openKeys);
      TruthLog log = dice.pick(living);
      if (repeats(20)) {
        repeat(log, () -> log.thread(Surroundings.NONE), EventIds.NONE, key);
      } else if (waits(70)) {
        emit(log, thread(log), null, key);
      } else {
        route(log.rootSend(dice.pick(words.types()), key, value(), serial++), key);
      }
    } else {
      int next = dice.below(dice.percent(60) ? Math.min(2, pending.size()) : pending.size());
      if (twists.contains(Twist.LONG_MAILBOXES)) {
        next = dice.percent(85) ? 0 : pending.size() - 1;
      }
      BooleanSupplier action = pending.remove(next);
      if (!action.getAsBoolean()) {
        pending.add(action);
      }
    }
  }

  private void fillMailbox(long key) {
    for (int left = dice.pick(6, 10, 16); left > 0; left--) {
      TruthLog from =
          twists.contains(Twist.ONE_FEEDER)
              ? living.get((int) (key % living.size()))
              : dice.pick(living);
      long send = from.rootSend(dice.pick(words.types()), key, value(), serial++);
      pending.add(() -> !isUsable(key) || deliver(entity(key), send, key));
    }
  }

  /** The beginning of a history that is lost leaves its key unchecked, whichever node lost it. */
  private List<TruthLog> withoutUnrelated() {
    return twists.contains(Twist.UNRELATED_DEATH) ? logs.subList(0, logs.size() - 1) : living;
  }

  private boolean reaches(long send, TruthLog log) {
    return topology.links(EventIds.node(send), logs.indexOf(log), events);
  }

  private boolean waits(int chance) {
    return twists.contains(Twist.WAITS) && dice.percent(chance);
  }

  /** Now and then the thread takes a new task of its pool. */
  private int thread(TruthLog log) {
    if (!threads.containsKey(log) || dice.percent(20)) {
      threads.put(log, log.thread(Surroundings.NONE));
    }
    return threads.get(log);
  }

  private void read(TruthLog log, int lane, long result) {
    if (!reaches(result, log)) {
      return;
    }
    if (dice.percent(50)) {
      log.join(lane, result);
    } else {
      log.waited(lane, result);
    }
  }

  private void awaitReply(TruthLog log, long reply, long key) {
    if (isUsable(key)) {
      int lane = thread(log);
      read(log, lane, reply);
      emit(log, lane, null, key);
    }
  }

  private boolean isDead(TruthLog node) {
    return !living.contains(node);
  }

  private void later(TruthLog node, Runnable action) {
    pending.add(
        () -> {
          if (!isDead(node)) {
            action.run();
          }
          return true;
        });
  }

  private boolean isUsable(long key) {
    return openKeys.contains(key) || (twists.contains(Twist.UNTRUE_HISTORY) && dice.percent(50));
  }

  /** A send has zero or more receives. */
  private void route(long send, long key) {
    for (int left = dice.pick(0, 1, 1, 1, 1, 1, 1, 1, 1, 2); left > 0; left--) {
      if (waits(15)) {
        TruthLog log = dice.pick(living);
        later(log, () -> awaitReply(log, send, key));
      } else if (!askers.isEmpty() && dice.percent(30)) {
        Asker asker = askers.remove(dice.below(askers.size()));
        later(asker.log, () -> resume(asker, isUsable(key) ? send : EventIds.NONE, key));
      } else if (dice.percent(hubPercent)) {
        pending.add(() -> !isUsable(key) || deliver(hub, send, key));
      } else if (dice.percent(30)) {
        Life worker = dice.pick(workers);
        pending.add(() -> !isUsable(key) || deliver(worker, send, key));
      } else {
        long id = dice.percent(60) ? key : dice.below(3);
        pending.add(() -> !isUsable(key) || deliver(entity(id), send, key));
      }
    }
  }

  /** An event's position may be hashed in another way when it is read. */
  private MessageType queriedEvent() {
    return words.queriedEvents().get(has(Twist.EXITS, Twist.HASH_ADDED, Twist.WRONG_KEY) ? 1 : 0);
  }

  /** A record's position can be lost long after its write has reached the monitors. */
  private MessageType kafkaRecord(TruthLog writer) {
    boolean mayBeExit =
        has(Twist.EXITS, Twist.LOST_RECORDS, Twist.LOST_STEPS, Twist.LOST_BATCHES)
            || has(Twist.KILLED_NODE, Twist.FULL_LOG, Twist.CRASHES)
            || (writer.equals(logs.get(logs.size() - 1))
                && has(
                    Twist.UNRELATED_DEATH,
                    Twist.NEIGHBOUR_DEATH,
                    Twist.REMOVED_NODE,
                    Twist.RUNS_ON));
    return words.kafkaRecords().get(mayBeExit ? 1 : 0);
  }

  private boolean has(Twist... any) {
    return List.of(any).stream().anyMatch(twists::contains);
  }

  /** A write may be read on any node, linked or not, by a thread or in a step that is under way. */
  private void cross(long write, long key) {
    for (int left = dice.pick(0, 1, 1, 1, 1, 2); left > 0; left--) {
      TruthLog log = dice.pick(living);
      later(
          log,
          () -> {
            boolean inStep = hub.busy && hub.log.equals(log);
            int lane =
                inStep ? hub.lane : dice.percent(30) ? thread(log) : log.thread(Surroundings.NONE);
            log.join(lane, write);
            emit(log, lane, null, key);
          });
    }
  }

  private Life entity(long id) {
    if (twists.contains(Twist.OTHER_SERVICE) && dice.percent(30)) {
      TruthLog last = logs.get(logs.size() - 1);
      return namesakes.computeIfAbsent(id, it -> new Life(last, last.start(words.namesake(), id)));
    }
    Life life = entities.get(id);
    if (life != null && !life.stopped && !isDead(life.log)) {
      life = perhapsAbandon(life, id);
    } else {
      // The log cannot show the order of two incarnations that start at one clock reading.
      now += life != null && life.startedAt == now ? 1 : 0;
      TruthLog log =
          dice.pick(
              living.stream().filter(each -> topology.hostsEntities(logs.indexOf(each))).toList());
      log = twists.contains(Twist.SHARDS) ? homeOfShard(id, log) : log;
      // One node never runs two incarnations at once.
      Life twin = twins.get(id);
      life = twin != null && !twin.stopped && twin.log.equals(log) ? twin : startEntity(log, id);
      entities.put(id, life);
    }
    return twists.contains(Twist.SPLIT_BRAIN) && dice.percent(20) ? twinOf(life, id) : life;
  }

  /** An incarnation that is left behind never stops, and may still get a message. */
  private Life perhapsAbandon(Life life, long id) {
    boolean anywhere = twists.contains(Twist.TWINS_IN_ONE_JVM);
    if (!(anywhere || twists.contains(Twist.NEVER_STOPPING)) || !dice.percent(15)) {
      return life;
    } else if (!abandoned.isEmpty() && dice.percent(25)) {
      return dice.pick(abandoned);
    }
    TruthLog log = anywhere && dice.percent(60) ? life.log : dice.pick(living);
    if (!topology.hostsEntities(logs.indexOf(log)) || (!anywhere && log.equals(life.log))) {
      return life;
    }
    abandoned.add(life);
    now++;
    Life next = startEntity(log, id);
    now++;
    entities.put(id, next);
    return next;
  }

  private static int shardOf(Object id) {
    return Math.abs(id.toString().hashCode() % 3);
  }

  /** The shard may move to the node that was drawn. Its entities then stop first. */
  private TruthLog homeOfShard(long id, TruthLog drawn) {
    int shard = shardOf(id);
    TruthLog home = homes.get(shard);
    List<Life> lives =
        entities.entrySet().stream()
            .filter(entity -> shardOf(entity.getKey()) == shard)
            .map(Map.Entry::getValue)
            .filter(life -> !life.stopped && !isDead(life.log))
            .toList();
    if (home != null
        && !isDead(home)
        && (dice.percent(60) || lives.stream().anyMatch(life -> life.busy))) {
      return home;
    }
    for (Life life : lives) {
      stop(life);
    }
    homes.put(shard, drawn);
    return drawn;
  }

  private Life twinOf(Life life, long id) {
    TruthLog last = logs.get(logs.size() - 1);
    Life twin = twins.get(id);
    if (life.log.equals(last) || isDead(last) || !topology.hostsEntities(logs.size() - 1)) {
      return life;
    } else if (twin == null || twin.stopped) {
      now++;
      twin = startEntity(last, id);
      now++;
      twins.put(id, twin);
    }
    return twin;
  }

  private Life startEntity(TruthLog log, long id) {
    var life = new Life(log, log.start(words.entity(), id));
    life.startedAt = now;
    latestLives.put(id, life);
    return life;
  }

  private boolean deliver(Life to, long send, long key) {
    if (!reaches(send, to.log)) {
      return deliver(workers.get(EventIds.node(send)), send, key);
    } else if (isDead(to.log)) {
      return true;
    } else if (to.busy) {
      return false;
    } else if (to.stopped && twists.contains(Twist.FOUND_GONE)) {
      publish(to.log, to.log.deadLetter(send, to.stop), key);
    } else if (to.stopped) {
      to.log.deadLetter(send);
    } else if (twists.contains(Twist.ONE_FEEDER) && dice.percent(95)) {
      // A feed needs many steps in a row, with no stop or failure among them.
      to.log.receive(to.lane, send);
      if (dice.percent(30)) {
        emit(to.log, to.lane, to, key);
      }
    } else {
      act(to, to.log.receive(to.lane, send), key, dice.pick(0, 1, 1, 1, 2, 2, 3));
    }
    return true;
  }

  private void stop(Life life) {
    life.stop = life.log.stop(life.lane);
    life.stopped = true;
    stoppedLives.add(life);
  }

  /** A worker of the same node may listen for dead letters. */
  private void publish(TruthLog log, long deadLetter, long key) {
    Life listener = dice.pick(workers.stream().filter(it -> it.log.equals(log)).toList());
    later(
        log,
        () -> {
          if (!listener.busy && !listener.stopped) {
            act(listener, log.receive(listener.lane, deadLetter), key, dice.pick(1, 2));
          }
        });
  }

  /** Finds one of the last three actors gone that have stopped on this node. */
  private void findGone(TruthLog log, int lane) {
    List<Life> gone = stoppedLives.stream().filter(life -> life.log.equals(log)).toList();
    if (!gone.isEmpty()) {
      log.foundGone(lane, gone.get(gone.size() - 1 - dice.below(Math.min(3, gone.size()))).stop);
    }
  }

  /** Other actors may run between the actions of one step. */
  private void act(Life actor, long head, long key, int actions) {
    actor.busy = actions > 0;
    if (actions == 0) {
      return;
    }
    if (dice.percent(25)) {
      later(actor.log, () -> act(actor, head, key, actions));
      return;
    }
    if (twists.contains(Twist.NOTES) && openKeys.contains(key) && dice.percent(25)) {
      MessageType note = dice.pick(words.notes());
      // Where journals are queried, every persists needs its write.
      if (!(note.isPersisted() && twists.contains(Twist.CROSSINGS))) {
        actor.log.send(actor.lane, note, key, value(), serial++);
      }
    }
    boolean isEntity = !actor.equals(hub) && !workers.contains(actor);
    if (twists.contains(Twist.CROSSINGS)
        && isEntity
        && openKeys.contains(key)
        && dice.percent(15)) {
      cross(actor.log.send(actor.lane, queriedEvent(), key, value(), serial++), key);
      if (twists.contains(Twist.EARLY_READS)) {
        // The confirmation can be late only while the actor does nothing else.
        actor.busy = false;
        return;
      }
    }
    int choice = dice.below(100);
    if (choice < 4) {
      fail(actor);
    } else if (choice < 11 && !actor.equals(hub)) {
      stop(actor);
    } else if (choice < 14) {
      spawn(actor, key);
    } else if (choice < 18) {
      long resumed = dice.percent(75) ? head : EventIds.NONE;
      pending.add(() -> actor.stopped || isDead(actor.log) || aside(actor, resumed, key));
    } else {
      emit(actor.log, actor.lane, actor, key);
    }
    act(actor, head, key, choice < 4 || actor.stopped ? 0 : actions - 1);
  }

  private boolean aside(Life actor, long resumed, long key) {
    if (actor.busy) {
      return false;
    }
    act(actor, actor.log.aside(actor.lane, resumed), key, 1);
    return true;
  }

  private void spawn(Life parent, long key) {
    long spawn = parent.log.send(parent.lane, Schema.SPAWN);
    later(
        parent.log,
        () -> {
          int id = twists.contains(Twist.REUSED_NAMES) ? dice.below(2) : workers.size();
          var child = new Life(parent.log, parent.log.start(words.worker(), id, spawn));
          workers.add(child);
          emit(child.log, child.lane, child, key);
          if (twists.contains(Twist.FATAL_ERRORS) && dice.percent(30)) {
            fail(child);
          }
        });
  }

  /** Sends a message, or sets up a continuation. */
  private void emit(TruthLog log, int lane, @Nullable Life actor, long inherited) {
    if (!results.isEmpty() && waits(15)) {
      read(log, lane, results.get(results.size() - 1 - dice.below(Math.min(3, results.size()))));
    }
    if (twists.contains(Twist.FOUND_GONE) && dice.percent(20)) {
      findGone(log, lane);
    }
    if (waits(12)) {
      results.add(log.send(lane, Schema.COMPLETION));
    }
    if (twists.contains(Twist.CROSSINGS) && dice.percent(25)) {
      boolean calls = twists.contains(Twist.EXITS) && dice.percent(50);
      cross(log.send(lane, calls ? dice.pick(words.calls()) : kafkaRecord(log)), inherited);
      if (dice.percent(60)) {
        return;
      }
    }
    int choice = dice.below(100);
    if (choice < 7) {
      long setUp = log.send(lane, Schema.TIMER);
      if (repeats(60)) {
        repeat(log, () -> log.continuation(lane, setUp), EventIds.NONE, inherited);
      } else {
        later(log, () -> emit(log, log.continuation(lane, setUp), null, inherited));
      }
    } else if (choice < 14) {
      askers.add(new Asker(log, lane, log.send(lane, Schema.CALLBACK)));
    } else if (choice < 20 && !askers.isEmpty()) {
      Asker asker = askers.remove(dice.below(askers.size()));
      long completion = log.send(lane, Schema.COMPLETION);
      later(asker.log, () -> resume(asker, completion, inherited));
    } else if (!openKeys.isEmpty()) {
      long key = dice.percent(80) && isUsable(inherited) ? inherited : dice.pick(openKeys);
      if (choice < 24 && actor != null && !twists.contains(Twist.HOT_KEY) && openKeys.remove(key)) {
        log.send(lane, words.close(), key, 0, serial++);
      } else {
        route(log.send(lane, dice.pick(words.types()), key, value(), serial++), key);
      }
    }
  }

  private boolean repeats(int chance) {
    return twists.contains(Twist.PERIODIC_TASKS) && dice.percent(chance);
  }

  /** Schedules a run of a periodic task, after the end of the one before. */
  private void repeat(TruthLog log, IntSupplier newStrand, long earlier, long key) {
    later(
        log,
        () -> {
          int run = newStrand.getAsInt();
          if (earlier != EventIds.NONE) {
            log.waited(run, earlier);
          }
          emit(log, run, null, key);
          if (dice.percent(70)) {
            repeat(log, newStrand, log.send(run, Schema.COMPLETION), key);
          }
        });
  }

  /** After a fatal error, each actor of the node stops when it is next idle. */
  private void fail(Life actor) {
    actor.log.fail(actor.lane);
    if (twists.contains(Twist.FATAL_ERRORS) && dice.percent(50)) {
      Stream.concat(workers.stream(), entities.values().stream())
          .filter(life -> life.log.equals(actor.log))
          .forEach(life -> pending.add(() -> stopIfIdle(life)));
    }
  }

  private boolean stopIfIdle(Life actor) {
    if (!actor.busy && !actor.stopped && !isDead(actor.log)) {
      stop(actor);
    }
    return !actor.busy;
  }

  private void resume(Asker asker, long reply, long key) {
    if (reply != EventIds.NONE && reaches(reply, asker.log)) {
      int strand = asker.log.continuation(asker.owner, asker.setUp);
      asker.log.join(strand, reply);
      for (int left = dice.pick(1, 1, 2); left > 0; left--) {
        emit(asker.log, strand, null, key);
      }
    }
  }

  /** A collection is logged as its digits after a 1. */
  private long value() {
    return twists.contains(Twist.COLLECTIONS)
        ? dice.pick(1, 10, 11, 12, 101, 122, 131, 1012, 14203)
        : dice.below(3);
  }
}
