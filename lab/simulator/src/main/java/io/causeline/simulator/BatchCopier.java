package io.causeline.simulator;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.Mark;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchReader;
import io.causeline.wire.batch.BatchWriter;
import io.causeline.wire.batch.FinishedBatch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one recorded node's batches again, in their order, as those of a node of a {@link Copy}.
 */
final class BatchCopier {
  /** The fields of a {@link Mark} by which records of different nodes are joined. */
  private static final Set<String> CODES = Set.of("state", "writer", "position", "proof");

  /** A mark's number that lies within a day of the tape's start is a clock. */
  private static final long TAPE_MICROS_MAX = 86_400_000_000L;

  /** The notices that are the same in each copy, by name, since releases have different ones. */
  private static final Set<String> NAME_NO_NODE =
      Set.of("Loss", "Cluster", "CanPersist", "OwnNames", "FoundNames", "Peer");

  private final BatchReader reader = new BatchReader();
  private final Copy copy;
  private final int allNodes;
  private final Map<Long, String> texts;
  private final long playedLaterBy;
  private final BatchWriter writer;

  /** By the record of a step whose outcome is yet to come. The writer knows it by its actor. */
  private final Map<Long, Actor> tentative = new HashMap<>();

  private boolean hasPeers;
  private boolean hasClockFields;

  /**
   * @param allNodes counts those of all copies
   * @param texts the copy's texts so far, by the recorded ones' codes. All its nodes share them
   * @param playedLaterBy what the player will add to the records' clocks. It cannot reach the
   *     clocks in fields and causes
   */
  BatchCopier(
      Copy copy, int allNodes, Map<Long, String> texts, long playedLaterBy, BatchWriter writer) {
    this.copy = copy;
    this.allNodes = allNodes;
    this.texts = texts;
    this.playedLaterBy = playedLaterBy;
    this.writer = writer;
  }

  /** The copy declares a clock error of at least so much. */
  byte[] copy(byte[] batch, int clockErrorMicros) {
    BatchHeader header = reader.open(batch);
    Actor[] actors = actors(header);
    Object[] ids = new Object[actors.length];
    Arrays.setAll(ids, actor -> Objects.requireNonNull(valueAt(reader.idPlace(actor))));
    for (int at = 0; at < header.records(); at++) {
      write(at, actors[reader.actor(at)], ids[reader.actor(at)]);
    }
    BatchHeader shifted = BatchHeader.read(FinishedBatch.moved(batch, 0, copy.shiftMicros(), 0));
    shifted.notices().forEach(notice -> writer.notice(moved(notice)));
    int error = Math.max(header.clockErrorMicros(), clockErrorMicros);
    return writer.finish(shifted.watermark(), error, header.planVersion(), header.last());
  }

  boolean hasClockFields() {
    return hasClockFields;
  }

  private Actor[] actors(BatchHeader header) {
    Actor[] actors = new Actor[reader.actorCount()];
    for (int actor = 0; actor < actors.length; actor++) {
      actors[actor] = new Actor();
      if (reader.role(reader.definedAt(actor)).hasAncestry()) {
        actors[actor].ancestry = Objects.requireNonNull(valueAt(reader.idPlace(actor) - 1));
      }
      if (reader.role(reader.definedAt(actor)).nature() == Role.Nature.PERSISTENT) {
        actors[actor].identity = copy.code(reader.identity(actor));
      } else if (reader.identity(actor) != 0) {
        actors[actor].reset(Stamp.seq(reader.identity(actor)));
      }
    }
    for (int at = 0; at < header.records() && !tentative.isEmpty(); at++) {
      if (reader.kind(at).isOutcome()) {
        int actor = reader.actor(at);
        actors[actor] = tentative.getOrDefault(reader.cause(at), actors[actor]);
      }
    }
    return actors;
  }

