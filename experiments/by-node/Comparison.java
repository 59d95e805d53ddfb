package io.causeline.engine.slice;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** Compares the cells that a key owner got from the two divisions. */
final class Comparison {
  private record Witnesses(long parent, long flags, long senders, long receive) {}

  private Comparison() {}

  static String of(List<byte[]> bySlice, List<byte[]> byNode) {
    Long2ObjectMap<Witnesses> one = read(bySlice);
    Long2ObjectMap<Witnesses> other = read(byNode);
    long equal =
        one.keySet().longStream().filter(cell -> one.get(cell).equals(other.get(cell))).count();
    return "cells by_slice=%d by_node=%d same_events=%b with_equal_witnesses=%.3f%%"
        .formatted(
            one.size(),
            other.size(),
            one.keySet().equals(other.keySet()),
            100.0 * equal / one.size());
  }

  /** Type numbers differ between processes, and a walk that paused leaves room for senders. */
  private static Long2ObjectMap<Witnesses> read(List<byte[]> messages) {
    Long2ObjectMap<Witnesses> cells = new Long2ObjectOpenHashMap<>();
    for (byte[] message : messages) {
      long[] words = Messages.words(new ByteReader(message));
      for (int cell = 1; cell < words.length; cell += Cell.length(words[cell]) + 1) {
        long head = words[cell];
        long senders = 0;
        for (int at = cell + Cell.sendersAt(head); at < cell + Cell.valuesAt(head); at += 2) {
          senders = words[at] == Stamp.NONE ? senders : Keys.combine(senders, words[at]);
        }
        long receive =
            (head & Cell.HAS_FIRST_RECEIVE) == 0 ? 0 : words[cell + Cell.firstReceiveAt(head)];
        cells.put(
            Keys.combine(words[cell - 1], words[cell + Cell.ID]),
            new Witnesses(words[cell + Cell.PARENT], head & CauseWalk.FLAGS, senders, receive));
      }
    }
    return cells;
  }
}
