package io.causeline.replay;

import io.causeline.replay.ScriptedRun.Cause;
import io.causeline.replay.ScriptedRun.Lane;
import io.causeline.truth.ActorKind;
import io.causeline.truth.Cursor;
import io.causeline.truth.EventIds;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.NodeLog;
import io.causeline.truth.Surroundings;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.truth.TruthLog;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Plays a ground-truth log as the batches that its agents would have sent. The log is read as it is
 * played; what stays in memory is eight bytes for each event, and each actor's place.
 */
public final class TruthPlayer {
  private static final Message UNLOGGED = Message.builtIn("unknown");

  private static final class Node {
    final int id;
    final List<Lane> lanes = new ArrayList<>();

    /** For each event so far, its record's seq and its send index, packed as a tick is. */
    final LongArrayList causes = new LongArrayList();

    /** The latest lane that takes a message to dead letters. */
    int deadLetters = TruthLog.NO_LANE;

    Node(int id) {
      this.id = id;
    }
  }

  private final ScriptedRun run;
  private final ScriptedEnds ends;
  private final Map<Integer, Node> nodes = new HashMap<>();
  private final List<Message.Type> types;

  private TruthPlayer(Truth truth, CapturePlan plan, boolean forgetsEnds, BatchSink sink) {
    run = new ScriptedRun(plan, truth.nodes().size(), startMicros(truth), sink);
    ends = new ScriptedEnds(run, forgetsEnds);
    truth.nodes().forEach(log -> nodes.put(log.number(), new Node(nodes.size() + 1)));
    types = truth.schema().messages().stream().map(TruthPlayer::describe).toList();
  }

  /** Node {@code i} of the batches is {@code truth.nodes().get(i - 1)}. All exit at the end. */
  public static void play(Truth truth, CapturePlan plan, BatchSink sink) {
    play(truth, plan, false, sink);
  }

  /** With {@code forgetsEnds}, the monitors must tell by its name which actor was found gone. */
  public static void play(Truth truth, CapturePlan plan, boolean forgetsEnds, BatchSink sink) {
    TruthPlayer player = new TruthPlayer(truth, plan, forgetsEnds, sink);
    truth.forEachInCausalOrder(player::tell);
    player.run.end();
  }

  /** The time at which every node joins: that of the log's first event. */
  public static long startMicros(Truth truth) {
    long first = Long.MAX_VALUE;
    for (NodeLog log : truth.nodes()) {
      Cursor cursor = log.cursor();
      if (cursor.next()) {
        first = Math.min(first, cursor.micros());
      }
    }
    return first == Long.MAX_VALUE ? 1 : Math.max(1, first);
  }

  private void tell(TruthEvent event) {
    run.advanceTo(event.micros());
    Node node = node(event.id());
    Cause told = record(event, node);
    node.causes.add(Stamp.tick(Stamp.seq(told.record()), told.index()));
  }

  /** Returns how a later event would name this one as its cause. */
  private Cause record(TruthEvent event, Node node) {
    MessageType type = event.message();
    Message message =
        type == null ? UNLOGGED : new Message(types.get(type.index()), event.values());
    switch (event.kind()) {
      case SEND -> {
        if (type != null && (type.isPersisted() || type.isUnhandled())) {
          return run.note(
              lane(event), type.isPersisted() ? EventKind.PERSIST : EventKind.UNHANDLED, message);
        }
        return run.send(lane(event), message);
      }
      case ROOT -> {
        return run.rootSend(node.id, message);
      }
      case START -> node.lanes.add(start(event, node));
      case STRAND -> {
        Lane owner = event.actor() == null ? null : node.lanes.get(event.actor().lane());
        node.lanes.add(run.strand(node.id, owner, cause(event, Cause.UNKNOWN), message));
      }
      case RECEIVE -> run.receive(lane(event), cause(event, Cause.UNKNOWN), message);
      case JOIN -> run.join(lane(event), cause(event, Cause.UNKNOWN), message);
      case WAIT -> {
        if (event.findsGone()) {
          ends.findGone(lane(event), cause(event, Cause.UNKNOWN), event.lane() == node.deadLetters);
        } else {
          run.waited(lane(event), cause(event, Cause.UNKNOWN), message);
        }
      }
      case THREAD -> {
        node.lanes.add(run.thread(node.id));
        if (event.values().contains(Surroundings.DEAD_LETTERS)) {
          node.deadLetters = event.lane();
        }
      }
      case ASIDE -> run.aside(lane(event), cause(event, Cause.NONE));
      case FAIL -> run.fail(lane(event));
      case STOP -> {
        return ends.stop(lane(event));
      }
      case DEAD_LETTER -> {
        Lane lane = event.lane() == TruthLog.NO_LANE ? run.thread(node.id) : lane(event);
        return run.deadLetter(lane, cause(event, Cause.UNKNOWN), message);
      }
    }
    return event.lane() == TruthLog.NO_LANE ? Cause.NONE : lane(event).head();
  }

  private Lane start(TruthEvent event, Node node) {
    TruthEvent.Incarnation actor = Objects.requireNonNull(event.actor());
    ActorKind kind = actor.kind();
    return run.start(
        node.id,
        new ActorClass(kind.name(), kind.entity(), kind.className(), kind.parentPath()),
        actor.id(),
        cause(event, Cause.NONE));
  }

  private Cause cause(TruthEvent event, Cause ifUnlogged) {
    if (event.cause() == EventIds.NONE) {
      return ifUnlogged;
    }
    Node sender = node(event.cause());
    long packed = sender.causes.getLong((int) EventIds.index(event.cause()) - 1);
    return new Cause(Stamp.record(sender.id, Stamp.clock(packed)), Stamp.index(packed));
  }

  private Lane lane(TruthEvent event) {
    return node(event.id()).lanes.get(event.lane());
  }

  private Node node(long eventId) {
    return Objects.requireNonNull(nodes.get(EventIds.node(eventId)));
  }

  private static Message.Type describe(MessageType type) {
    return new Message.Type(
        Stream.concat(Stream.of(type.className()), type.supertypes().stream()).toList(),
        type.fields().stream().map(Field::name).toList());
  }
}
