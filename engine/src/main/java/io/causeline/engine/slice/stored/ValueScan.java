package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.pieces.Sealer;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Scan;
import io.causeline.engine.protocol.ScanReply;
import io.causeline.engine.protocol.Span;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.slice.link.Decoder;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.Records;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Elements;
import io.causeline.wire.Keys;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.WireException;
import io.causeline.wire.batch.BatchReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers one {@link Scan} from one monitor's copies, the latest slice first. */
final class ValueScan {
  private final Copies copies;
  private final Scan scan;
  private final long code;
  private final ScanReply reply = new ScanReply();
  private final BatchReader sieve = new BatchReader();
  private final RecordTypes types = new RecordTypes();
  private final Decoder decoder = new Decoder(types);
  private final Records records = new Records(types);
  private final ByteWriter values = new ByteWriter();

  private long foundBytes;

  /** By node and reason, the place of its earliest loss among the reply's. */
  private final Map<List<Object>, Integer> earliestLosses = new HashMap<>();

  private record Listing(long firstKept, List<Stored> slices) {}

  ValueScan(Copies copies, Scan scan) {
    this.copies = copies;
    this.scan = scan;
    code = Keys.code(scan.value());
  }

  /** {@code searched} is as for {@link Copies#inLog}. */
  ScanReply answer(@Nullable Holdings searched) {
    reply.firstKept = copies.index.firstSlice();
    List<Sealed> recent = copies.inLog(scan.slices(), searched);
    for (int at = recent.size() - 1; at >= 0 && reply.stoppedAt == 0; at--) {
      read(recent.get(at));
    }
    Span span = scan.slices();
    Listing old =
        copies.ofArchive(
            archive ->
                new Listing(archive.firstSlice(), archive.overlapping(span.first(), span.last())));
    if (old != null) {
      reply.firstKept =
          Math.min(reply.firstKept, old.firstKept == 0 ? Long.MAX_VALUE : old.firstKept);
      readArchived(
          old.slices.stream()
              .filter(it -> ArchiveAnswerer.isDue(it.head(), searched) && isUnread(it.head()))
              .sorted(Comparator.comparingLong(it -> -it.head().slice()))
              .toList());
    }
    return reply;
  }

  private boolean isUnread(Stored.Head head) {
    return head.lastSlice() >= reply.stoppedAt
        && Copies.addsTo(reply.holdings, head.slice(), head.lastSlice(), head.lacking());
  }

  private void read(Sealed slice) {
    copies.spare.awaitTurn();
    Extent extent = slice.extent();
    IntList lacking = new IntArrayList(extent.lacking());
    List<Piece> mayHold = new ArrayList<>();
    for (Piece piece : slice.pieces()) {
      noteLosses(piece.header());
      if (piece.header().records() > 0 && piece.header().latest() >= scan.from()) {
        mayHold.add(piece);
      }
    }
    List<byte @Nullable []> batches = copies.log.bytesOf(mayHold);
    for (int at = 0; at < batches.size(); at++) {
      if (!search(extent.slice(), batches.get(at))) {
        lacking.add(mayHold.get(at).header().node());
      }
    }
    slice.foretold().stream()
        .filter(it -> it.kind() != Announcement.Kind.ABSENT)
        .forEach(it -> noteLoss(it.node(), it.from(), it.to(), it.lossCause()));
    if (extent.slice() <= scan.slices().first()) {
      noteMisdatedFromBefore(slice);
    }
    finish(extent.slice(), extent.lastSlice(), lacking, extent.latestEarlier());
  }

  /** One batch can cover the whole time for which its node's clock stood still. */
  private void noteMisdatedFromBefore(Sealed first) {
    for (Announcement word : first.foretold()) {
      Piece span =
          word.kind() == Announcement.Kind.ABSENT
              ? copies.index.spanning(word.node(), first.extent().slice())
              : null;
      if (span != null) {
        noteLosses(span.header());
      }
    }
  }

  private void readArchived(List<Stored> slices) {
    for (int at = 0; at < slices.size() && slices.get(at).head().lastSlice() >= reply.stoppedAt; ) {
      for (Optional<List<byte[]>> batches : copies.readSome(slices.subList(at, slices.size()))) {
        Stored.Head head = slices.get(at++).head();
        batches.filter(it -> isUnread(head)).ifPresent(it -> read(head, it));
      }
    }
  }

