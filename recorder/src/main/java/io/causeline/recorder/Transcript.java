package io.causeline.recorder;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchReader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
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
    headers.add(reader.open(batch));
    while (reader.next()) {
      Entry last = reader.sameActorAs() == Stamp.NONE ? null : entries.get(reader.sameActorAs());
      ByteReader in = new ByteReader(batch);
      String actorId =
          last != null
              ? last.actorId()
              : String.valueOf(Values.read(in.reset(batch, reader.idOffset())));
      Shape shape = reader.shape();
      Map<String, @Nullable Object> fields = new HashMap<>();
      in.seek(reader.valuesOffset());
      for (String field : shape == null ? List.<String>of() : shape.fields()) {
        fields.put(field, Values.read(in));
      }
      entries.put(
          reader.record(),
          new Entry(
              reader.record(),
              reader.kind(),
              reader.clock(),
              last != null ? last.role() : reader.role(),
              actorId,
              last != null ? last.identity() : reader.identity(),
              reader.step(last != null ? last.step() : 0),
              reader.onStrand(),
              reader.previous(),
              reader.cause(),
              reader.causeIndex(),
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

  public synchronized List<Notice> notices() {
    return headers.stream().flatMap(header -> header.notices().stream()).toList();
  }
}
