package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.SpareTime;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.pieces.Sealer;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Span;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The copies of slices that one monitor has, in its log and its archive, as a thread sees them that
 * does no checking. Nothing is fetched from another monitor, and nothing is changed.
 */
final class Copies {
  /** The archive's thread reads no more for another in one turn. */
  private static final int BYTES_A_TURN = 4 << 20;

  private static final int SLICES_A_TURN = 256;

  /** The log of an idle cluster can span hours, which are passed over so many slices at a time. */
  private static final int BLOCK = 1024;

  final PieceSource log;
  final PieceIndex index;
  final SpareTime spare;
  private final Sealer sealer;
  private final ArchiveKeeper old;
  private final Situation situation;
  private final String self;

  private final WholeSlices reader = new WholeSlices();
  private final Map<Long, Sealed> sealed = new HashMap<>();

  Copies(PieceSource log, ArchiveKeeper old, Situation situation, String self, SpareTime spare) {
    this.log = log;
    index = log.index();
    sealer = new Sealer(log);
    this.old = old;
    this.situation = situation;
    this.self = self;
    this.spare = spare;
  }

  /** Whether a copy has a node's piece that no copy had which has been searched. */
  static boolean addsTo(Holdings searched, long slice, long lastSlice, IntList lacking) {
    return !searched.cover(slice, lastSlice, node -> !lacking.contains(node));
  }

  /**
   * The log's copies, earliest first.
   *
   * @param searched null for this monitor's own slices, which are likely to be in the file cache.
   *     Otherwise it gives any copy that adds to these
   */
  List<Sealed> inLog(Span slices, @Nullable Holdings searched) {
    List<Sealed> copies = new ArrayList<>();
    long last = Math.min(slices.last(), Slices.of(situation.now()));
    for (long slice = Math.max(slices.first(), index.firstSlice()); slice <= last; slice++) {
      if (searched != null
          && slice % BLOCK == 0
          && !addsTo(searched, slice, slice + BLOCK - 1, IntList.of())) {
        slice += BLOCK - 1;
      } else if (searched == null
          ? situation.owners().ofSlice(slice).equals(self)
          : addsTo(searched, slice, slice, IntList.of())) {
        spare.awaitTurn();
        Sealed copy = inLog(slice);
        slice = Math.max(slice, copy.extent().lastSlice());
        if (searched == null
            || addsTo(searched, copy.extent().slice(), slice, copy.extent().lacking())) {
          copies.add(copy);
        }
      }
    }
    return copies;
  }

  private Sealed inLog(long slice) {
    return sealed.computeIfAbsent(slice, unused -> sealer.sealAsHeld(slice, situation));
  }

  /** Whether the log's copy shows that no earlier slice has a record of this clock or later. */
  boolean showsNoneEarlier(long slice, long clock) {
    Extent extent = inLog(slice).extent();
    return extent.latestEarlier() < clock
        && (extent.whole() || situation.owners().ofSlice(slice).equals(self));
  }

  /** Has the archive's thread do something when it has nothing else to do. Null if that fails. */
  <T> @Nullable T ofArchive(ArchiveKeeper.Task<T> task) {
    spare.awaitTurn();
    return spare.await(old.whenIdle(task));
  }

  /** The batches of the first few of these slices. One that cannot be read has none. */
  List<Optional<List<byte[]>>> readSome(List<Stored> slices) {
    List<Optional<List<byte[]>>> read =
        ofArchive(
            archive -> {
              List<Optional<List<byte[]>>> some = new ArrayList<>();
              long bytes = 0;
              while (some.size() < Math.min(slices.size(), SLICES_A_TURN) && bytes < BYTES_A_TURN) {
                Optional<List<byte[]>> batches = reader.read(archive, slices.get(some.size()));
                bytes += batches.orElse(List.of()).stream().mapToLong(it -> it.length).sum();
                some.add(batches);
              }
              return some;
            });
    return read == null ? List.of(Optional.empty()) : read;
  }
}
