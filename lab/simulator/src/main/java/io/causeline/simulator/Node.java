package io.causeline.simulator;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Recorder;
import io.causeline.truth.EventIds;
import io.causeline.truth.Schema;
import io.causeline.truth.TruthLog;
import io.causeline.workload.Actor;
import io.causeline.workload.Context;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Kind;
import io.causeline.workload.Message;
import io.causeline.workload.World;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One simulated JVM. It runs its actors' steps, and tells both its recorder and the truth. */
final class Node {
  /** What a node needs of its surroundings. */
  interface Network {
    int locate(Kind kind, long id);

    void post(Envelope envelope);

    void after(long delayMs, Runnable task);
  }

  /** Gives the gateway its kind, as a class does for any actor that is not an entity. */
  private static final class Gateway {}

  /** One incarnation of an actor. */
  private static final class Cell {
    final Actor actor;
    final ActorState state;
    final int lane;
    @Nullable Envelope stashed;
    long ackedAtNanos;

    Cell(Actor actor, ActorState state, int lane) {
      this.actor = actor;
      this.state = state;
      this.lane = lane;
    }
  }

  /** A node that joins has the number of the one whose place it takes. */
  private final int number;

  private final World world;
  private final Recorder recorder;
  private final TruthLog truth;
  private final Network network;
  private final Figures figures;
  private final io.causeline.recorder.Context thread = new io.causeline.recorder.Context();
  private final Long2ObjectOpenHashMap<Cell> cells = new Long2ObjectOpenHashMap<>();
  private final Queue<Runnable> heldBack = new ArrayDeque<>();

  /** The actors that it has taken over, until their next message starts them here. */
  private final Long2ObjectOpenHashMap<Cell> takenOver = new Long2ObjectOpenHashMap<>(0);

  private int timers;
  private boolean paused;
  private boolean dead;

  Node(
      int number,
      World world,
      Recorder recorder,
      TruthLog truth,
      Network network,
      Figures figures) {
    this.number = number;
    this.world = world;
    this.recorder = recorder;
    this.truth = truth;
    this.network = network;
    this.figures = figures;
  }

  /** What the monitors and the ground truth call it. */
  static String name(int number) {
    return "sim-" + number;
  }

  /** Tells the monitors of all its peers, by their ids there. Its own id is passed over. */
  void associateWith(int... peers) {
    for (int peer : peers) {
      if (peer != recorder.nodeId() && peer != 0) {
        recorder.associated(peer);
      }
    }
    recorder.watchesPeers();
  }

  Recorder recorder() {
    return recorder;
  }

  boolean isDead() {
    return dead;
  }

  int liveActors() {
    return cells.size();
  }

  /** Sends a message from outside to this node's gateway. */
  void inject(Message message) {
    if (paused) {
      holdBack(() -> inject(message));
    } else {
      send(TruthLog.NO_LANE, Kind.GATEWAY, number, message, 0, 0);
    }
  }

  void deliver(Envelope envelope) {
    if (paused) {
      holdBack(() -> deliver(envelope));
    } else if (envelope.kind() == Kind.PRINTER) {
      truth.deadLetter(envelope.truthId());
      recorder.deadLetter(
          thread,
          world.shown(envelope.message()),
          envelope.stampId(),
          envelope.stampBits(),
          () -> {});
    } else {
      handle(cellFor(envelope.kind(), envelope.id()), envelope);
    }
  }

  void pause() {
    paused = true;
    recorder.suspend(true);
  }

  void resume() {
    if (dead) {
      return;
    }
    paused = false;
    recorder.suspend(false);
    while (!heldBack.isEmpty()) {
      heldBack.remove().run();
    }
  }

  void kill() {
    pause();
    dead = true;
    heldBack.clear();
    cells.clear();
    recorder.close();
  }

  /** Stops its actors, which go on with their state on the successor once that resumes. */
  void handOver(Node successor) {
    for (Cell cell : cells.values()) {
      thread.push();
      truth.aside(cell.lane, EventIds.NONE);
      truth.stop(cell.lane);
      recorder.stop(thread, cell.state);
      thread.pop();
    }
    successor.takenOver.putAll(takenOver);
    successor.takenOver.putAll(cells);
    successor.paused = true;
    takenOver.clear();
    cells.clear();
  }

  boolean isPaused() {
    return paused && !dead;
  }

  boolean hasTimers() {
    return timers > 0 && !dead;
  }

  /** Ends the log. A killed node's stays as the kill left it. */
  void closeTruth() throws IOException {
    if (!dead) {
      truth.close();
    }
  }

