package io.causeline.workload;

import io.causeline.truth.ActorKind;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import io.causeline.truth.Schema;
import io.causeline.truth.TruthLog;
import java.util.Arrays;
import java.util.List;

/** Writes this domain's actors and messages to a ground-truth log. */
public final class FreightTruth {
  public static final Schema SCHEMA = new Schema();

  // A log stores only their places, which are the same with text ids.
  private static final List<MessageType> TYPES = declareMessages(SCHEMA, false);
  private static final List<ActorKind> KINDS = declareKinds(SCHEMA, Field.number("id"));

  private FreightTruth() {}

  /** The schema of a run under this load. */
  public static Schema schema(Load load) {
    if (!load.hardships().textIds()) {
      return SCHEMA;
    }
    Schema schema = new Schema();
    declareMessages(schema, true);
    declareKinds(schema, TextIds.field("id"));
    return schema;
  }

  /** Logs an actor's start and returns its lane. */
  public static int start(TruthLog log, Kind kind, long id) {
    return log.start(KINDS.get(kind.ordinal()), id);
  }

  /** Logs a send, from {@link TruthLog#NO_LANE} for a root, and returns its id. */
  public static long send(TruthLog log, int lane, Message message) {
    Layout layout = Layout.of(message);
    MessageType type = TYPES.get(layout.index());
    long[] row = layout.row(message);
    return lane == TruthLog.NO_LANE ? log.rootSend(type, row) : log.send(lane, type, row);
  }

  private static List<MessageType> declareMessages(Schema schema, boolean textIds) {
    return Layout.all().stream()
        .map(
            layout ->
                schema.message(
                    (textIds ? TextIds.type(layout) : layout.type()).getName(),
                    List.of((textIds ? TextMessage.class : Message.class).getName()),
                    textIds ? TextIds.fields(layout) : layout.fields()))
        .toList();
  }

  private static List<ActorKind> declareKinds(Schema schema, Field id) {
    return Arrays.stream(Kind.values())
        .map(it -> it.isNodeLocal() ? schema.actor(it.title(), id) : schema.entity(it.title(), id))
        .toList();
  }
}
