package io.causeline.engine.loss;

import io.causeline.engine.protocol.Prints;
import io.causeline.engine.protocol.Span;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The latest prints of states by their time, for monitors that lack that time. */
final class PrintLog {
  private static final int SLICES_PER_PAGE = 50;

  /** A page takes as much room as this many prints. */
  private static final int PAGE_COST = 32;

  /** An answer takes no further page once it has this many. */
  private static final int PRINTS_PER_ANSWER = 100_000;

  private final long sizeMax;
  private final NavigableMap<Long, IntList> pages = new TreeMap<>();
  private long size;

  /** Earlier slices have been dropped. */
  long firstSlice;

  PrintLog(long sizeMax) {
    this.sizeMax = sizeMax;
  }

  void add(long slice, IntList prints) {
    if (prints.isEmpty() || slice < firstSlice) {
      return;
    }
    IntList page = pages.computeIfAbsent(pageOf(slice), unused -> new IntArrayList());
    size += prints.size() + (page.isEmpty() ? PAGE_COST : 0);
    page.addAll(prints);
    while (size > sizeMax) {
      Map.Entry<Long, IntList> oldest = pages.pollFirstEntry();
      size -= oldest.getValue().size() + PAGE_COST;
      firstSlice = oldest.getKey() + SLICES_PER_PAGE;
    }
  }

  /** The latest of these slices, as many as fit one answer. Each part begins in its own page. */
  List<Prints> latestOf(Span slices) {
    List<Prints> parts = new ArrayList<>();
    long last = slices.last();
    for (int count = 0; last >= slices.first() && count < PRINTS_PER_ANSWER; ) {
      Map.Entry<Long, IntList> page = pages.floorEntry(last);
      Prints part =
          page == null || page.getKey() < pageOf(slices.first())
              ? new Prints(new Span(slices.first(), last), IntList.of())
              : new Prints(
                  new Span(Math.max(slices.first(), page.getKey()), last), page.getValue());
      parts.add(part);
      count += part.prints().size() + PAGE_COST;
      last = part.slices().first() - 1;
    }
    return parts;
  }

  private static long pageOf(long slice) {
    return slice - slice % SLICES_PER_PAGE;
  }
}
