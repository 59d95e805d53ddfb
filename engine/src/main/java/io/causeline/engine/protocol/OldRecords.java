package io.causeline.engine.protocol;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Some old records that chains have needed, for other keys to use. Most chains of an application
 * begin alike, as with a service's set-up, and each would ask all archives for that. Those that are
 * used again stay, however many others pass through. Any thread may call it.
 */
public final class OldRecords {
  private static final int RECORD_BYTES_MAX = 512;

  private final long bytesMax;
  private volatile Map<Long, Vertex> newer = new ConcurrentHashMap<>();
  private volatile Map<Long, Vertex> older = Map.of();
  private long newerBytes;

  public OldRecords(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** An undecided record is left out, since its outcome changes it. */
  public void offer(Vertex record) {
    if (!record.type.isUndecided() && record.heapBytes() <= RECORD_BYTES_MAX) {
      add(record);
    }
  }

  private synchronized void add(Vertex record) {
    newerBytes += newer.put(record.id, record) == null ? record.heapBytes() : 0;
    if (newerBytes > bytesMax / 2) {
      older = newer;
      newer = new ConcurrentHashMap<>();
      newerBytes = 0;
    }
  }

  public @Nullable Vertex get(long id) {
    Vertex record = newer.get(id);
    if (record == null && (record = older.get(id)) != null) {
      add(record);
    }
    return record;
  }
}