  private void holdBack(Runnable work) {
    if (!dead) {
      heldBack.add(work);
    }
  }

  private Cell cellFor(Kind kind, long id) {
    Cell cell = cells.get(Placement.key(kind, id));
    if (cell == null) {
      String name = world.shown(id);
      ActorState state =
          kind.isNodeLocal()
              ? new ActorState(null, name, Gateway.class, () -> "/user/" + name)
              : new ActorState(
                  kind.title(), name, null, () -> "/system/sharding/" + kind.title() + "/" + name);
      Cell before = takenOver.isEmpty() ? null : takenOver.remove(Placement.key(kind, id));
      Actor actor = before == null ? world.spawn(kind, id) : before.actor;
      cell = new Cell(actor, state, FreightTruth.start(truth, kind, id));
      cell.stashed = before == null ? null : before.stashed;
      cells.put(Placement.key(kind, id), cell);
      thread.push();
      recorder.start(thread, state, 0, 0);
      thread.pop();
    }
    return cell;
  }

  private void handle(Cell cell, Envelope envelope) {
    if (cell.actor.defers(envelope.message())) {
      cell.stashed = envelope;
      return;
    }
    new Step(cell, envelope).run();
    Envelope stashed = cell.stashed;
    if (stashed != null) {
      cell.stashed = null;
      handle(cell, stashed);
    }
  }

  private void send(int lane, Kind kind, long id, Message message, int hops, long visited) {
    long truthId = FreightTruth.send(truth, lane, message);
    recorder.send(thread, world.shown(message));
    int to = kind.isNodeLocal() ? number : network.locate(kind, id);
    long withThis = visited | 1L << (number % Long.SIZE);
    figures.sent(message, to != number, hops + 1, withThis);
    var envelope =
        new Envelope(
            to,
            kind,
            kind.isNodeLocal() ? number : id,
            message,
            truthId,
            to == number ? thread.stampId() : recorder.forPeer(thread.stampId()),
            thread.stampBits(),
            hops + 1,
            withThis);
    long waitMs = world.hopMs(number, kind, envelope.id());
    if (waitMs == 0) {
      network.post(envelope);
    } else {
      network.after(waitMs, () -> network.post(envelope));
    }
  }

  /** One actor handling one message. */
  private final class Step implements Context {
    private final Cell cell;
    private final Envelope cause;
    private boolean stopping;

    Step(Cell cell, Envelope cause) {
      this.cell = cell;
      this.cause = cause;
    }

    void run() {
      Message message = cause.message();
      truth.receive(cell.lane, cause.truthId());
      thread.push();
      recorder.step(thread, cell.state, world.shown(message), cause.stampId(), cause.stampBits());
      figures.received(message, number);
      if (message instanceof Message.CaptureAck || message instanceof Message.Nudge) {
        cell.ackedAtNanos = System.nanoTime();
      }
      try {
        cell.actor.receive(message, this);
      } catch (Actor.Failure failure) {
        truth.fail(cell.lane);
        recorder.fail(thread, cell.state, failure);
      }
      if (stopping) {
        truth.stop(cell.lane);
        recorder.stop(thread, cell.state);
        cells.remove(Placement.key(cause.kind(), cause.id()));
      }
      thread.pop();
    }

    @Override
    public void send(Kind kind, long id, Message message) {
      if (message instanceof Message.RequestRelease && cell.ackedAtNanos != 0) {
        figures.releasedAfterAck(System.nanoTime() - cell.ackedAtNanos);
      }
      Node.this.send(cell.lane, kind, id, message, cause.hops(), cause.visited());
    }

    @Override
    public void schedule(long delayMs, Message message) {
      long setUp = truth.send(cell.lane, Schema.TIMER);
      recorder.send(thread, BuiltIn.TIMER);
      long stampId = thread.stampId();
      long stampBits = thread.stampBits();
      timers++;
      network.after(delayMs, () -> fire(message, setUp, stampId, stampBits));
    }

    private void fire(Message message, long setUp, long stampId, long stampBits) {
      if (paused) {
        holdBack(() -> fire(message, setUp, stampId, stampBits));
        return;
      }
      timers--;
      int strand = truth.continuation(cell.lane, setUp);
      thread.push();
      recorder.strand(thread, cell.state, BuiltIn.TIMER, stampId, stampBits);
      Node.this.send(strand, cause.kind(), cause.id(), message, cause.hops(), cause.visited());
      thread.pop();
    }

    @Override
    public void stop() {
      stopping = true;
    }
  }
}
