package io.causeline.engine.past;

import io.causeline.engine.pieces.Piece;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.slice.link.Decoder;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.Records;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes slices in order, and keeps the latest so that a record's causes can be looked up. */
public final class RecentRecords {
  private final PastRecords source;
  private final Keepers keepers;
  private final Executor fetching;
  private final long bytesMost;
  private final RecordTypes types = new RecordTypes();
  private final Decoder decoder = new Decoder(types);
  private final ArrayDeque<Records> kept = new ArrayDeque<>();

  /** The last of those, which have yet to be passed on. */
  private final ArrayDeque<Records> waiting = new ArrayDeque<>();

  /** By node, the slices that have its records, under the first id of each. */
  private final Int2ObjectMap<NavigableMap<Long, Records>> byNode = new Int2ObjectOpenHashMap<>();

  private @Nullable Records spare;
  private long bytes;
  private long recordsRead;
  private boolean lacksSome;

  public RecentRecords(PastRecords source, Keepers keepers, Executor fetching, long bytesMost) {
    this.source = source;
    this.keepers = keepers;
    this.fetching = fetching;
    this.bytesMost = bytesMost;
  }

  /**
   * Passes on each slice of a window, once the later ones are here that may hold its causes. It
   * stops after about {@code recordsMost}, and returns the time that it has read to.
   */
  public long read(Window window, long recordsMost, Consumer<Records> each) {
    long enough = recordsRead + recordsMost;
    long reached = window.to();

    reading:
    for (Stretch stretch :
        source.inTurn(Slices.of(window.from()), Slices.of(window.to()), fetching)) {
      lacksSome |= !stretch.isWhole() && stretch.first > Slices.of(window.from());
      for (var slice : stretch.pieces().entrySet()) {
        keepers.awaitTurn();
        decode(slice.getValue());
        while (!waiting.isEmpty()
            && (latestIn(waiting.element()) <= Slices.lastMicro(slice.getKey())
                || (bytes > bytesMost && waiting.size() == kept.size()))) {
          each.accept(waiting.remove());
        }
        if (recordsRead >= enough) {
          reached = Math.min(reached, Slices.lastMicro(slice.getKey()));
          break reading;
        }
      }
      keepers.reached(Slices.lastMicro(stretch.last()));
    }
    waiting.forEach(each);
    waiting.clear();
    return reached;
  }

  /** A batch belongs to the slice in which it begins, and may hold later records. */
  private static long latestIn(Records slice) {
    return Stream.of(slice.table.pieces).mapToLong(it -> it.header().latest()).max().orElseThrow();
  }

  private void decode(List<Stretch.Batch> batches) {
    lacksSome |= batches.stream().anyMatch(it -> !it.header().withLossesOnly().notices().isEmpty());
    var table = new PieceTable(List.copyOf(batches));
    if (table.size() == 0) {
      return;
    }
    while (bytes > bytesMost && kept.size() > waiting.size() + 1) {
      dropOldest();
    }
    Records records = spare != null ? spare : new Records(types);
    spare = null;
    records.reset(table, 0, table.pieces.length);
    for (int piece = 0; piece < table.pieces.length; piece++) {
      Piece each = table.pieces[piece];
      lacksSome |= decoder.decode(records, piece, Objects.requireNonNull(each.bytes())) != null;
      byNode
          .computeIfAbsent(each.header().node(), unused -> new TreeMap<>())
          .put(each.header().firstSeq(), records);
    }
    kept.add(records);
    bytes += sizeOf(records);
    recordsRead += table.size();
    waiting.add(records);
  }

  private void dropOldest() {
    Records oldest = kept.remove();
    bytes -= sizeOf(oldest);
    for (Piece piece : oldest.table.pieces) {
      byNode.get(piece.header().node()).remove(piece.header().firstSeq());
    }
    spare = oldest;
  }

  private static long sizeOf(Records records) {
    return records.heapBytes() + 16L * records.table.size() + 512L * records.table.pieces.length;
  }

  /** Null for no record, for an unknown one, and for one that is not here. */
  public @Nullable Spot find(long id, @Nullable Spot near) {
    if (!Stamp.isRecord(id)) {
      return null;
    }
    Records records = near == null ? null : near.records();
    int position = records == null ? PieceTable.ELSEWHERE : records.table.position(id);
    if (records == null || position == PieceTable.ELSEWHERE) {
      var ofNode = byNode.get(Stamp.node(id));
      var atOrBefore = ofNode == null ? null : ofNode.floorEntry(Stamp.seq(id));
      if (atOrBefore == null) {
        return null;
      }
      records = atOrBefore.getValue();
      position = records.table.position(id);
    }
    return position == PieceTable.ELSEWHERE || !records.has(position)
        ? null
        : new Spot(records, position);
  }

  public long recordsRead() {
    return recordsRead;
  }

  /** Whether some node's records were lost, or are no longer kept. */
  public boolean lacksSome() {
    return lacksSome;
  }
}
