package io.causeline.engine.state;

import io.causeline.engine.protocol.Outline;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.function.Supplier;

/** The keys to wake when an actor takes its next step, by the fingerprint of its address. */
public final class Watches {
  private final Int2ObjectMap<LongArrayList> keysByFingerprint = new Int2ObjectOpenHashMap<>();

  public void add(long address, long key) {
    keysByFingerprint
        .computeIfAbsent(Outline.fingerprint(address), unused -> new LongArrayList(1))
        .add(key);
  }

  /** Moves the keys of the actors that have stepped to a list. */
  public void wake(Supplier<SteppedActors> stepped, LongCollection woken) {
    if (keysByFingerprint.isEmpty()) {
      return;
    }
    SteppedActors actors = stepped.get();
    // Most watchers are ruled out by the filter, and most of the fingerprints then by their low
    // bits.
    long lowBits = keysByFingerprint.size() < actors.count() ? 0 : -1;
    for (IntIterator all = keysByFingerprint.keySet().iterator();
        lowBits != -1 && all.hasNext(); ) {
      int fingerprint = all.nextInt();
      lowBits |= actors.mayHave(fingerprint) ? 1L << (fingerprint & 63) : 0;
    }
    for (int at = 0;
        lowBits != 0
            && !keysByFingerprint.isEmpty()
            && (at = actors.next(at, lowBits)) < actors.count();
        at++) {
      LongArrayList keys = keysByFingerprint.remove(actors.fingerprint(at));
      if (keys != null) {
        woken.addAll(keys);
      }
    }
  }

  public void wakeAll(LongCollection woken) {
    keysByFingerprint.values().forEach(woken::addAll);
    keysByFingerprint.clear();
  }
}
