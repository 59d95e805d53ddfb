package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Renumbering;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What linking a slice gives.
 *
 * @param forArchives null if it is not to be archived
 * @param outline an {@link Outline} and its {@link Renumbering}, as {@link Messages.Part#CELLS} has
 *     them
 * @param edges by partition
 * @param lacking the nodes of which a piece was missing, or could not be read
 */
public record Linked(
    Records records,
    RecordIndex index,
    @Nullable Unstored forArchives,
    byte[] outline,
    SliceCells cells,
    long[][] edges,
    OpenWitnesses open,
    ClockFalls falls,
    UnreceivedEvents unreceived,
    IntList lacking,
    long messages) {

  public long cellBytes() {
    return outline.length
        + falls.heapBytes()
        + (cells.words.length
                + open.cells.words.length
                + Stream.of(edges).mapToLong(words -> words.length).sum())
            * Long.BYTES;
  }
}
