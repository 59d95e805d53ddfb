package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.slice.link.PieceDirectory;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.batch.FinishedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lays slices out for one archive, as {@link ArchivedSlice} reads them.
 *
 * <pre>
 * long    the length of the table, with all bits flipped
 * table   the length of the directory. Then for each piece its node, first seq, count of records
 *         and stored length; and 0, or where its legend was cut out, its length and its address
 * bytes   the {@link PieceDirectory}, unless it is a spare copy
 * bytes   the pieces
 * </pre>
 *
 * A piece leaves its legend out if an earlier slice in the volume has it.
 */
final class SliceLayout {
  private static final int LEGEND_BYTES_MAX = 8 << 20;

  private record Written(ByteBuffer legend, long address) {}

  private final Map<Integer, Written> byNode = new HashMap<>();
  private long volume = -1;
  private long legendBytes;

  Archive.Content content(List<byte[]> batches, byte[] directory) {
    return (itsVolume, address) -> {
      if (itsVolume != volume || legendBytes > LEGEND_BYTES_MAX) {
        volume = itsVolume;
        byNode.clear();
        legendBytes = 0;
      }
      return parts(batches, directory, address);
    };
  }

  private List<ByteBuffer> parts(List<byte[]> batches, byte[] directory, long address) {
    ByteWriter table = new ByteWriter().varint(directory.length);
    List<ByteBuffer> parts = new ArrayList<>(List.of(ByteBuffer.wrap(directory)));
    Map<Integer, Written> fresh = new HashMap<>();
    long offset = directory.length;
    for (byte[] batch : batches) {
      FinishedBatch.Parts of = FinishedBatch.parts(batch);
      BatchHeader header = of.header();
      int from = of.legendAt();
      int to = from + of.legendBytes();
      table.varint(header.node()).varint(header.firstSeq()).varint(header.records());
      Written known = byNode.get(header.node());
      if (known != null && known.legend.equals(ByteBuffer.wrap(batch, from, to - from))) {
        table.varint(batch.length - of.legendBytes());
        table.varint(from).varint(of.legendBytes()).varint(known.address);
        parts.add(ByteBuffer.wrap(batch, 0, from));
        parts.add(ByteBuffer.wrap(batch, to, batch.length - to));
        offset += batch.length - of.legendBytes();
      } else {
        table.varint(batch.length).varint(0);
        parts.add(ByteBuffer.wrap(batch));
        var legend = ByteBuffer.wrap(Arrays.copyOfRange(batch, from, to));
        fresh.put(header.node(), new Written(legend, offset + from));
        offset += batch.length;
      }
    }
    byte[] start = new ByteWriter().int64(~table.size()).raw(table).toArray();
    parts.add(0, ByteBuffer.wrap(start));
    fresh.forEach(
        (node, it) -> {
          Written old =
              byNode.put(node, new Written(it.legend, address + start.length + it.address));
          legendBytes += it.legend.capacity() - (old == null ? 0 : old.legend.capacity());
        });
    return parts;
  }
}
