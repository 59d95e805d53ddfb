package io.causeline.engine.state;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The histories of a partition whose end has freed their events, so that a second start is not
 * taken for the first. Each is only a code, since a row for each would outweigh all other state.
 */
public final class EndedHistories {
  /** Those that expire within this part of their time go together. */
  private static final int PARTS = 3;

  private final NavigableMap<Long, LongSet> byExpiry = new TreeMap<>();
  private final NavigableMap<Long, LongArrayList> unsaved = new TreeMap<>();
  private boolean tracksChanges;

  /** Some that should be kept until this time were dropped for lack of room. */
  private long droppedUntil;

  private boolean hasForgotten;

  /** Keeps a history for at least so long, unless there are then more than {@code room}. */
  public void add(long history, long now, long keptFor, int room) {
    long part = keptFor / PARTS;
    long expiry = ((now + keptFor) / part + 1) * part;
    byExpiry.computeIfAbsent(expiry, unused -> new LongOpenHashSet()).add(history);
    if (tracksChanges) {
      unsaved.computeIfAbsent(expiry, unused -> new LongArrayList()).add(history);
    }
    expire(now);
    if (size() > room) {
      forgetOldest();
    }
  }

  public int size() {
    int size = 0;
    for (LongSet some : byExpiry.values()) {
      size += some.size();
    }
    return size;
  }

  /** Gives up those that would expire first. */
  public void forgetOldest() {
    if (!byExpiry.isEmpty()) {
      droppedUntil = Math.max(droppedUntil, byExpiry.firstKey());
      drop(byExpiry.firstKey());
    }
  }

  public boolean has(long history) {
    for (LongSet some : byExpiry.values()) {
      if (some.contains(history)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a history that starts at this time may have ended before. */
  public boolean mayHave(long history, long clock) {
    return clock <= droppedUntil || has(history);
  }

  /** Whether any that it once had is gone, by age or for lack of room. */
  public boolean hasForgotten() {
    return hasForgotten;
  }

  private void expire(long now) {
    while (!byExpiry.isEmpty() && byExpiry.firstKey() < now) {
      drop(byExpiry.firstKey());
    }
  }

  private void drop(long expiry) {
    hasForgotten = true;
    byExpiry.remove(expiry);
    unsaved.remove(expiry);
  }

  /** As {@link Rows#write}. */
  public void write(ByteWriter out, boolean whole, boolean saves) {
    Map<Long, ? extends LongCollection> written = whole ? byExpiry : unsaved;
    out.int8(hasForgotten ? 1 : 0);
    out.varint(droppedUntil).varint(byExpiry.isEmpty() ? 0 : byExpiry.firstKey());
    out.varint(written.size());
    for (Map.Entry<Long, ? extends LongCollection> some : written.entrySet()) {
      long[] codes = some.getValue().toLongArray();
      out.varint(some.getKey()).varint(codes.length).words(codes, 0, codes.length);
    }
    if (saves) {
      unsaved.clear();
      tracksChanges = true;
    }
  }

  public void read(ByteReader in) {
    hasForgotten = in.int8() != 0;
    droppedUntil = in.varint();
    expire(in.varint());
    for (int left = in.count(); left > 0; left--) {
      byExpiry
          .computeIfAbsent(in.varint(), unused -> new LongOpenHashSet())
          .addAll(LongArrayList.wrap(Messages.words(in)));
    }
  }
}
