package io.causeline.engine.archive;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes one catalog of several, a range of hashes at a time. The largest take minutes, so questions
 * are answered between its steps.
 */
final class Merge {
  /** So many postings are sorted within the processor's cache. */
  static final int POSTINGS_PER_STEP = 1 << 14;

  private static final int PAGES_READ_AT_ONCE = 16;

  final List<Catalog> inputs;
  final String file;
  private final ChecksummedPages pages;
  private final long total;
  private final long width;
  private final List<Reading> readings = new ArrayList<>();
  private final PostingPages packer;
  private long[] gathered = new long[0];
  private int[] table = new int[0];

  /** It begins with the postings that did not fill a page. */
  private long[] sorted = new long[0];

  private int leftOver;
  private long low;
  private long address;

  /** How far one input has been taken. */
  private static final class Reading {
    final Postings postings;
    final int firstNumber;
    final LongArrayList read = new LongArrayList();
    int taken;
    long nextPage;

    Reading(Postings postings, int firstNumber) {
      this.postings = postings;
      this.firstNumber = firstNumber;
    }
  }

  Merge(ChecksummedPages pages, List<Catalog> inputs) {
    this.pages = pages;
    this.inputs = inputs;
    file = inputs.get(0).firstSerial + "-" + inputs.get(0).level + Catalog.SUFFIX;
    total = inputs.stream().mapToLong(input -> input.postings.count()).sum();
    width = Long.MAX_VALUE / (total / POSTINGS_PER_STEP + 1);
    int slices = 0;
    for (Catalog input : inputs) {
      readings.add(new Reading(input.postings, slices));
      slices += input.slices.size();
    }
    packer = new PostingPages(total, slices);
  }

  /** Returns whether that was the last step. */
  boolean step() throws IOException {
    long high = Long.MAX_VALUE - low <= width ? Long.MAX_VALUE : endOfHash(low + width);
    int count = 0;
    for (Reading input : readings) {
      count = gather(input, high, count);
    }
    sorted = LongArrays.grow(sorted, leftOver + count);
    table = Postings.sort(gathered, count, low, high, table, sorted, leftOver);
    boolean last = high == Long.MAX_VALUE;
    int packed = packer.add(sorted, leftOver + count, last);
    leftOver += count - packed;
    System.arraycopy(sorted, packed, sorted, 0, leftOver);
    address = pages.append(file, address, List.of(ByteBuffer.wrap(packer.take())));
    low = last ? high : high + 1;
    return last;
  }

  /** A range ends with a hash's last posting, since the slices' numbers change. */
  private static long endOfHash(long posting) {
    return posting | (1L << Postings.NUMBER_BITS) - 1;
  }

  /** Adds an input's postings up to {@code high} after so many, and returns the new count. */
  private int gather(Reading input, long high, int before) throws IOException {
    for (int count = before; ; ) {
      long[] read = input.read.elements();
      int size = input.read.size();
      int at = input.taken;
      long[] into = LongArrays.grow(gathered, count + size - at);
      gathered = into;
      for (; at < size && read[at] <= high; at++) {
        into[count++] = read[at] + input.firstNumber;
      }
      input.taken = at;
      if (at < size || input.nextPage >= input.postings.pageCount()) {
        return count;
      }
      input.postings.read(pages, input.nextPage, PAGES_READ_AT_ONCE, input.read);
      input.nextPage += PAGES_READ_AT_ONCE;
      input.taken = 0;
    }
  }

  Catalog result() {
    return new Catalog(
        inputs.get(0).level + 1,
        inputs.get(0).firstSerial,
        inputs.get(inputs.size() - 1).nextSerial,
        inputs.stream().flatMap(input -> input.slices.stream()).toList(),
        Postings.packed(file, total, address));
  }
}
