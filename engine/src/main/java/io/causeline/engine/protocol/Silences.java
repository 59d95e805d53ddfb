package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.LossCause;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Slices;
import java.util.List;

/**
 * The nodes that were silent all through a slice. They stand here as one set, and not as an
 * announcement each, so a reader has no work with them while the set stays the same. See
 * journal/decisions/silences-as-a-set.md.
 *
 * @param rosterTime that of the roster by which the slice went without any nodes; else 0
 * @param removed those of which some node says in this slice that its cluster has removed them
 */
public record Silences(long rosterTime, NodeRanges nodes, NodeRanges removed) {
  public static final Silences NONE = new Silences(0, NodeRanges.NONE, NodeRanges.NONE);

  /** What a slice would announce of one such node. */
  public static Announcement holeOf(int node, Extent slice) {
    return Announcement.of(
        Announcement.Kind.MISSING_PIECES,
        node,
        Slices.firstMicro(slice.slice()),
        Slices.lastMicro(slice.lastSlice()),
        LossCause.DID_NOT_ARRIVE);
  }

  public List<Announcement> holes(Extent slice) {
    return nodes.ids().mapToObj(node -> holeOf(node, slice)).toList();
  }

  void write(ByteWriter out) {
    nodes.write(out.varint(rosterTime));
    removed.write(out);
  }

  static Silences read(ByteReader in) {
    return new Silences(in.varint(), NodeRanges.read(in), NodeRanges.read(in));
  }
}
