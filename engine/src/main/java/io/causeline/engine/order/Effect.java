package io.causeline.engine.order;

import io.causeline.engine.protocol.Vertex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/** A record that another has set off, and the one before it on the way. */
public final class Effect {
  public final Vertex record;

  /** Null for the record at which the way begins. */
  public final @Nullable Effect from;

  Effect(Vertex record, @Nullable Effect from) {
    this.record = record;
    this.from = from;
  }

  /** The records from the first to this one. */
  public LongArrayList path() {
    LongArrayList ids = new LongArrayList();
    for (Effect at = this; at != null; at = at.from) {
      ids.add(at.record.id);
    }
    LongArrays.reverse(ids.elements(), 0, ids.size());
    return ids;
  }
}
