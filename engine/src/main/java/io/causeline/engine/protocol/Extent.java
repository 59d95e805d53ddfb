package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * Which records a slice holds, or a run of slices that hold none.
 *
 * @param whole no piece is missing
 * @param latest the latest clock of its records, or 0
 * @param latestEarlier the latest clock of any record in an earlier slice, or 0
 * @param runs pairs of a record's id, and how many records follow on from it
 */
public record Extent(
    long slice, long lastSlice, boolean whole, long latest, long latestEarlier, long[] runs) {

  public void write(ByteWriter out) {
    out.varint(slice).varint(lastSlice - slice).int8(whole ? 1 : 0);
    out.varint(latest).varint(latestEarlier).varint(runs.length).words(runs, 0, runs.length);
  }

  public static Extent read(ByteReader in) {
    long slice = in.varint();
    return new Extent(
        slice, slice + in.varint(), in.int8() != 0, in.varint(), in.varint(), Messages.words(in));
  }
}
