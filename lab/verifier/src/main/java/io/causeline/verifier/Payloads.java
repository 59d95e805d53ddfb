package io.causeline.verifier;

import io.causeline.truth.Cursor;
import io.causeline.truth.MessageType;
import java.util.Arrays;
import java.util.List;

/**
 * The fields of every send, in the order of the events. Judging reads them at random, which would
 * go to the disk once the heap has squeezed the log's files out of memory.
 *
 * <p>A field takes as many bytes as its largest value in the run needs. So a send's place follows
 * from the types of the sends before it, and is stored only for the first event of each block.
 */
final class Payloads {
  private static final int BLOCK_BITS = 5;
  private static final int PAGE_BITS = 30;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;

  private final Run run;

  /** By type, where each field begins within a send, and then where the send ends. */
  private final int[][] fieldStarts;

  private final int[] typeBytes;
  private final long[] blockStarts;
  private final byte[][] pages;

  /** Which bits each field of each type uses. */
  static final class Extents {
    private final long[][] bits;

    Extents(List<MessageType> types) {
      bits = types.stream().map(type -> new long[type.fields().size()]).toArray(long[][]::new);
    }

    void include(Cursor send) {
      long[] used = bits[send.type()];
      for (int field = 0; field < used.length; field++) {
        used[field] |= fold(send.value(field));
      }
    }
  }

  /** Makes room for the run's sends, whose types must already be known. */
  Payloads(Run run, List<Extents> ofEachNode) {
    this.run = run;
    fieldStarts = new int[run.schema.messages().size()][];
    Arrays.setAll(fieldStarts, type -> layOut(type, ofEachNode));
    typeBytes = Arrays.stream(fieldStarts).mapToInt(starts -> starts[starts.length - 1]).toArray();
    blockStarts = new long[(run.size >>> BLOCK_BITS) + 2];
    Ranges.forEach(
        run.size,
        (from, to) -> {
          for (int event = from; event < to; event++) {
            blockStarts[(event >>> BLOCK_BITS) + 1] += bytes(event);
          }
        });
    Arrays.parallelPrefix(blockStarts, Long::sum);
    long size = blockStarts[blockStarts.length - 1];
    pages = new byte[(int) (size >>> PAGE_BITS) + 1][];
    Arrays.parallelSetAll(
        pages, page -> new byte[(int) Math.min(PAGE_SIZE, size - ((long) page << PAGE_BITS))]);
  }

  /** Threads may store different sends at once. */
  void store(int send, Cursor logged) {
    int[] starts = fieldStarts[run.type(send)];
    long start = start(send);
    for (int field = 0; field + 1 < starts.length; field++) {
      long rest = fold(logged.value(field));
      for (long at = start + starts[field + 1] - 1; at >= start + starts[field]; at--) {
        pages[(int) (at >>> PAGE_BITS)][(int) at & (PAGE_SIZE - 1)] = (byte) rest;
        rest >>>= Byte.SIZE;
      }
    }
  }

  long value(int send, int field) {
    int[] starts = fieldStarts[run.type(send)];
    long start = start(send);
    long folded = 0;
    for (long at = start + starts[field]; at < start + starts[field + 1]; at++) {
      byte part = pages[(int) (at >>> PAGE_BITS)][(int) at & (PAGE_SIZE - 1)];
      folded = folded << Byte.SIZE | Byte.toUnsignedLong(part);
    }
    return (folded >>> 1) ^ -(folded & 1);
  }

  private int[] layOut(int type, List<Extents> ofEachNode) {
    int[] starts = new int[run.schema.messages().get(type).fields().size() + 1];
    for (int field = 0; field + 1 < starts.length; field++) {
      long used = 0;
      for (Extents extents : ofEachNode) {
        used |= extents.bits[type][field];
      }
      starts[field + 1] = starts[field] + Long.BYTES - Long.numberOfLeadingZeros(used) / Byte.SIZE;
    }
    return starts;
  }

  private long start(int send) {
    long start = blockStarts[send >>> BLOCK_BITS];
    for (int event = send >>> BLOCK_BITS << BLOCK_BITS; event < send; event++) {
      start += bytes(event);
    }
    return start;
  }

  private int bytes(int event) {
    return run.isSend(event) ? typeBytes[run.type(event)] : 0;
  }

  /** Moves the sign to the lowest bit, so that a small negative number is short too. */
  private static long fold(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }
}
