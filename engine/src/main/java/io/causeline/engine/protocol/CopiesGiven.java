package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * The answer to {@link CopiesWanted}.
 *
 * @param firstKept the monitor's earliest slice; {@code Long.MAX_VALUE} if it has none
 * @param through it has no further copy to give up to this slice
 */
public record CopiesGiven(long firstKept, long through, List<Copy> copies) {
  /** One slice, or a run of slices with no piece. Its parts are as in an {@link Extent}. */
  public record Copy(Span slices, long latestEarlier, IntList lacking, List<byte[]> batches) {
    public long bytes() {
      return batches.stream().mapToLong(batch -> batch.length).sum();
    }
  }

  public void write(ByteWriter out) {
    out.varint(firstKept).varint(through).varint(copies.size());
    for (Copy copy : copies) {
      copy.slices.write(out);
      Messages.writeNodes(out.varint(copy.latestEarlier), copy.lacking);
      out.varint(copy.batches.size());
      copy.batches.forEach(out::blob);
    }
  }

  public static CopiesGiven read(ByteReader in) {
    return new CopiesGiven(
        in.varint(),
        in.varint(),
        in.list(
            at ->
                new Copy(
                    Span.read(at), at.varint(), Messages.nodes(at), at.list(ByteReader::blob))));
  }
}
