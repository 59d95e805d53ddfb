package io.causeline.engine.state;

import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The suspects that an outcome may turn into reports. A handler can hang for longer than the slices
 * of its chain are kept. Every checkpoint holds them all, so the oldest make room for others.
 */
public final class KeptSuspects {
  /** In place of grounds: the violation is sure if only its trigger is confirmed. */
  public static final long ONLY_ITS_TRIGGER = 0;

  /** In place of grounds: its chain may lack a path, and so can never serve as a report's. */
  public static final long NO_GROUNDS = 1;

  private static final int BYTES_MAX = 128 << 10;

  @SuppressWarnings("ArrayRecordComponent") // None is compared.
  private record Kept(long grounds, byte[] json) {}

  private final Map<String, Kept> byId = new LinkedHashMap<>();

  /** {@code grounds} is a code of what the suspect rests on. */
  public void add(Report suspect, long grounds) {
    try {
      byId.put(suspect.id(), new Kept(grounds, Json.MAPPER.writeValueAsBytes(suspect)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long bytes = byId.values().stream().mapToLong(kept -> kept.json.length).sum();
    for (Iterator<Kept> oldest = byId.values().iterator(); bytes > BYTES_MAX; oldest.remove()) {
      bytes -= oldest.next().json.length;
    }
  }

  /** Null unless it is kept, and rests on the same. */
  public @Nullable Report get(String id, long grounds) {
    Kept kept = byId.get(id);
    try {
      return kept == null || (kept.grounds != grounds && kept.grounds != ONLY_ITS_TRIGGER)
          ? null
          : Json.MAPPER.readValue(kept.json, Report.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean restsOnlyOnItsTrigger(String id) {
    Kept kept = byId.get(id);
    return kept != null && kept.grounds == ONLY_ITS_TRIGGER;
  }

  public void remove(String id) {
    byId.remove(id);
  }

  public void write(ByteWriter out) {
    out.varint(byId.size());
    byId.forEach((id, kept) -> out.text(id).int64(kept.grounds).blob(kept.json));
  }

  /** It replaces what it has. */
  public void read(ByteReader in) {
    byId.clear();
    for (int left = in.count(); left > 0; left--) {
      byId.put(in.text(), new Kept(in.int64(), in.blob()));
    }
  }
}
