package io.causeline.engine.archive;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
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

  private long[] gathered = new long[0];
  private int[] table = new int[0];

  /** It begins with the postings that did not fill a page. */
  private long[] sorted = new long[0];

  private int unwritten;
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
    int count = 0;
    long firstNumber = 0;
    for (int input = 0; input < taken.length; input++) {
      count = gather(input, endOfHash(high), firstNumber, count);
      firstNumber += inputs.get(input).slices.size();
    }
    sorted = LongArrays.grow(sorted, unwritten + count);
    table = Postings.sort(gathered, count, low, endOfHash(high), table, sorted, unwritten);
    boolean last = high == Long.MAX_VALUE;
    int all = unwritten + count;
    unwritten = last ? 0 : all % Pages.CONTENT_WORDS;
    address = pages.appendWords(file, address, sorted, all - unwritten);
    System.arraycopy(sorted, all - unwritten, sorted, 0, unwritten);
    low = last ? high : endOfHash(high) + 1;
    return last;
  }

  /** A range ends with a hash's last posting, since the slices' numbers change. */
  private static long endOfHash(long posting) {
    return posting | (1L << Postings.NUMBER_BITS) - 1;
  }

  /** Adds an input's postings up to {@code high} after so many, and returns the new count. */
  private int gather(int input, long high, long firstNumber, int before) throws IOException {
    Postings postings = inputs.get(input).postings;
    long expected = postings.count() / (total / POSTINGS_PER_STEP + 1);
    int count = before;
    for (boolean more = true; more && taken[input] < postings.count(); ) {
      int length = (int) Math.min(expected + expected / 8 + 16, postings.count() - taken[input]);
      gathered = LongArrays.grow(gathered, count + length);
      pages.readWords(
          postings.file(), postings.address() + taken[input] * Long.BYTES, gathered, count, length);
      int first = count;
      for (; count < first + length && gathered[count] <= high; count++) {
        gathered[count] += firstNumber;
      }
      taken[input] += count - first;
      more = count == first + length;
    }
    return count;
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
