package io.causeline.engine.slice.link;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** By record, the keys of a slice's events whose first receives are yet to be found. */
public final class UnreceivedEvents {
  public static final UnreceivedEvents NONE = new UnreceivedEvents(0);

  private final Long2LongMap firstKeys;
  private final Long2ObjectMap<LongList> furtherKeys = new Long2ObjectOpenHashMap<>();

  UnreceivedEvents(int room) {
    firstKeys = new Long2LongOpenHashMap(room);
  }

  void add(long record, long key) {
    if (firstKeys.putIfAbsent(record, key) != 0) {
      furtherKeys.computeIfAbsent(record, first -> new LongArrayList(1)).add(key);
    }
  }

  int size() {
    return firstKeys.size();
  }

  /** 0 if the record is no such event. */
  long firstKey(long record) {
    return firstKeys.get(record);
  }

  LongList furtherKeys(long record) {
    return furtherKeys.isEmpty() ? LongList.of() : furtherKeys.getOrDefault(record, LongList.of());
  }
}
