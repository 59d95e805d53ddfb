package io.causeline.workload;

import io.causeline.truth.Schema;
import io.causeline.truth.TruthLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Runs the workload in virtual time, with random delays that keep only each pair's order. */
final class ShuffledRun {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final int DELAY_MICROS_MAX = 80_000;

  private record Due(long micros, long turn, Runnable task) {}

  private record Address(Kind kind, long id) {}

  private record Pair(int fromLane, Address to) {}

  private final World world;
  private final Random random;
  private final PriorityQueue<Due> agenda =
      new PriorityQueue<>(Comparator.comparingLong(Due::micros).thenComparingLong(Due::turn));
  private final Map<Address, Cell> cells = new HashMap<>();
  private final Map<Pair, Long> lastArrival = new HashMap<>();
  private long now;
  private long turns;

  final TruthLog log = TruthLog.inMemory(0, "node", FreightTruth.SCHEMA, () -> START_MICROS + now);
  final Generator generator;
  private long messages;
  long messagesByClose;

  ShuffledRun(long seed, Load load) {
    world = new World(seed, load, World.referenceActors(load.rate()));
    random = new Random(seed);
    generator = new Generator(world, load, 0, 1);
    agenda.add(new Due(0, turns++, this::tick));
    agenda.add(new Due((long) (load.seconds() * 1e6), turns++, () -> messagesByClose = messages));
    while (!agenda.isEmpty()) {
      Due due = agenda.remove();
      now = due.micros();
      due.task().run();
    }
  }

  long alive(Kind kind) {
    return cells.keySet().stream().filter(address -> address.kind() == kind).count();
  }

  private void tick() {
    generator.advanceTo(
        now / 1e6,
        Integer.MAX_VALUE,
        (key, message) -> post(TruthLog.NO_LANE, new Address(Kind.GATEWAY, 0), message));
    if (!generator.isDone()) {
      agenda.add(new Due(now + 1_000, turns++, this::tick));
    }
  }

  private void post(int lane, Address to, Message message) {
    messages++;
    long send = FreightTruth.send(log, lane, message);
    if (to.kind() == Kind.PRINTER) {
      log.deadLetter(send);
      return;
    }
    long delay = 1 + (long) (Math.pow(random.nextDouble(), 6) * DELAY_MICROS_MAX);
    long arrival = lastArrival.merge(new Pair(lane, to), now + delay, Math::max);
    agenda.add(
        new Due(
            arrival, turns++, () -> cells.computeIfAbsent(to, Cell::new).handle(message, send)));
  }

  private final class Cell implements Context {
    private final Address self;
    private final Actor actor;
    private final int lane;
    private @Nullable Runnable stashed;
    private boolean stopping;

    Cell(Address self) {
      this.self = self;
      actor = world.spawn(self.kind(), self.id());
      lane = FreightTruth.start(log, self.kind(), self.id());
    }

    void handle(Message message, long send) {
      if (actor.defers(message)) {
        stashed = () -> handle(message, send);
        return;
      }
      log.receive(lane, send);
      try {
        actor.receive(message, this);
      } catch (Actor.Failure failure) {
        log.fail(lane);
      }
      Runnable retry = stashed;
      stashed = null;
      if (stopping) {
        log.stop(lane);
        cells.remove(self);
      } else if (retry != null) {
        retry.run();
      }
    }

    @Override
    public void send(Kind kind, long id, Message message) {
      post(lane, new Address(kind, id), message);
    }

    @Override
    public void schedule(long delayMs, Message message) {
      long setUp = log.send(lane, Schema.TIMER);
      agenda.add(
          new Due(
              now + delayMs * 1_000,
              turns++,
              () -> post(log.continuation(lane, setUp), self, message)));
    }

    @Override
    public void stop() {
      stopping = true;
    }
  }
}
