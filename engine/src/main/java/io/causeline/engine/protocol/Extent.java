package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Which records a slice holds, or a run of slices that hold none.
 *
 * @param lacking the nodes of which a piece is missing
 * @param latest the latest clock of its records, or 0
 * @param latestEarlier the latest clock of any record in an earlier slice, or 0
 * @param runs pairs of a record's id, and how many records follow on from it
 */
public record Extent(
    long slice, long lastSlice, IntList lacking, long latest, long latestEarlier, long[] runs) {

  public boolean whole() {
    return lacking.isEmpty();
  }

  public void write(ByteWriter out) {
    Messages.writeNodes(out.varint(slice).varint(lastSlice - slice), lacking);
    out.varint(latest).varint(latestEarlier).varint(runs.length).words(runs, 0, runs.length);
  }

  public static Extent read(ByteReader in) {
    long slice = in.varint();
    return new Extent(
        slice,
        slice + in.varint(),
        Messages.nodes(in),
        in.varint(),
        in.varint(),
        Messages.words(in));
  }
}
