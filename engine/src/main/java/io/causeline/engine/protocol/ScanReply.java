package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one monitor, or all of them, have found for a {@link Scan}. */
public final class ScanReply {
  /** The records of one page take no more heap than this. */
  private static final long PAGE_BYTES_MAX = 2 << 20;

  public final NavigableMap<Scan.Place, Vertex> found = new TreeMap<>();

  /** The slices that were read. */
  public final Holdings holdings = new Holdings();

  /** The losses that their nodes declare. */
  public final List<Lost> losses = new ArrayList<>();

  /** The limit was reached in this slice, so earlier ones may not have been read; else 0. */
  public long stoppedAt;

  /** The latest clock of any record that lies before the scan's first slice. */
  public long latestEarlier;

  /** The earliest slice that is kept, whether or not it was read. */
  public long firstKept = Long.MAX_VALUE;

  /** The latest slice that was read from an archive, which keeps no batch that has only a loss. */
  public long lastArchived;

  /** The bytes of the batches that were searched. */
  public long bytesRead;

  /** A time of which a node has not recorded everything. */
  public record Lost(int node, long from, long to, String reason) {}

  public static boolean fitsPage(Scan scan, int records, long heapBytes) {
    return records <= scan.limit() && (records == 1 || heapBytes <= PAGE_BYTES_MAX);
  }

  public void write(ByteWriter out) {
    VertexWriter vertices = new VertexWriter();
    out.varint(found.size());
    found.forEach((place, record) -> vertices.write(out.varint(place.slice()), record));
    holdings.write(out);
    out.varint(losses.size());
    losses.forEach(it -> out.varint(it.node).signed(it.from).signed(it.to).text(it.reason));
    out.varint(stoppedAt).varint(latestEarlier).varint(firstKept).varint(lastArchived);
    out.varint(bytesRead);
  }

  /** Adds one monitor's part. */
  public void read(ByteReader in, VertexReader vertices) {
    for (int left = in.count(); left > 0; left--) {
      long slice = in.varint();
      Vertex record = vertices.read(in);
      found.put(new Scan.Place(slice, record.clock, record.id), record);
    }
    holdings.read(in);
    losses.addAll(in.list(it -> new Lost(it.count(), it.signed(), it.signed(), it.text())));
    stoppedAt = Math.max(stoppedAt, in.varint());
    latestEarlier = Math.max(latestEarlier, in.varint());
    firstKept = Math.min(firstKept, in.varint());
    lastArchived = Math.max(lastArchived, in.varint());
    bytesRead += in.varint();
  }
}
