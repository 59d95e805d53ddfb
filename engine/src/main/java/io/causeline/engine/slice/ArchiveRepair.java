package io.causeline.engine.slice;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Post;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives a monitor the old slices of which the others have too few copies, newest first. Without it,
 * replacing the disks one after the other would lose all old time, and a lost message would lose a
 * copy for good. It counts all slices at its start and when a monitor is first heard or removed,
 * and otherwise those that have been checked since. It asks one monitor at a time and at a set
 * pace, so checking hardly notices. One thread uses it.
 */
final class ArchiveRepair {
  private static final long BATCH_BYTES = 8 << 20;

  /** A message has a limit, so a larger slice is left out. */
  private static final long SLICE_BYTES_MAX = 48 << 20;

  private static final double FULLNESS_MAX = 0.9;
  private static final int BATCH_SLICES = 1_024;
  private static final int BYTES_PER_MICRO = 40;
  private static final int BYTES_PER_MICRO_WHILE_LATE = 2;
  private static final long SLICES_COUNTED_AT_ONCE = 2 * Timing.RETRY / Slices.MICROS;

  /** The parts of its talk, each alone in a {@link Messages.Part#ARCHIVE_REPAIR}. */
  private enum Part {
    HOLDINGS_WANTED,
    HOLDINGS,
    SLICES_WANTED,
    SLICES
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Fetched(BatchHeader header, byte[] bytes) implements Piece {}

  private final Archive archive;
  private final SliceLayout layout;
  private final EngineConfig config;
  private final Post post;
  private final Map<String, Holdings> theirs = new HashMap<>();

  /** The monitors that may still have something, in the order in which they will be asked. */
  private final Set<String> sources = new LinkedHashSet<>();

  /** The monitors that were live throughout the last round over all slices. */
  private final Set<String> consulted = new HashSet<>();

  private final Set<String> everLive = new HashSet<>();

  /** The slice that was the present when that round began. */
  private long presentAtFullRound;

  private boolean hasItsShare;

  private Holdings scarce = new Holdings();

  /** The slices whose copies are being counted, or were counted last. */
  private long first;

  private long last = -1;
  private boolean counted = true;

  /**
   * While checking is late, it needs the network and the processor more than a further copy does.
   */
  private boolean late;

  private long askedAt;
  private long nextAt;

  ArchiveRepair(Archive archive, SliceLayout layout, EngineConfig config, Post post) {
    this.archive = archive;
    this.layout = layout;
    this.config = config;
    this.post = post;
  }

  void tick(Situation situation) {
    long now = situation.now();
    List<String> live = situation.owners().live();
    if (live.size() < 2) {
      hasItsShare = live.size() == 1;
      return;
    }
    everLive.addAll(live);
    if (everLive.removeIf(monitor -> !situation.owners().keepsCopies(monitor))) {
      // Its copies were counted, and will not come back.
      consulted.clear();
    }
    boolean between = counted && sources.isEmpty();
    if (between && !consulted.containsAll(live)) {
      consulted.addAll(live);
      presentAtFullRound = Slices.of(now);
      last = -1;
      hasItsShare = false;
    } else if (between) {
      hasItsShare |= last >= presentAtFullRound;
    } else if (first == 0) {
      consulted.retainAll(live);
    }
    if (now < nextAt) {
      return;
    }
    long checked = Collections.min(situation.checkedThrough());
    late = now - checked > Timing.AGENT_RESENDS;
    if (counted && sources.isEmpty()) {
      chooseSlices(checked);
    }
    if (!counted) {
      count(now, live);
    }
    sources.retainAll(live);
    Holdings wanted = sources.isEmpty() ? new Holdings() : scarce.without(own());
    if (archive.fullness() > FULLNESS_MAX || !wanted.hasAny(first, last)) {
      sources.clear();
    }
    if (!sources.isEmpty()) {
      String source = sources.iterator().next();
      sources.remove(source);
      sources.add(source);
      ByteWriter out = begin(Part.SLICES_WANTED);
      wanted.write(out);
      post.toSliceOwner(source, out.toArray());
      askedAt = now;
      nextAt = now + (late ? Timing.ARCHIVE_AWAITED : Timing.RETRY);
    }
  }

  /** Whether it has fetched what was scarce at its start, as far as there is room. */
  boolean hasItsShare() {
    return hasItsShare;
  }

  /** A slice's copies are on their way by the time that it is checked. */
  private void chooseSlices(long checked) {
    long stored = Slices.endedBy(checked - Timing.RETRY / 2);
    boolean due = config.slicesMove && !late && stored >= last + SLICES_COUNTED_AT_ONCE;
    if (due || last < 0) {
      first = last + 1;
      last = Math.max(0, stored);
      counted = false;
    }
  }

  /** Asks until all the live monitors have said what they hold. */
  private void count(long now, List<String> live) {
    counted = theirs.keySet().containsAll(live);
    if (counted) {
      scarce = Holdings.inFewerThan(config.archiveCopies, theirs.values()).within(first, last);
      sources.addAll(live);
      theirs.clear();
    } else {
      byte[] request = begin(Part.HOLDINGS_WANTED).varint(first).varint(last).toArray();
      live.stream()
          .filter(monitor -> !theirs.containsKey(monitor))
          .forEach(monitor -> post.toSliceOwner(monitor, request));
      nextAt = now + Timing.RETRY / 2;
    }
  }

  void take(String from, ByteReader in) throws IOException {
    switch (in.oneOf(Part.values())) {
      case HOLDINGS_WANTED -> {
        long since = in.varint();
        long through = in.varint();
        ByteWriter out = begin(Part.HOLDINGS).varint(through);
        archive.holdings(since, through).write(out);
        post.toSliceOwner(from, out.toArray());
      }
      case HOLDINGS -> {
        if (!counted && in.varint() == last) {
          theirs.put(from, new Holdings().read(in));
        }
      }
      case SLICES_WANTED -> send(from, new Holdings().read(in));
      case SLICES -> receive(from, in);
    }
  }

  private void send(String to, Holdings wanted) {
    if (post.isBackedUp(to)) {
      return;
    }
    ByteWriter out = begin(Part.SLICES);
    for (Stored slice : archive.newestOf(wanted, BATCH_SLICES)) {
      try {
        List<byte[]> batches =
            archive.contentBytes(slice) > SLICE_BYTES_MAX
                ? null
                : Unstored.bytesOf(new ArchivedSlice(archive, slice).slice.sealed.pieces());
        if (batches != null
            && batches.stream().mapToLong(it -> it.length).sum() <= SLICE_BYTES_MAX) {
          slice.head().write(out);
          out.varint(batches.size());
          batches.forEach(out::blob);
        }
      } catch (IOException | UncheckedIOException unreadable) {
        // Another monitor may have it whole.
      }
      if (out.size() >= BATCH_BYTES) {
        break;
      }
    }
    post.toSliceOwner(to, out.toArray());
  }

  private void receive(String from, ByteReader in) throws IOException {
    nextAt = askedAt + in.remaining() / (late ? BYTES_PER_MICRO_WHILE_LATE : BYTES_PER_MICRO);
    if (in.remaining() == 0) {
      sources.remove(from);
    }
    try {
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
        archive.add(head, slice.keys(), layout.content(batches, slice.directory()));
      }
    } catch (IOException failure) {
      sources.clear();
      throw failure;
    }
  }

  private Holdings own() {
    return archive.holdings(first, last);
  }

  private static ByteWriter begin(Part part) {
    return Messages.begin(new ByteWriter(), Messages.Part.ARCHIVE_REPAIR).int8(part.ordinal());
  }
}