  private void read(Stored.Head head, List<byte[]> batches) {
    reply.lastArchived = Math.max(reply.lastArchived, head.lastSlice());
    IntList lacking = new IntArrayList(head.lacking());
    for (byte[] batch : batches) {
      BatchHeader header = BatchHeader.read(batch);
      noteLosses(header);
      if (!search(head.slice(), batch)) {
        lacking.add(header.node());
      }
    }
    finish(head.slice(), head.lastSlice(), lacking, head.latestEarlier());
  }

  private void finish(long slice, long lastSlice, IntList lacking, long latestEarlier) {
    reply.holdings.add(lacking, slice, Math.max(slice, lastSlice));
    if (slice <= scan.slices().first()) {
      reply.latestEarlier = Math.max(reply.latestEarlier, latestEarlier);
    }
    if (!ScanReply.fitsPage(scan, reply.found.size(), foundBytes)) {
      reply.stoppedAt = reply.found.firstKey().slice();
    }
  }

  /** Returns false if the batch is gone, or cannot be read. */
  private boolean search(long slice, byte @Nullable [] batch) {
    reply.bytesRead += batch == null ? 0 : batch.length;
    try {
      return batch != null && (!sieve.holds(batch, code) || decode(slice, batch));
    } catch (WireException unreadable) {
      return false;
    }
  }

  private boolean decode(long slice, byte[] batch) {
    records.reset(new PieceTable(List.of(new PieceAtHand(BatchHeader.read(batch), batch))), 0, 1);
    if (decoder.decode(records, 0, batch) != null) {
      return false;
    }
    for (int position = 0; position < records.table.size(); position++) {
      long clock = records.clock(position);
      if (clock >= scan.from() && clock <= scan.to() && matches(position)) {
        add(new Scan.Place(slice, clock, records.id(position)), position);
      }
    }
    return true;
  }

  private boolean matches(int position) {
    RecordType type = records.type(position);
    for (int field = 0; field < type.fields().size(); field++) {
      if (records.fieldIsOrHas(position, field, code)
          && scan.counts(type, field + 1)
          && Elements.isOrHasValue(records.field(position, field), scan.value())) {
        return true;
      }
    }
    return records.idCode(position) == code
        && scan.counts(type, 0)
        && Keys.areAlike(records.actorId(position), scan.value())
        && (!scan.kind().contains("/")
            || scan.kind().equals(type.role.under() + "/" + records.ancestry(position)));
  }

  /** One more than a page holds shows that there is another page. */
  private void add(Scan.Place place, int position) {
    if (place.compareTo(scan.before()) >= 0 || reply.found.containsKey(place)) {
      return;
    }
    Vertex record = records.vertex(position, values);
    reply.found.put(place, record);
    foundBytes += record.heapBytes();
    while (!ScanReply.fitsPage(scan, reply.found.size() - 1, foundBytes - bytesOfOldest())) {
      foundBytes -= bytesOfOldest();
      reply.found.pollFirstEntry();
    }
  }

  private int bytesOfOldest() {
    return reply.found.firstEntry().getValue().heapBytes();
  }

  private void noteLosses(BatchHeader header) {
    // No gap says so if the node's silence has one for that time.
    if (Sealer.isMisdated(header)) {
      Notice.Loss all = Sealer.lossOf(header);
      noteLoss(header.node(), all.from(), all.to(), all.cause());
    }
    for (Notice notice : header.notices()) {
      if (notice instanceof Notice.Loss loss) {
        noteLoss(header.node(), loss.from(), loss.to(), loss.cause());
      }
    }
  }

  /** A loss that lasts is said in each batch, of which this monitor reads one in every few. */
  private void noteLoss(int node, long from, long to, LossCause cause) {
    List<Object> key = List.of(node, cause.text());
    Integer at = earliestLosses.get(key);
    ScanReply.Lost later = at == null ? null : reply.losses.get(at);
    if (at != null && later != null && to + Timing.RETRY >= later.from() && from <= later.to()) {
      reply.losses.set(
          at,
          new ScanReply.Lost(
              node, Math.min(from, later.from()), Math.max(to, later.to()), cause.text()));
    } else {
      earliestLosses.put(key, reply.losses.size());
      reply.losses.add(new ScanReply.Lost(node, from, to, cause.text()));
    }
  }
}
