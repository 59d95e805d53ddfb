package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.slice.link.Unstored;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads whole slices of one archive. */
final class WholeSlices {
  private static final int LEGEND_BYTES_MAX = 4 << 20;

  /** By volume and address. An archived piece's legend may lie in an earlier slice. */
  private final Map<List<Long>, byte[]> legends = new HashMap<>();

  private long legendBytes;

  /** A slice's batches, or nothing if it is dropped or damaged. */
  Optional<List<byte[]>> read(Archive archive, Stored slice) {
    try {
      byte[] content = archive.read(slice, 0, archive.contentBytes(slice));
      ArchivedSlice.Content parts =
          (offset, length) ->
              offset >= 0
                  ? Arrays.copyOfRange(content, (int) offset, (int) offset + length)
                  : legend(archive, slice, offset, length);
      return Optional.ofNullable(
          Unstored.bytesOf(new ArchivedSlice(slice, parts).slice.sealed.pieces()));
    } catch (IOException | UncheckedIOException droppedOrDamaged) {
      return Optional.empty();
    }
  }

  private byte[] legend(Archive archive, Stored slice, long offset, int length) throws IOException {
    if (legendBytes > LEGEND_BYTES_MAX) {
      legends.clear();
      legendBytes = 0;
    }
    List<Long> place = List.of(slice.volume(), slice.address() + offset);
    byte[] legend = legends.get(place);
    if (legend == null) {
      legend = archive.read(slice, offset, length);
      legends.put(place, legend);
      legendBytes += length;
    }
    return legend;
  }
}
