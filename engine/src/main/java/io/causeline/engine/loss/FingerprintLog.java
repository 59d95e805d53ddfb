package io.causeline.engine.loss;

import io.causeline.engine.protocol.Fingerprints;
import io.causeline.engine.protocol.Span;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The latest fingerprints of states by their time, for monitors that lack that time. */
final class FingerprintLog {
  private static final int SLICES_PER_PAGE = 50;

  /** A page takes as much room as this many fingerprints. */
  private static final int PAGE_COST = 32;

  /** An answer takes no further page once it has this many. */
  private static final int FINGERPRINTS_PER_ANSWER = 100_000;

  private final long sizeMax;
  private final NavigableMap<Long, IntList> pages = new TreeMap<>();
  private long size;

  /** Earlier slices have been dropped. */
  long firstSlice;

  FingerprintLog(long sizeMax) {
    this.sizeMax = sizeMax;
  }

  void add(long slice, IntList fingerprints) {
    if (fingerprints.isEmpty() || slice < firstSlice) {
      return;
    }
    IntList page = pages.computeIfAbsent(pageOf(slice), unused -> new IntArrayList());
    size += fingerprints.size() + (page.isEmpty() ? PAGE_COST : 0);
    page.addAll(fingerprints);
    while (size > sizeMax) {
      Map.Entry<Long, IntList> oldest = pages.pollFirstEntry();
      size -= oldest.getValue().size() + PAGE_COST;
      firstSlice = oldest.getKey() + SLICES_PER_PAGE;
    }
  }

  /** The latest of these slices, as many as fit one answer. Each part begins in its own page. */
  List<Fingerprints> latestOf(Span slices) {
    List<Fingerprints> parts = new ArrayList<>();
    long last = slices.last();
    for (int count = 0; last >= slices.first() && count < FINGERPRINTS_PER_ANSWER; ) {
      Map.Entry<Long, IntList> page = pages.floorEntry(last);
      Fingerprints part =
          page == null || page.getKey() < pageOf(slices.first())
              ? new Fingerprints(new Span(slices.first(), last), IntList.of())
              : new Fingerprints(
                  new Span(Math.max(slices.first(), page.getKey()), last), page.getValue());
      parts.add(part);
      count += part.fingerprints().size() + PAGE_COST;
      last = part.slices().first() - 1;
    }
    return parts;
  }

  private static long pageOf(long slice) {
    return slice - slice % SLICES_PER_PAGE;
  }
}
