package io.causeline.engine.archive;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Makes one catalog of several, a range of hashes at a time. The largest take minutes, so questions
 * are answered between its steps.
 */
final class Merge {
  /** So many postings are sorted within the processor's cache. */
  static final int POSTINGS_PER_STEP = 1 << 15;

  final List<Catalog> inputs;
  final String file;
  private final Pages pages;
  private final long total;
  private final long width;

  /** By input, how many of its postings have been taken. */
  private final long[] taken;

  private final LongArrayList unwritten = new LongArrayList();
  private long low;
  private long address;

  Merge(Pages pages, List<Catalog> inputs) {
    this.pages = pages;
    this.inputs = inputs;
    file = inputs.get(0).firstSerial + "-" + inputs.get(0).level + Catalog.SUFFIX;
    total = inputs.stream().mapToLong(input -> input.postings.count()).sum();
    width = Long.MAX_VALUE / (total / POSTINGS_PER_STEP + 1);
    taken = new long[inputs.size()];
  }

  /** Returns whether that was the last step. */
  boolean step() throws IOException {
    long high = Long.MAX_VALUE - low <= width ? Long.MAX_VALUE : low + width;
    LongArrayList gathered = new LongArrayList(POSTINGS_PER_STEP * 9 / 8);
    long firstNumber = 0;
    for (int input = 0; input < taken.length; input++) {
      gather(input, high, firstNumber, gathered);
      firstNumber += inputs.get(input).slices.size();
    }
    long[] sorted = Postings.sorted(gathered.elements(), gathered.size(), low, endOfHash(high));
    unwritten.addElements(unwritten.size(), sorted);
    boolean last = high == Long.MAX_VALUE;
    int count = unwritten.size() - (last ? 0 : unwritten.size() % Pages.CONTENT_WORDS);
    address = pages.append(file, address, Pages.bytesOf(unwritten.elements(), count));
    unwritten.removeElements(0, count);
    low = last ? high : endOfHash(high) + 1;
    return last;
  }

  /** A range ends with a hash's last posting, since the slices' numbers change. */
  private static long endOfHash(long posting) {
    return posting | (1L << Postings.NUMBER_BITS) - 1;
  }

  private void gather(int input, long high, long firstNumber, LongArrayList into)
      throws IOException {
    Postings postings = inputs.get(input).postings;
    int expected = (int) (postings.count() / (total / POSTINGS_PER_STEP + 1));
    for (boolean more = true; more && taken[input] < postings.count(); ) {
      long[] read = postings.read(pages, taken[input], expected + expected / 8 + 16);
      int count = read.length;
      while (count > 0 && read[count - 1] > endOfHash(high)) {
        count--;
      }
      Arrays.setAll(read, at -> read[at] + firstNumber);
      into.addElements(into.size(), read, 0, count);
      taken[input] += count;
      more = count == read.length;
    }
  }

  Catalog result() {
    return new Catalog(
        inputs.get(0).level + 1,
        inputs.get(0).firstSerial,
        inputs.get(inputs.size() - 1).nextSerial,
        inputs.stream().flatMap(input -> input.slices.stream()).toList(),
        new Postings(file, 0, total));
  }
}
