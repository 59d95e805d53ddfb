package io.causeline.engine.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Some old records that questions have brought, for other keys to use. Most chains of an
 * application begin alike, as with a service's set-up, and each would ask all archives for that.
 * Any thread may call it.
 */
public final class OldRecords {
  private static final int SLOTS = 1 << 13;
  private static final int BYTES_MAX = 512;

  private final AtomicReferenceArray<@Nullable Vertex> slots = new AtomicReferenceArray<>(SLOTS);

  /** An undecided record is left out, since its outcome changes it. */
  public void offer(Vertex record) {
    if (!record.type.isUndecided() && record.heapBytes() <= BYTES_MAX) {
      slots.set(slotOf(record.id), record);
    }
  }

  public @Nullable Vertex get(long id) {
    Vertex record = slots.get(slotOf(id));
    return record != null && record.id == id ? record : null;
  }

  private static int slotOf(long id) {
    return (int) HashCommon.mix(id) & SLOTS - 1;
  }
}
