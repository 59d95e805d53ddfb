package io.causeline.engine.slice.stored;

import io.causeline.engine.pieces.Piece;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One actor on each node. In each slice a message goes once round them all. Release 0.5.0 made
 * {@code format-1.archive.zip} from 35 such slices of three nodes, so this must not change.
 */
public final class RingOfActors {
  private static final Role ROLE = new Role("Hop", List.of("Hop"), "a.Hop", Role.Nature.PLAIN, 0);

  @SuppressWarnings("ArrayRecordComponent")
  record Made(BatchHeader header, byte[] bytes) implements Piece {}

  private final List<BatchWriter> writers = new ArrayList<>();
  private final List<Actor> actors = new ArrayList<>();
  private long last = Stamp.NONE;

  public RingOfActors(int nodes) {
    for (int node = 1; node <= nodes; node++) {
      writers.add(new BatchWriter(node));
      actors.add(new Actor());
    }
  }

  /** Slices count from 1. */
  public static long step(int node, long slice) {
    return slice == 0 ? Stamp.NONE : Stamp.record(node, slice - 1);
  }

  public List<Piece> next(long slice) {
    List<Piece> pieces = new ArrayList<>();
    for (BatchWriter writer : writers) {
      int node = pieces.size() + 1;
      long clock = Slices.firstMicro(slice) + node;
      long cause = last;
      last =
          writer.begin(
              RecordKind.STEP,
              clock,
              actors.get(node - 1),
              ROLE,
              "hop",
              slice,
              false,
              step(node, slice - 1));
      writer.cause(cause, 1).message(null);
      byte[] batch = writer.finish(Slices.lastMicro(slice), 0, 0, false);
      pieces.add(new Made(BatchHeader.read(batch), batch));
    }
    return pieces;
  }
}
