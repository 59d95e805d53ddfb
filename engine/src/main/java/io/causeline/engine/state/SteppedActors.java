package io.causeline.engine.state;

import io.causeline.engine.protocol.Feed;
import io.causeline.engine.protocol.Outline;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The actors that have stepped in one slice, and how often. Few are watched, so a filter that rules
 * those out costs far less to make than a table of them all. Each is made when it is first needed.
 * Threads may share it.
 */
public final class SteppedActors {
  private final long[] pairs;
  private final long[] heard;
  private final long[] feedWords;

  /** No step of this slice has a later clock. */
  final long latest;

  /** A fingerprint sets two bits of one word. */
  private final Supplier<long[]> filter = once(this::makeFilter);

  /** Open-addressed, with the sum of each fingerprint's tallies. */
  private final Supplier<int[]> table = once(this::makeTable);

  /** By fingerprint: where its news is among {@link #heard}. */
  private final Supplier<Int2IntMap> news = once(this::makeNews);

  private final Supplier<Long2ObjectMap<List<Feed>>> feedsByActor =
      once(() -> feedsBy(Feed::actor));
  private final Supplier<Long2ObjectMap<List<Feed>>> feedsByFingerprint =
      once(() -> feedsBy(Feed::fingerprint));

  /** The fingerprints with news or a feed that have a second tally, so that no step is the last. */
  private final Supplier<IntSet> repeated = once(this::findRepeated);

  public SteppedActors(Outline outline) {
    this(outline.stepped(), outline.heard(), outline.feeds(), outline.extent().latest());
  }

  SteppedActors(long[] pairs, long[] heard, long[] feedWords, long latest) {
    this.feedWords = feedWords;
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

  private Int2IntMap makeNews() {
    Int2IntMap byFingerprint = new Int2IntOpenHashMap(heard.length / 2);
    for (int at = 0; at + 1 < heard.length; at += 2) {
      byFingerprint.put((int) (heard[at] >>> Integer.SIZE), at);
    }
    return byFingerprint;
  }

  private Long2ObjectMap<List<Feed>> feedsBy(ToLongFunction<Feed> key) {
    Long2ObjectMap<List<Feed>> byKey = new Long2ObjectOpenHashMap<>();
    for (int at = 0; at < feedWords.length; ) {
      Feed feed = new Feed(feedWords, at);
      byKey.computeIfAbsent(key.applyAsLong(feed), first -> new ArrayList<>(1)).add(feed);
      at = feed.end();
    }
    return byKey;
  }

  private IntSet findRepeated() {
    IntSet listed = new IntOpenHashSet(news.get().keySet());
    feedsByFingerprint.get().keySet().forEach((long fingerprint) -> listed.add((int) fingerprint));
    IntSet seen = new IntOpenHashSet(listed.size());
    IntSet again = new IntOpenHashSet(0);
    for (int at = 0; at < count() && !listed.isEmpty(); at++) {
      if (listed.contains(fingerprint(at)) && !seen.add(fingerprint(at))) {
        again.add(fingerprint(at));
      }
    }
    return again;
  }

  /** The news of the last step that an actor with this fingerprint took, or the greatest time. */
  long newsOf(int fingerprint) {
    int at = placeOfNews(fingerprint);
    return at < 0 ? Long.MAX_VALUE : latest - (int) heard[at];
  }

  /** A code for the actor whose news that is, and its node; or 0 if there is none. */
  long sourceOf(int fingerprint) {
    int at = placeOfNews(fingerprint);
    return at < 0 ? 0 : heard[at + 1] | 1;
  }

  private int placeOfNews(int fingerprint) {
    int at = news.get().getOrDefault(fingerprint, -1);
    return at < 0 || repeated.get().contains(fingerprint) ? -1 : at;
  }

  /** Those of one node are in their order. */
  List<Feed> feedsOf(long actor) {
    return feedsByActor.get().getOrDefault(actor, List.of());
  }

  /** The feed that has all the steps of this fingerprint, or null. */
  @Nullable Feed onlyFeedOf(int fingerprint) {
    List<Feed> own = feedsByFingerprint.get().getOrDefault(fingerprint, List.of());
    return own.isEmpty() || repeated.get().contains(fingerprint) ? null : own.get(0);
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
