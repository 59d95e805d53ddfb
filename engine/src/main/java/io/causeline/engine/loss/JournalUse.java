package io.causeline.engine.loss;

import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Recovered;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the monitored nodes have done with their journals. A recovery of a state that none of them
 * reached shows that something unmonitored has written there. Only a short fingerprint of each
 * state is kept, so this notices ever less, and never takes a monitored write for another's. {@link
 * RecentStates} notices more, but is in no checkpoint.
 */
final class JournalUse {
  private static final int FINGERPRINTS = 1 << 16;

  /** Null once it has every fingerprint. */
  private @Nullable BitSet reached = new BitSet(0);

  private long firstReachedAt = Long.MAX_VALUE;
  long lastUsedAt;
  UnmonitoredWrites unmonitored = new UnmonitoredWrites();

  void addReached(Announcement announcement) {
    firstReachedAt = Math.min(firstReachedAt, announcement.from());
    lastUsedAt = Math.max(lastUsedAt, announcement.to());
    BitSet fingerprints = reached;
    if (fingerprints != null) {
      for (int at = 0; at < announcement.key().size(); at++) {
        fingerprints.set(fingerprintOf(announcement.numberAt(at)));
      }
      boolean full =
          announcement.number() > announcement.key().size()
              || fingerprints.nextClearBit(0) >= FINGERPRINTS;
      reached = full ? null : fingerprints;
    }
  }

  /** Returns the time until which these recoveries show an unmonitored writer at work, or 0. */
  long addRecovered(Announcement announcement) {
    List<Recovered> named = Recovered.in(announcement);
    // One that the slice had no room to name may be of anybody's write.
    long until = announcement.number() > named.size() ? announcement.to() : 0;
    lastUsedAt = Math.max(lastUsedAt, announcement.to());
    for (Recovered recovery : named) {
      long writtenBy = recovery.writtenBy();
      if (writtenBy < firstReachedAt
          || (reached != null && !reached.get(fingerprintOf(recovery.state())))) {
        // Whoever wrote that may have gone on until the monitored nodes took over.
        long takenOverAt = Math.min(firstReachedAt, announcement.from());
        until = Math.max(until, Math.max(writtenBy, takenOverAt));
      }
    }
    return until;
  }

  private static int fingerprintOf(long state) {
    return (int) state & (FINGERPRINTS - 1);
  }

  boolean wasUsedSince(long time) {
    return lastUsedAt != 0 && lastUsedAt >= time;
  }

  void write(ByteWriter out) {
    out.varint(firstReachedAt).varint(lastUsedAt).varint(unmonitored.latest());
    long[] words = reached == null ? new long[0] : reached.toLongArray();
    out.int8(reached == null ? 1 : 0).varint(words.length).words(words, 0, words.length);
  }

  void read(ByteReader in) {
    firstReachedAt = in.varint();
    lastUsedAt = in.varint();
    unmonitored.add(UnmonitoredWrites.ANY_NODE, in.varint());
    boolean full = in.int8() != 0;
    long[] words = Messages.words(in);
    reached = full ? null : BitSet.valueOf(words);
  }
}
