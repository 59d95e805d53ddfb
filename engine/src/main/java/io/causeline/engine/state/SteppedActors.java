package io.causeline.engine.state;

import io.causeline.engine.protocol.Outline;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * The actors that have stepped in one slice, and how often. Few are watched, so a filter that rules
 * those out costs far less to make than a table of them all. Each is made when it is first needed.
 * Threads may share it.
 */
public final class SteppedActors {
  private final long[] pairs;
  private final long[] heard;
  private final long latest;

  /** A fingerprint sets two bits of one word. */
  private final Supplier<long[]> filter = once(this::makeFilter);

  /** Open-addressed, with the sum of each fingerprint's tallies. */
  private final Supplier<int[]> table = once(this::makeTable);

  private final Supplier<Int2LongMap> news = once(this::makeNews);

  public SteppedActors(Outline outline) {
    this(outline.stepped(), outline.heard(), outline.extent().latest());
  }

  SteppedActors(long[] pairs, long[] heard, long latest) {
    this.pairs = pairs;
    this.heard = heard;
    this.latest = latest;
  }

  private static <T> Supplier<T> once(Supplier<T> maker) {
    var made = new AtomicReference<T>();
    return () -> {
      T known = made.get();
      if (known != null) {
        return known;
      }
      synchronized (made) {
        return made.updateAndGet(first -> first != null ? first : maker.get());
      }
    };
  }

  private long[] makeFilter() {
    long[] words = new long[HashCommon.nextPowerOfTwo(pairs.length / 2 + 1)];
    for (int at = 0; at < count(); at++) {
      words[wordOf(words, fingerprint(at))] |= bitsOf(fingerprint(at));
    }
    return words;
  }

  private int[] makeTable() {
    int[] sums = new int[HashCommon.nextPowerOfTwo(3 * pairs.length + 2)];
    for (int at = 0; at < count(); at++) {
      int slot = slotOf(sums, fingerprint(at));
      int steps = Outline.stepsIn(sums[slot]) + Outline.stepsIn(tally(at));
      sums[slot] = Outline.tally(fingerprint(at), steps);
    }
    return sums;
  }

  private Int2LongMap makeNews() {
    Int2LongMap byFingerprint = new Int2LongOpenHashMap(heard.length);
    for (long word : heard) {
      byFingerprint.put((int) (word >>> Integer.SIZE), latest - (int) word);
    }
    // With a second tally, it is not known which step was the last.
    IntSet seen = new IntOpenHashSet(heard.length);
    for (int at = 0; at < count() && heard.length > 0; at++) {
      if (byFingerprint.containsKey(fingerprint(at)) && !seen.add(fingerprint(at))) {
        byFingerprint.remove(fingerprint(at));
      }
    }
    return byFingerprint;
  }

  /** The news of the last step that an actor with this fingerprint took, or the greatest time. */
  long newsOf(int fingerprint) {
    return news.get().getOrDefault(fingerprint, Long.MAX_VALUE);
  }

  /** At least the steps of the actors with this fingerprint, or {@link Outline#MANY_STEPS}. */
  int stepsOf(int fingerprint) {
    int[] sums = table.get();
    return Outline.stepsIn(sums[slotOf(sums, fingerprint)]);
  }

  private static int slotOf(int[] sums, int fingerprint) {
    int slot = fingerprint & sums.length - 1;
    while (sums[slot] != 0 && Outline.fingerprintIn(sums[slot]) != fingerprint) {
      slot = slot + 1 & sums.length - 1;
    }
    return slot;
  }

  int count() {
    return 2 * pairs.length;
  }

  int fingerprint(int at) {
    return Outline.fingerprintIn(tally(at));
  }

  private int tally(int at) {
    return (int) (pairs[at >> 1] >>> ((at & 1) * Integer.SIZE));
  }

  /** The next fingerprint whose low six bits are in a set, or else the {@link #count}. */
  int next(int from, long lowBits) {
    int at = from;
    while (at < count() && (lowBits >>> (fingerprint(at) & 63) & 1) == 0) {
      at++;
    }
    return at;
  }

  boolean mayHave(int fingerprint) {
    long[] words = filter.get();
    return (words[wordOf(words, fingerprint)] & bitsOf(fingerprint)) == bitsOf(fingerprint);
  }

  private static int wordOf(long[] words, int fingerprint) {
    return (fingerprint >>> 12) & (words.length - 1);
  }

  private static long bitsOf(int fingerprint) {
    return (1L << (fingerprint & 63)) | (1L << ((fingerprint >>> 6) & 63));
  }
}
