package io.causeline.engine.slice.answer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * A queue with a lane for each share, which take turns. However much one share has waiting, it
 * delays another's next item by one of its own.
 */
public final class FairQueue<T> {
  private final ToIntFunction<T> shareOf;

  /** The lane whose turn is next comes first. None is empty. */
  private final Map<Integer, ArrayDeque<T>> lanes = new LinkedHashMap<>();

  public FairQueue(ToIntFunction<T> shareOf) {
    this.shareOf = shareOf;
  }

  public void add(T item) {
    lanes.computeIfAbsent(shareOf.applyAsInt(item), unused -> new ArrayDeque<>()).add(item);
  }

  public boolean isEmpty() {
    return lanes.isEmpty();
  }

  /** Takes up to so many items. */
  public List<T> remove(int most) {
    List<T> items = new ArrayList<>();
    while (items.size() < most && !lanes.isEmpty()) {
      Integer share = lanes.keySet().iterator().next();
      ArrayDeque<T> lane = Objects.requireNonNull(lanes.remove(share));
      items.add(lane.remove());
      if (!lane.isEmpty()) {
        lanes.put(share, lane);
      }
    }
    return items;
  }

  public void removeIf(Predicate<T> test) {
    lanes.values().removeIf(lane -> lane.removeIf(test) && lane.isEmpty());
  }
}
