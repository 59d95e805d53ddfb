package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.slice.link.Linker;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.Records;
import io.causeline.engine.slice.link.Unstored;
import io.causeline.engine.slice.stored.ArchiveRepair.Part;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Copies slices between archives, newest first. It asks one monitor at a time and at a set pace, so
 * checking hardly notices. One thread uses it.
 */
final class SliceTransfer {
  private static final long BATCH_BYTES = 8 << 20;

  /** A message has a limit, so a larger slice is left out. */
  private static final long SLICE_BYTES_MAX = 48 << 20;

  private static final int BATCH_SLICES = 1_024;
  private static final int BYTES_PER_MICRO = 40;
  private static final int BYTES_PER_MICRO_WHILE_LATE = 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record Fetched(BatchHeader header, byte[] bytes) implements Piece {}

  private final Archive archive;
  private final ArchiveRoom room;
  private final SliceQueue unstored;
  private final Post post;
  private final SliceLayout layout = new SliceLayout();

  /** The monitors that may still have something, in the order in which they will be asked. */
  private final Set<String> sources = new LinkedHashSet<>();

  private Holdings wanted = new Holdings();
  private Holdings tooLarge = new Holdings();
  private boolean late;
  private long askedAt;
  private long nextAt;

  SliceTransfer(Archive archive, ArchiveRoom room, SliceQueue unstored, Post post) {
    this.archive = archive;
    this.room = room;
    this.unstored = unstored;
    this.post = post;
  }

  /** A source that does not answer is not asked again until it is named again. */
  void fetch(Holdings slices, Collection<String> from) {
    wanted.addAll(slices, 0, Long.MAX_VALUE);
    sources.addAll(from);
  }

  /** The slices that it was asked for, and that no message can hold. */
  Holdings tooLarge() {
    tooLarge = tooLarge.within(archive.firstSlice(), Long.MAX_VALUE);
    return tooLarge;
  }

  /** Checking that is late needs the network and the processor more than a further copy does. */
  void tick(long now, boolean checkingIsLate) {
    late = checkingIsLate;
    if (now < nextAt || wanted.isEmpty()) {
      return;
    }
    wanted =
        sources.isEmpty() || !room.takesCopies()
            ? new Holdings()
            : archive.lacking(wanted.within(archive.keepsFrom(), Long.MAX_VALUE));
    if (wanted.isEmpty()) {
      sources.clear();
      return;
    }
    String source = sources.iterator().next();
    sources.remove(source);
    ByteWriter out = Part.SLICES_WANTED.begin();
    wanted.write(out);
    post.toArchive(source, out.toArray());
    askedAt = now;
    nextAt = now + (late ? Timing.ARCHIVE_AWAITED : Timing.RETRY);
  }

  void send(String to, Holdings asked) {
    if (post.isBackedUp(to)) {
      return;
    }
    ByteWriter out = Part.SLICES.begin();
    for (Unstored slice : unstored.all()) {
      Stored.Head head = slice.head();
      if (out.size() < BATCH_BYTES
          && asked.hasAny(head.lacking(), head.slice(), head.lastSlice())) {
        Optional.ofNullable(slice.batchesIn(unstored.pieces)).ifPresent(it -> write(head, it, out));
      }
    }
    WholeSlices reader = new WholeSlices();
    int withNone = out.size();
    for (Stored slice : archive.newestOf(asked, BATCH_SLICES)) {
      if (out.size() < BATCH_BYTES) {
        writeStored(slice, reader, out);
      }
    }
    if (out.size() > withNone) {
      room.noteFetch();
    }
    post.toArchive(to, out.toArray());
  }

  private void writeStored(Stored slice, WholeSlices reader, ByteWriter out) {
    try {
      if (archive.contentBytes(slice) > SLICE_BYTES_MAX) {
        noteTooLarge(slice.head());
      } else {
        reader.read(archive, slice).ifPresent(batches -> write(slice.head(), batches, out));
      }
    } catch (IOException unreadable) {
      // The archive has noted the damage, and another monitor may have the slice whole.
    }
  }

  private void write(Stored.Head head, List<byte[]> batches, ByteWriter out) {
    if (batches.stream().mapToLong(it -> it.length).sum() > SLICE_BYTES_MAX) {
      noteTooLarge(head);
    } else {
      head.write(out);
      out.varint(batches.size());
      batches.forEach(out::blob);
    }
  }

  private void noteTooLarge(Stored.Head head) {
    tooLarge.add(head.lacking(), head.slice(), head.lastSlice());
  }

  void receive(String from, ByteReader in) throws IOException {
    nextAt = askedAt + in.remaining() / (late ? BYTES_PER_MICRO_WHILE_LATE : BYTES_PER_MICRO);
    if (in.remaining() == 0 || !room.takesCopies()) {
      return;
    }
    sources.add(from);
    RecordTypes types = new RecordTypes();
    Linker linker = new Linker(types, 0);
    Records records = new Records(types);
    while (in.remaining() > 0) {
      Stored.Head head = Stored.Head.read(in);
      List<byte[]> batches = in.list(ByteReader::blob);
      var table =
          new PieceTable(
              batches.stream().<Piece>map(it -> new Fetched(BatchHeader.read(it), it)).toList());
      // An archive keeps a slice's keys only merged with others', so they are worked out again.
      Unstored slice = Unstored.of(head, new long[0], table, linker.keysOf(table, records));
      archive.addFetched(head, slice.keys(), layout.content(batches, slice.directory()));
    }
    archive.forgetReplaced();
  }
}
