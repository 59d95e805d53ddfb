package io.causeline.engine.state;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The histories of a partition whose end has freed their events, so that a second start is not
 * taken for the first. Each is only a code, since a row for each would outweigh all other state.
 */
public final class EndedHistories {
  /** Those that expire within this part of their time go together. */
  private static final int PARTS = 3;

  private static final int FADED_MAX = 8_192;

  /** There are few. The one that expires first comes first. */
  private final List<Group> groups = new ArrayList<>(0);

  /** Those that have expired, and are kept while they are few. The oldest comes first. */
  private final List<Group> faded = new ArrayList<>(0);

  private int size;
  private boolean tracksChanges;

  /** Some that should be kept until this time were dropped for lack of room. */
  private long droppedUntil;

  private boolean hasForgotten;

  /** The histories that expire together. */
  private static final class Group {
    final long expiry;
    final Codes codes = new Codes();
    final LongArrayList unsaved = new LongArrayList(0);

    Group(long expiry) {
      this.expiry = expiry;
    }
  }

  @SuppressWarnings("serial") // It is never serialised.
  private static final class Codes extends LongOpenHashSet {
    /** A look-up seldom passes more places, which may reach into a second cache line. */
    private static final int USUAL_RUN = 7;

    /** It keeps the compiler from dropping the reads. */
    @SuppressWarnings("unused")
    long warmth;

    void warm(long[] codes, int count) {
      long read = 0;
      for (int at = 0; at < count; at++) {
        int place = (int) HashCommon.mix(codes[at]);
        read += key[place & mask] + key[(place + USUAL_RUN) & mask];
      }
      warmth += read;
    }
  }

  /** It stands for one key's history on every monitor. {@code start} is its first slot's code. */
  public static long code(long key, long start) {
    return Keys.combine(key, start);
  }

  /** Reads the places where these would be, which are then in the cache. */
  public void warm(long[] histories, int count) {
    groups.forEach(group -> group.codes.warm(histories, count));
  }

  /** Keeps a history for at least so long, unless there are then more than {@code room}. */
  public void add(long history, long now, long keptFor, int room) {
    long part = keptFor / PARTS;
    Group group = expiringAt(((now + keptFor) / part + 1) * part);
    size += group.codes.add(history) ? 1 : 0;
    if (tracksChanges) {
      group.unsaved.add(history);
    }
    expire(now);
    if (size > room) {
      forgetOldest();
    }
  }

  private Group expiringAt(long expiry) {
    int after = groups.size();
    for (; after > 0 && groups.get(after - 1).expiry >= expiry; after--) {
      if (groups.get(after - 1).expiry == expiry) {
        return groups.get(after - 1);
      }
    }
    groups.add(after, new Group(expiry));
    return groups.get(after);
  }

  public int size() {
    return size;
  }

  /** Gives up those that would expire first. */
  public void forgetOldest() {
    if (!groups.isEmpty()) {
      droppedUntil = Math.max(droppedUntil, groups.get(0).expiry);
      dropFirst();
    }
  }

  public boolean has(long history) {
    for (int at = 0; at < groups.size(); at++) {
      if (groups.get(at).codes.contains(history)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link #has}, or it has expired and is still known. */
  public boolean hasHad(long history) {
    return has(history) || faded.stream().anyMatch(group -> group.codes.contains(history));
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
    while (!groups.isEmpty() && groups.get(0).expiry < now) {
      fade(groups.get(0));
      dropFirst();
    }
  }

  private void fade(Group expired) {
    if (!expired.codes.isEmpty()) {
      faded.add(expired);
    }
    for (int kept = faded.stream().mapToInt(it -> it.codes.size()).sum(); kept > FADED_MAX; ) {
      kept -= faded.remove(0).codes.size();
    }
  }

  private void dropFirst() {
    hasForgotten = true;
    size -= groups.remove(0).codes.size();
  }

  /** As {@link Rows#write}. */
  public void write(ByteWriter out, boolean whole, boolean saves) {
    out.int8(hasForgotten ? 1 : 0);
    long fadedThrough = faded.isEmpty() ? -1 : faded.get(faded.size() - 1).expiry;
    out.varint(droppedUntil).varint(groups.isEmpty() ? fadedThrough + 1 : groups.get(0).expiry);
    List<Group> all = Stream.concat(faded.stream(), groups.stream()).toList();
    out.varint(all.size());
    for (Group group : all) {
      long[] codes = whole ? group.codes.toLongArray() : group.unsaved.toLongArray();
      out.varint(group.expiry).varint(codes.length).words(codes, 0, codes.length);
      if (saves) {
        group.unsaved.clear();
      }
    }
    tracksChanges |= saves;
  }

  public void read(ByteReader in) {
    hasForgotten = in.int8() != 0;
    droppedUntil = in.varint();
    long firstExpiry = in.varint();
    for (int left = in.count(); left > 0; left--) {
      LongOpenHashSet codes = expiringAt(in.varint()).codes;
      size -= codes.size();
      codes.addAll(LongArrayList.wrap(Messages.words(in)));
      size += codes.size();
    }
    expire(firstExpiry);
  }
}
