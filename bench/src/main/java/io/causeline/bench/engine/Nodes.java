package io.causeline.bench.engine;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The batches of twenty nodes, written directly, on a simulated clock. */
final class Nodes {
  static final int COUNT = 20;
  static final int PLAN_VERSION = 1;
  static final long START = 1_800_000_000_000_000L;

  private final List<BatchWriter> writers =
      IntStream.rangeClosed(1, COUNT).mapToObj(BatchWriter::new).toList();

  long now = START;

  /** An actor on a node, which is numbered from 0. */
  static final class Resident extends Actor {
    final int node;
    final Role role;
    final Long id;
    long step;
    long last = Stamp.NONE;

    Resident(int node, Role role, long id) {
      this.node = node;
      this.role = role;
      this.id = id;
    }
  }

  static Role role(String kind, Role.Nature nature) {
    return new Role(kind, List.of(kind), kind, nature, PLAN_VERSION);
  }

  /** A message in an event that a rule names. */
  static Shape named(String type, String... fields) {
    return new Shape(type, List.of(type), List.of(fields), PLAN_VERSION);
  }

  static Shape plain(String type) {
    return new Shape(type, List.of(), List.of(), PLAN_VERSION);
  }

  /** Writes a record up to its values, which the caller adds. */
  BatchWriter write(RecordKind kind, Resident actor, long cause, int index, Shape message) {
    BatchWriter writer = writers.get(actor.node);
    boolean root = kind == RecordKind.ROOT;
    actor.step += kind == RecordKind.STEP ? 1 : 0;
    long previous = root ? Stamp.NONE : actor.last;
    actor.last = writer.begin(kind, now, actor, actor.role, actor.id, actor.step, root, previous);
    return writer.cause(cause, index).message(message);
  }

  /** Ends every node's batch, with all that is earlier than now. */
  List<byte[]> flush() {
    List<byte[]> batches = new ArrayList<>();
    writers.forEach(writer -> batches.add(writer.finish(now - 1, 0, PLAN_VERSION, false)));
    return batches;
  }
}
