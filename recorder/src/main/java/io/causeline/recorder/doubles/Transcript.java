package io.causeline.recorder.doubles;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.batch.BatchReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes one node's batches for tests to look at. */
public final class Transcript {
  private final BatchReader reader = new BatchReader();
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private final List<BatchHeader> headers = new ArrayList<>();

  /** One record, with everything spelled out. */
  public record Entry(
      long id,
      RecordKind kind,
      long clock,
      Role role,
      String actorId,
      long identity,
      long step,
      boolean onStrand,
      long previous,
      long cause,
      int causeIndex,
      @Nullable Shape shape,
      Map<String, @Nullable Object> fields) {

    /** The message's name; empty if there is none. */
    public String message() {
      return shape == null ? "" : shape.name();
    }
  }

  public synchronized void add(byte[] batch) {
    BatchHeader header = reader.open(batch);
    headers.add(header);
    for (int at = 0; at < header.records(); at++) {
      int actor = reader.actor(at);
      Shape shape = reader.shape(at);
      Map<String, @Nullable Object> fields = new HashMap<>();
      int place = reader.fieldsPlace(at);
      for (String field : shape == null ? List.<String>of() : shape.fields()) {
        fields.put(field, reader.values().get(place++));
      }
      entries.put(
          reader.record(at),
          new Entry(
              reader.record(at),
              reader.kind(at),
              reader.clock(at),
              reader.role(at),
              String.valueOf(reader.values().get(reader.idPlace(actor))),
              reader.role(at).nature() == Role.Nature.PERSISTENT ? reader.identity(actor) : 0,
              reader.step(at),
              reader.onStrand(at),
              reader.previous(at),
              reader.cause(at),
              reader.causeIndex(at),
              shape,
              fields));
    }
  }

  public synchronized List<Entry> entries() {
    return List.copyOf(entries.values());
  }

  public synchronized List<BatchHeader> headers() {
    return List.copyOf(headers);
  }

  /** All but the {@link Notice.FoundNames}, which every node with rules repeats. */
  public synchronized List<Notice> notices() {
    return headers.stream().flatMap(header -> noticesOf(header).stream()).toList();
  }

  public static List<Notice> noticesOf(BatchHeader header) {
    return header.notices().stream().filter(it -> !(it instanceof Notice.FoundNames)).toList();
  }
}
