package io.causeline.engine.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** The address of each key's block. */
@SuppressWarnings("serial")
final class BlockIndex extends Long2IntOpenHashMap {
  /** Keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  /** Looks up every {@code stride}th word, after a loop in which their cache misses overlap. */
  void getAll(long[] words, int from, int end, int stride, IntArrayList blocks) {
    long sum = 0;
    for (int at = from; at < end; at += stride) {
      int position = (int) HashCommon.mix(words[at]) & mask;
      sum += key[position] + value[position];
    }
    warmth += sum;
    blocks.clear();
    for (int at = from; at < end; at += stride) {
      int block = get(words[at]);
      if (block != Arena.NONE) {
        blocks.add(block);
      }
    }
  }
}
