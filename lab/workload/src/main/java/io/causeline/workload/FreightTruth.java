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

  private static final List<MessageType> TYPES =
      Layout.all().stream()
          .map(
              layout ->
                  SCHEMA.message(
                      layout.type().getName(), List.of(Message.class.getName()), layout.fields()))
          .toList();
  private static final List<ActorKind> KINDS =
      Arrays.stream(Kind.values()).map(FreightTruth::declare).toList();

  private FreightTruth() {}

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

  private static ActorKind declare(Kind kind) {
    Field id = Field.number("id");
    return kind.isNodeLocal() ? SCHEMA.actor(kind.title(), id) : SCHEMA.entity(kind.title(), id);
  }
}
