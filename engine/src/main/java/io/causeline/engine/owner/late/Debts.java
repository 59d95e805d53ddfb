package io.causeline.engine.owner.late;

import static java.util.Comparator.comparingLong;

import io.causeline.engine.host.Timing;
import io.causeline.engine.owner.late.Debt.State;
import io.causeline.engine.state.KeptBytes;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one partition owes to late checking: its {@link Debt}s, and the {@link Snapshot}s from
 * which they can be paid. Checkpoints hold all of it, so the partition's next owner owes the same.
 *
 * <p>A debt's <em>base</em> is the latest snapshot from before its first slice, and every debt has
 * one. While a node is waited for, later snapshots are kept too: if its silence outgrows the log,
 * the debt then shrinks to what one of those can pay.
 */
public final class Debts {
  /** A debt is paid only once the partition has gone on for this long without adding to it. */
  public static final long CALM_MICROS = Timing.RETRY;

  private static final int SNAPSHOTS_MAX = 4;

  /** The oldest first. */
  private final List<Snapshot> snapshots = new ArrayList<>(0);

  /** Those that are {@link State#WAITING}, by node. Dead nodes can make them many. */
  private final Int2ObjectMap<Debt> waiting = new Int2ObjectLinkedOpenHashMap<>(0);

  /** Those that are {@link State#ARRIVING}, by node. Each slice looks them up. */
  private final Int2ObjectMap<Debt> arriving = new Int2ObjectLinkedOpenHashMap<>(0);

  private final List<Debt> others = new ArrayList<>(0);

  private NodeRanges knownWaiting = NodeRanges.NONE;

  public boolean isEmpty() {
    return snapshots.isEmpty();
  }

  public List<Snapshot> snapshots() {
    return Collections.unmodifiableList(snapshots);
  }

  /** The earliest time that a late pass may judge again, or {@link Long#MAX_VALUE}. */
  public long earliestTime() {
    return isEmpty() ? Long.MAX_VALUE : Slices.firstMicro(snapshots.get(0).slice);
  }

  public Stream<Debt> all() {
    return Stream.concat(notWaiting(), waiting.values().stream());
  }

  private Stream<Debt> notWaiting() {
    return Stream.concat(others.stream(), arriving.values().stream());
  }

  /** Those that a late pass could pay now, or very soon. */
  public Stream<Debt> owed() {
    return notWaiting().filter(Debt::isOwed);
  }

  public boolean owesAny() {
    return !arriving.isEmpty() || (!others.isEmpty() && owed().findAny().isPresent());
  }

  public boolean waitsFor(int node) {
    return waiting.containsKey(node);
  }

  /** It is quick if it was last asked about the same nodes. */
  public boolean waitsForAll(NodeRanges nodes) {
    if (!nodes.equals(knownWaiting) && !nodes.ids().allMatch(this::waitsFor)) {
      return false;
    }
    knownWaiting = nodes;
    return true;
  }

  public boolean waitsForAny() {
    return !waiting.isEmpty();
  }

  /** A new debt shares the snapshot of any other, unless that is only waiting, and may be old. */
  public boolean needsSnapshot() {
    return others.isEmpty() && arriving.isEmpty();
  }

  /** Where the late pass for what is owed starts, or else the one that is feared. */
  public @Nullable Snapshot start() {
    return (owesAny() ? owed() : others.stream())
        .min(comparingLong(debt -> debt.fromSlice))
        .map(this::baseOf)
        .orElse(null);
  }

  public Stream<Debt> basedOn(Snapshot snapshot) {
    return all().filter(debt -> baseOf(debt).equals(snapshot));
  }

  private Snapshot baseOf(Debt debt) {
    int at = snapshots.size() - 1;
    while (snapshots.get(at).slice > debt.fromSlice) {
      at--;
    }
    return snapshots.get(at);
  }

  /**
   * Adds a snapshot. It stays only if a debt needs it by the next {@link #review}.
   *
   * @param bytesMax beyond this in all, or a few snapshots, those that are least missed go
   */
  public void add(Snapshot fresh, long bytesMax) {
    snapshots.removeIf(same -> same.slice == fresh.slice);
    snapshots.add(fresh);
    snapshots.sort(comparingLong(it -> it.slice));
    // A debt that loses its base is paid from the one before, which only takes longer.
    Snapshot start = start();
    for (int at = 1; at < snapshots.size() - 1 && isTooMuch(bytesMax); ) {
      if (snapshots.get(at).equals(start) || snapshots.get(at).equals(fresh)) {
        at++;
      } else {
        snapshots.remove(at);
      }
    }
  }

