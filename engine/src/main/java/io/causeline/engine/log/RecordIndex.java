package io.causeline.engine.log;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A record for each of millions of actors, too many for the cache. */
@SuppressWarnings("serial")
final class RecordIndex extends Long2LongOpenHashMap {
  private static final int WORDS_AT_ONCE = 128;

  /** Keeps the compiler from dropping the reads. */
  long warmth;

  /** Call it for each pair in turn. Now and then it fetches the entries of the next few at once. */
  void fetchAhead(LongArrayList pairs, int from) {
    if (from % WORDS_AT_ONCE == 0) {
      long[] words = pairs.elements();
      long sum = 0;
      for (int at = from; at < Math.min(pairs.size(), from + WORDS_AT_ONCE); at += 2) {
        int position = (int) HashCommon.mix(words[at]) & mask;
        sum += key[position] + value[position];
      }
      warmth += sum;
    }
  }
}