  private void write(int at, Actor actor, Object id) {
    RecordKind kind = reader.kind(at);
    long clock = reader.clock(at) + copy.shiftMicros();
    long cause = moved(reader.cause(at));
    if (kind.isOutcome()) {
      tentative.remove(reader.cause(at));
      writer.outcome(kind, clock, actor, reader.role(at), id, cause);
      return;
    } else if (kind == RecordKind.TENTATIVE) {
      tentative.put(reader.record(at), actor);
    }
    long previous = moved(reader.previous(at));
    writer.begin(
        kind, clock, actor, reader.role(at), id, reader.step(at), reader.onStrand(at), previous);
    Shape shape = reader.shape(at);
    writer.cause(cause, reader.causeIndex(at)).message(shape);
    writer.news(reader.news(at) + copy.shiftMicros());
    for (int field = 0; shape != null && field < shape.fields().size(); field++) {
      Object value = valueAt(reader.fieldsPlace(at) + field);
      if (shape.mark() != Mark.NONE && value instanceof Long number) {
        writer.value(ofMark(shape.fields().get(field), number));
      } else {
        writer.value(value);
      }
    }
  }

  private @Nullable Object valueAt(int place) {
    long code = reader.values().code(place);
    String known = texts.get(code);
    if (known != null) {
      return known;
    }
    Object value = reader.values().get(place);
    return value instanceof String text
        ? texts.computeIfAbsent(code, first -> copy.withIds(text))
        : value;
  }

  private long ofMark(String field, long recorded) {
    if (recorded >= Tape.START_MICROS && recorded < Tape.START_MICROS + TAPE_MICROS_MAX) {
      hasClockFields = true;
      return recorded + copy.shiftMicros() + playedLaterBy;
    }
    return CODES.contains(field) ? copy.code(recorded) : recorded;
  }

  private long moved(long record) {
    if (Stamp.isDated(record)) {
      hasClockFields = true;
      long date = Stamp.dateOf(record) + copy.shiftMicros() + playedLaterBy;
      return Stamp.unknownAsOf(moved(Stamp.datedBy(record)), date - 1);
    }
    return Stamp.isRecord(record)
        ? Stamp.record(moved(Stamp.node(record)), Stamp.seq(record))
        : record;
  }

  private int moved(int nodeId) {
    return copy.node(nodeId - 1) + 1;
  }

  private NodeRanges moved(NodeRanges nodeIds) {
    return NodeRanges.of(nodeIds.ids().map(this::moved));
  }

  private Notice moved(Notice notice) {
    if (notice instanceof Notice.Ties ties) {
      hasPeers |= ties.inTouch().runs() > 0;
      return new Notice.Ties(
          hasPeers ? withOtherCopies(ties.inTouch()) : ties.inTouch(),
          moved(ties.parted()),
          moved(ties.removed()),
          ties.hostsEntities());
    } else if (notice instanceof Notice.Associated news) {
      NodeRanges peers = hasPeers ? moved(news.peers()) : withOtherCopies(news.peers());
      hasPeers = true;
      return new Notice.Associated(peers);
    } else if (notice instanceof Notice.Parted parted) {
      return new Notice.Parted(moved(parted.peer()), parted.by(), parted.removed());
    } else if (notice instanceof Notice.Gone gone) {
      return new Notice.Gone(moved(gone.node()), gone.clock());
    } else if (notice instanceof Notice.OldCauses old) {
      return new Notice.OldCauses(moved(old.record()), old.clock());
    } else if (!NAME_NO_NODE.contains(notice.getClass().getSimpleName())) {
      throw new IllegalArgumentException("it is not known how to copy " + notice);
    }
    return notice;
  }

  /** With its first peer a node meets all nodes of the other copies, as in one large cluster. */
  private NodeRanges withOtherCopies(NodeRanges peers) {
    IntStream others =
        IntStream.rangeClosed(1, allNodes).filter(id -> (id - 1) / copy.nodes() != copy.number());
    return NodeRanges.of(IntStream.concat(peers.ids().map(this::moved), others));
  }
}