  private boolean isTooMuch(long bytesMax) {
    return snapshots.size() > SNAPSHOTS_MAX
        || snapshots.stream().mapToLong(it -> it.bytes.length()).sum() > bytesMax;
  }

  /** Notes that a slice lacks a node. With no snapshot, nothing can be owed. */
  public void lacks(int node, long slice, long until, boolean isSilent, boolean isLongSilent) {
    Debt debt = arriving.get(node);
    if (debt == null && !isEmpty()) {
      debt = new Debt(node, State.ARRIVING, slice, until);
      arriving.put(node, debt);
    }
    if (debt != null) {
      debt.until = until;
      debt.wasSilent |= isSilent;
      if (isLongSilent) {
        debt.state = State.WAITING;
        arriving.remove(node);
        waiting.put(node, debt);
      }
    }
  }

  /** Notes that searches may be given up from this slice on. */
  public void fear(long slice, long frontier) {
    if (!isEmpty() && ofSearches() == null) {
      others.add(new Debt(Debt.NO_NODE, State.FEARED, slice, frontier));
    }
  }

  /** Notes that a search was given up, which makes a debt that was feared {@code due}. */
  public void gaveUpSearch(long frontier, boolean due) {
    Debt debt = ofSearches();
    if (debt != null) {
      debt.until = Math.max(debt.until, frontier);
      debt.state = due && debt.state == State.FEARED ? State.DUE : debt.state;
    }
  }

  /** Notes that these nodes' records have come for the slices since a snapshot. */
  public void oweSince(Snapshot base, List<Integer> nodes, long frontier) {
    nodes.forEach(node -> makeDue(new Debt(node, State.DUE, base.slice, frontier)));
  }

  /** Makes the debts of the nodes whose silence is over due. Returns whether there were any. */
  public boolean endWaiting(IntPredicate isOver, long frontier) {
    List<Debt> over = waiting.values().stream().filter(debt -> isOver.test(debt.node)).toList();
    for (Debt debt : over) {
      waiting.remove(debt.node);
      knownWaiting = NodeRanges.NONE;
      debt.until = Math.max(debt.until, frontier);
      makeDue(debt);
    }
    return !over.isEmpty();
  }

  private void makeDue(Debt debt) {
    Debt earlier = find(debt.node, State.DUE);
    if (earlier != null) {
      others.remove(earlier);
      debt.fromSlice = Math.min(debt.fromSlice, earlier.fromSlice);
      debt.until = Math.max(debt.until, earlier.until);
      debt.wasSilent |= earlier.wasSilent;
    }
    debt.state = State.DUE;
    others.add(debt);
  }

  /** Call it after each turn. */
  public void review(long frontier, boolean mayGiveWay) {
    for (Debt debt : List.copyOf(arriving.values())) {
      if (frontier - debt.until >= CALM_MICROS) {
        arriving.remove(debt.node);
        makeDue(debt);
      }
    }
    others.removeIf(
        debt ->
            debt.state == State.FEARED && !mayGiveWay && frontier > debt.until + Timing.PROMISE);
    if (!isEmpty() && waiting.isEmpty()) {
      snapshots.retainAll(notWaiting().map(this::baseOf).distinct().toList());
    }
  }

