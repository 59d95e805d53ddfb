package io.causeline.engine.archive;

import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * One slice in the archive, or a run of slices that hold no record.
 *
 * @param volume names its file
 * @param start where it begins in that file
 * @param address where its content does
 */
public record Stored(Head head, long volume, long start, long address) {

  /**
   * What is known of a slice without reading it.
   *
   * @param latestEarlier the latest clock of any record in an earlier slice
   * @param lacking the nodes of which it lacks a piece
   * @param spare it is slow to search, so it serves only where another monitor's copy is lost
   * @param keepsNotices it has the pieces with no record that say something, as since 0.8.0
   */
  public record Head(
      long slice,
      long lastSlice,
      long latestEarlier,
      IntList lacking,
      boolean spare,
      boolean keepsNotices) {
    private static final int SPARE = 1;
    private static final int KEEPS_NOTICES = 2;

    public Head(long slice, long lastSlice, long latestEarlier, IntList lacking, boolean spare) {
      this(slice, lastSlice, latestEarlier, lacking, spare, true);
    }

    public void write(ByteWriter out) {
      Messages.writeNodes(
          out.varint(slice).varint(lastSlice - slice).varint(latestEarlier), lacking);
      out.int8((spare ? SPARE : 0) | (keepsNotices ? KEEPS_NOTICES : 0));
    }

    public static Head read(ByteReader in) {
      long slice = in.varint();
      long lastSlice = slice + in.varint();
      long latestEarlier = in.varint();
      IntList lacking = Messages.nodes(in);
      int flags = in.int8();
      return new Head(
          slice,
          lastSlice,
          latestEarlier,
          lacking,
          (flags & SPARE) != 0,
          (flags & KEEPS_NOTICES) != 0);
    }
  }

  void write(ByteWriter out) {
    head.write(out);
    out.varint(volume).varint(start).varint(address);
  }

  static Stored read(ByteReader in) {
    return new Stored(Head.read(in), in.varint(), in.varint(), in.varint());
  }
}
