package io.causeline.agent.trace.streams;

import static io.causeline.recorder.ElementCauses.NONE;
import static io.causeline.recorder.ElementCauses.TOO_MANY;

import io.causeline.recorder.ElementCauses;
import java.util.ArrayDeque;
import java.util.Iterator;

/** The causes of the latest elements that {@code sliding} has taken. */
final class Window {
  private final ArrayDeque<ElementCauses> latestFirst = new ArrayDeque<>();

  void add(ElementCauses element) {
    latestFirst.addFirst(element);
    if (latestFirst.size() > ElementCauses.KEPT_MAX) {
      latestFirst.removeLast();
    }
  }

  /** Each element is in many windows, so a wide one would cost too many records. */
  ElementCauses ofLatest(int count) {
    ElementCauses all = count > latestFirst.size() ? TOO_MANY : NONE;
    Iterator<ElementCauses> earlier = latestFirst.iterator();
    for (int left = count; left > 0 && earlier.hasNext(); left--) {
      all = all.andIfFew(earlier.next());
    }
    return all;
  }
}