  /** The first slice whose missing records may still be on their way. */
  public long stopsAt() {
    return arriving.values().stream()
        .mapToLong(debt -> debt.fromSlice)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Whether a late pass from {@link #start} would pay something now. */
  public boolean isWorthALatePass(long frontier) {
    return !others.isEmpty()
        && others.stream()
            .anyMatch(it -> it.state == State.DUE && frontier - it.until >= CALM_MICROS)
        && Objects.requireNonNull(start()).slice < stopsAt();
  }

  public void latePassBegins() {
    others.stream().filter(it -> it.state == State.DUE).forEach(it -> it.state = State.RUNNING);
  }

  public void latePassStops() {
    List<Debt> running = others.stream().filter(debt -> debt.state == State.RUNNING).toList();
    others.removeAll(running);
    running.forEach(this::makeDue);
  }

  /** The late pass from {@code base} has come this far, and need never go back again. */
  public void latePassReached(Snapshot base, Snapshot further, long bytesMax) {
    dropSnapshotsAfter(base);

    others.forEach(debt -> debt.fromSlice = Math.max(debt.fromSlice, further.slice));
    add(further, bytesMax);
    dropSnapshotsBeforeAllDebts();
  }

  /**
   * The late pass from {@code base} has taken the first one's place. A run of empty slices can have
   * taken it past records that were still on their way, and those stay owed.
   */
  public void latePassTookOver(Snapshot base) {
    others.clear();
    dropSnapshotsAfter(base);
    dropSnapshotsBeforeAllDebts();
  }

  /** They are the first pass's, and lack what the late pass has found before their time. */
  private void dropSnapshotsAfter(Snapshot base) {
    snapshots.removeIf(snapshot -> snapshot.slice > base.slice);
  }

  private void dropSnapshotsBeforeAllDebts() {
    long first = all().mapToLong(debt -> baseOf(debt).slice).min().orElse(Long.MAX_VALUE);
    snapshots.removeIf(snapshot -> snapshot.slice < first);
  }

  /** Drops snapshots that are of no use any more. The debts shrink to what the rest can pay. */
  public void drop(Predicate<Snapshot> isUseless) {
    if (isEmpty() || snapshots.stream().noneMatch(isUseless)) {
      return;
    }
    Snapshot oldest = snapshots.get(0);
    snapshots.removeIf(isUseless);
    if (isEmpty()) {
      clear();
      return;
    }
    Snapshot first = snapshots.get(0);
    if (!first.equals(oldest)) {

      others.removeIf(
          debt -> debt.fromSlice < first.slice && Slices.of(debt.until) < first.slice - 1);
      all().forEach(debt -> debt.fromSlice = Math.max(debt.fromSlice, first.slice));
    }
  }

  private void clear() {
    snapshots.clear();
    waiting.clear();
    knownWaiting = NodeRanges.NONE;
    arriving.clear();
    others.clear();
  }

  private @Nullable Debt find(int node, State state) {
    return others.stream()
        .filter(it -> it.node == node && it.state == state)
        .findAny()
        .orElse(null);
  }

  private @Nullable Debt ofSearches() {
    return others.stream().filter(debt -> !debt.isOfNode()).findAny().orElse(null);
  }

  /** Writes all, but unless {@code whole} no bytes that the checkpoints before it hold. */
  public void write(ByteWriter out, boolean whole) {
    // A snapshot for what is only feared would double a checkpoint just when time is short.
    List<Debt> debts = all().filter(debt -> debt.state != State.FEARED).toList();
    List<Snapshot> stored = new ArrayList<>(debts.isEmpty() ? List.of() : snapshots);
    Debt feared = find(Debt.NO_NODE, State.FEARED);
    if (feared != null && !baseOf(feared).saved && basedOn(baseOf(feared)).count() == 1) {
      stored.remove(baseOf(feared));
    }
    out.varint(stored.size());
    for (Snapshot snapshot : stored) {
      boolean withBytes = whole || !snapshot.saved;
      out.varint(snapshot.slice).int8(withBytes ? 1 : 0);
      if (withBytes) {
        out.blob(snapshot.bytes.read());
      }
    }
    snapshots.forEach(snapshot -> snapshot.saved = stored.contains(snapshot));
    out.varint(debts.size());
    debts.forEach(debt -> debt.write(out));
  }

  /** Call it for each checkpoint of a chain, in their order. */
  public void read(ByteReader in, Function<Pages, KeptBytes> keep) {
    List<Snapshot> earlier = List.copyOf(snapshots);
    clear();
    for (int left = in.count(); left > 0; left--) {
      long slice = in.varint();
      Snapshot snapshot =
          in.int8() != 0
              ? new Snapshot(keep.apply(in.pages(in.count())), slice)
              : earlier.stream()
                  .filter(it -> it.slice == slice)
                  .findAny()
                  .orElseThrow(() -> new WireException("a checkpoint lacks the one before it"));

      snapshots.add(snapshot);
    }
    for (Debt debt : in.list(Debt::read)) {
      if (isEmpty() || debt.fromSlice < snapshots.get(0).slice) {
        throw new WireException("a checkpoint's debt has no snapshot");
      } else if (debt.state == State.WAITING) {
        waiting.put(debt.node, debt);
      } else if (debt.state == State.ARRIVING) {
        arriving.put(debt.node, debt);
      } else {
        others.add(debt);
      }
    }
  }
}
