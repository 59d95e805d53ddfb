package io.causeline.engine.owner;

import io.causeline.engine.state.KeptBytes;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's pass as it was before it first went without some records. Late checking starts from
 * it. Checkpoints carry it, so the partition's next owner checks late too.
 */
final class Copy {
  /** How a checkpoint holds the snapshot. */
  private enum Stored {
    NONE,
    HERE,
    IN_AN_EARLIER_ONE
  }

  private static final int RESERVES_MAX = 4;

  private record Reserve(KeptBytes snapshot, long slice) {}

  final KeptBytes snapshot;
  final long slice;

  /** The nodes whose pieces were missing. */
  final IntSet nodes = new IntOpenHashSet();


  /** Whether a clause has given way, or a slow search got a gap. */
  boolean gaveWay;

  /** By node, the holes whose records may not have come yet. Checkpoints leave them out. */
  final Int2ObjectMap<Hole> holes = new Int2ObjectOpenHashMap<>(0);

  /** Whether one has closed since the last late pass began. */
  boolean aHoleHasClosed;

  /** Slices that lack a node, from the first of them up to a time. */
  record Hole(long firstSlice, long until) {}

  /** Those of the nodes that have been silent for so long that late passes go without them. */
  final IntSet awaited = new IntOpenHashSet();

  /** Those of the nodes that were declared silent. Checkpoints leave it out. */
  final IntSet silent = new IntOpenHashSet();

  final LackGaps gaps = new LackGaps();

  /** The frontier at which the pass last went without some. */
  long lastLackAt;

  /** The end of the last slice that lacked a node. Checkpoints leave it out. */
  long lastHoleAt;

  /**
   * Later copies, for when it is too old for the log, the oldest first. Checkpoints leave them out.
   */
  private final List<Reserve> reserves = new ArrayList<>(0);

  private boolean saved;

  Copy(KeptBytes snapshot, long slice) {
    this.snapshot = snapshot;
    this.slice = slice;
  }

  /** Whether a late pass could read anything that the present pass has not. */
  boolean isDue() {
    return gaveWay || nodes.size() > awaited.size();
  }

  /** Takes over the work of a later copy. */
  Copy absorb(@Nullable Copy later) {
    if (later != null) {
      nodes.addAll(later.nodes);
      awaited.addAll(later.awaited);
      silent.addAll(later.silent);
      gaveWay |= later.gaveWay;
      holes.putAll(later.holes);
      lastLackAt = Math.max(lastLackAt, later.lastLackAt);
      lastHoleAt = Math.max(lastHoleAt, later.lastHoleAt);
      gaps.addAll(later.gaps);
      Stream.concat(Stream.of(new Reserve(later.snapshot, later.slice)), later.reserves.stream())
          .filter(reserve -> reserve.slice > slice)
          .forEach(reserves::add);
      reserves.subList(0, Math.max(0, reserves.size() - RESERVES_MAX)).clear();
    }
    return this;
  }

  /** What goes on with its work once it is too old for the log, or null if nothing can. */
  @Nullable Copy successor(long keptFrom) {
    return reserves.stream()
        .filter(it -> Slices.firstMicro(it.slice) >= keptFrom && !it.snapshot.isLost())
        .findFirst()
        .map(it -> new Copy(it.snapshot, it.slice).absorb(this))
        .orElse(null);
  }

  /**
   * Call it when a late pass from that slice takes over. They lack what it has found before their
   * time.
   */
  void dropReservesAfter(long lateFrom) {
    reserves.removeIf(reserve -> reserve.slice > lateFrom);
  }

  /** Of those that come at intervals, the last two are enough. */
  void addReserve(Copy fresh) {
    reserves.subList(0, Math.max(0, reserves.size() - 1)).clear();
    reserves.add(new Reserve(fresh.snapshot, fresh.slice));
  }

  long latestSlice() {
    return reserves.isEmpty() ? slice : reserves.get(reserves.size() - 1).slice;
  }

  Stream<KeptBytes> snapshots() {
    return Stream.concat(Stream.of(snapshot), reserves.stream().map(Reserve::snapshot));
  }

  /** The next checkpoint holds it in another place, and so must hold it whole. */
  Copy moved() {
    saved = false;
    return this;
  }

  static void write(@Nullable Copy copy, boolean whole, ByteWriter out) {
    // One that was only taken in case would double a checkpoint just when time is short.
    if (copy == null
        || copy.snapshot.isLost()
        || !(copy.saved || copy.isDue() || !copy.awaited.isEmpty())) {
      out.int8(Stored.NONE.ordinal());
      return;
    }
    boolean onlyChanges = copy.saved && !whole;
    if (onlyChanges) {
      out.int8(Stored.IN_AN_EARLIER_ONE.ordinal());
    } else {
      out.int8(Stored.HERE.ordinal()).blob(copy.snapshot.read());
    }
    copy.saved = true;
    out.varint(copy.slice)
        .varint(copy.lastLackAt)
        .int8(copy.gaveWay ? 1 : 0);
    out.varint(copy.nodes.size());
    copy.nodes.forEach(out::varint);
    out.varint(copy.awaited.size());
    copy.awaited.forEach(out::varint);
    copy.gaps.write(out, !onlyChanges);
  }

  /** {@code earlier} is what the checkpoint before this one held. */
  static @Nullable Copy read(
      @Nullable Copy earlier, ByteReader in, Function<Pages, KeptBytes> keep) {
    Stored stored = in.oneOf(Stored.values());
    if (stored == Stored.NONE) {
      return null;
    } else if (stored == Stored.IN_AN_EARLIER_ONE && earlier == null) {
      throw new WireException("a checkpoint lacks the one before it");
    }
    Copy copy =
        new Copy(
            stored == Stored.HERE
                ? keep.apply(in.pages(in.count()))
                : Objects.requireNonNull(earlier).snapshot,
            in.varint());
    copy.lastLackAt = in.varint();
    copy.gaveWay = in.int8() != 0;
    copy.nodes.addAll(in.list(ByteReader::count));
    copy.awaited.addAll(in.list(ByteReader::count));
    if (earlier != null && stored == Stored.IN_AN_EARLIER_ONE) {
      copy.gaps.addAll(earlier.gaps);
    }
    copy.gaps.read(in);
    return copy;
  }
}
