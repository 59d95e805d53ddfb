package io.causeline.engine.slice;

import io.causeline.engine.protocol.Legend;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Outline;
import java.util.stream.Stream;

/**
 * What linking a slice gives.
 *
 * @param outline an {@link Outline} and its {@link Legend}, as {@link Messages.Part#CELLS} has them
 * @param cells by partition
 * @param whole every piece was there, and could be read
 */
record Linked(
    Records records,
    RecordIndex index,
    byte[] outline,
    byte[][] cells,
    boolean whole,
    long messages) {

  long cellBytes() {
    return outline.length + Stream.of(cells).mapToLong(blob -> blob.length).sum();
  }
}
