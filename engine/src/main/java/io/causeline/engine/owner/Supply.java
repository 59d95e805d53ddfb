package io.causeline.engine.owner;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Request;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Asks for the slices that some passes will need next, and holds them until they are taken. */
final class Supply {
  /** After so many empty slices the next are likely to be empty too, and come as one run. */
  private static final int QUIET_SLICES = 5;

  /**
   * While this monitor's cells of the slices ahead take no more than this part of the heap for
   * slices, their owners can keep those slices decoded, and as many before them.
   */
  private static final int PART_THAT_STAYS_DECODED = 64;

  private static final class Order {
    final List<Delivery> deliveries = new ArrayList<>();
    long asked;
    long askedAt;
    String askedOf = "";
    int attempts;

    /** All the drops up to its own last one, so that only a mere repeat equals its last request. */
    long drops;

    /** Whether there was no room for the answer to that request. */
    boolean wasDropped;

    /** Whether some pass needs it next. */
    boolean awaited;

    Order(long drops) {
      this.drops = drops;
    }
  }

  private final Request.Purpose purpose;
  private final EngineConfig config;
  private final LogStarts logStarts;
  private final HeapPool.Share share;
  private final @Nullable KeptCells kept;
  private final NavigableMap<Long, Order> orders = new TreeMap<>();
  private long withdrawnBefore;
  private long drops;
  private int sliceBytes;
  private boolean quiet;
  private long followers;

  /** What {@code kept} has is not asked for. */
  Supply(
      Request.Purpose purpose, EngineConfig config, LogStarts logStarts, @Nullable KeptCells kept) {
    this.logStarts = logStarts;
    this.kept = kept;
    this.purpose = purpose;
    this.config = config;
    boolean isLate = purpose == Request.Purpose.LATE_CHECKING;
    share =
        config.heap.share(
            isLate ? HeapPool.Use.LATE_CELLS_AHEAD : HeapPool.Use.CELLS_AHEAD,
            config.sliceBytes / 4);
  }

  void add(Delivery delivery) {
    Order order = orders.get(delivery.slice());
    if (order != null && (delivery.partitions & ~delivered(order)) != 0) {
      sliceBytes = delivery.bytes();
      // Slices can be far larger than those by which they were ordered. This one is asked for
      // again.
      if (!order.awaited && heldBytes() > share.roomWith(heldBytes())) {
        order.drops = ++drops;
        order.wasDropped = true;
        return;
      }
      order.deliveries.add(delivery);
      quiet = delivery.outline.extent().lastSlice() - delivery.slice() >= QUIET_SLICES;
    }
  }

  private long heldBytes() {
    long bytes = 0;
    for (Order order : orders.values()) {
      for (Delivery delivery : order.deliveries) {
        bytes += delivery.bytes();
      }
    }
    return bytes;
  }

  @Nullable Delivery of(long slice, int partition) {
    Order order = orders.get(slice);
    for (Delivery delivery : order == null ? List.<Delivery>of() : order.deliveries) {
      if (delivery.has(partition)) {
        return delivery;
      }
    }
    return null;
  }

  /**
   * Drops what no pass needs any more, and asks for what is missing or overdue. The cells of the
   * partitions that are {@code followers} come along.
   */
  void request(List<Pass> passes, long followers, Situation situation, Letters letters) {
    int most = config.slicesAhead(situation.owners());
    long room = Math.min(most, share.roomWith(heldBytes()) / (sliceBytes + 1));
    if (passes.isEmpty() && orders.isEmpty()) {
      return;
    }
    if (passes.stream().allMatch(pass -> isFarBehind(pass, situation))) {
      // Linking further ahead would push out the records that the questions are about.
      long decoded = config.sliceBytes / PART_THAT_STAYS_DECODED / (sliceBytes + 1);
      room = Math.min(room, Math.max(most / 4, decoded));
    }
    long ahead = quiet ? 1 : Math.max(1, room);
    long newest = Slices.of(situation.now()) + Math.min(2, ahead - 1);
    NavigableMap<Long, Long> cursors = new TreeMap<>();
    passes.forEach(
        pass ->
            cursors.merge(pass.nextSlice, 1L << pass.scope.partition, (one, other) -> one | other));
    NavigableMap<Long, Long> wanted = new TreeMap<>();
    for (Map.Entry<Long, Long> cursor : cursors.entrySet()) {
      for (long slice = cursor.getKey();
          slice < cursor.getKey() + ahead && slice <= newest;
          slice++) {
        wanted.merge(slice, cursor.getValue(), (one, other) -> one | other);
      }
    }
    passes.forEach(pass -> leaveOutWhatLacksRecords(pass, wanted));
    this.followers = followers;
    withdraw(cursors.isEmpty() ? Long.MAX_VALUE : cursors.firstKey(), letters);
    // A pass that is ahead has taken its cells, and must ask again if it is started afresh.
    orders
        .entrySet()
        .removeIf(
            entry ->
                !wanted.containsKey(entry.getKey())
                    && (entry.getValue().deliveries.isEmpty()
                        || cursors.floorKey(entry.getKey()) == null
                        || entry.getKey() - cursors.floorKey(entry.getKey()) >= most));
    wanted.forEach(
        (slice, partitions) ->
            ask(slice, partitions, cursors.containsKey(slice), situation, letters));
  }

  /** Little that it finds is in time then, so the work that a slice takes matters most. */
  private static boolean isFarBehind(Pass pass, Situation situation) {
    return !pass.scope.isLate
        && situation.now() - Slices.lastMicro(pass.nextSlice) > Timing.OVERLOADED;
  }

  /** What has come for the slices at which a pass waits would be out of date when it goes on. */
  private void leaveOutWhatLacksRecords(Pass pass, NavigableMap<Long, Long> wanted) {
    if (pass.stopsAt != Long.MAX_VALUE) {
      int own = pass.scope.partition;
      wanted.tailMap(pass.stopsAt).replaceAll((slice, partitions) -> partitions & ~(1L << own));
      wanted.values().removeIf(partitions -> partitions == 0);
      orders.tailMap(pass.stopsAt).keySet().removeIf(slice -> !wanted.containsKey(slice));
    }
  }

  /** After a skip or a move, slices that were asked for must not be linked for nothing. */
  private void withdraw(long before, Letters letters) {
    if (before != withdrawnBefore) {
      withdrawnBefore = before;
      orders.headMap(before).values().stream()
          .filter(order -> order.deliveries.isEmpty() && order.asked != 0)
          .map(order -> order.askedOf)
          .distinct()
          .forEach(
              monitor ->
                  letters
                      .begin(monitor, Messages.Part.WITHDRAWAL)
                      .int8(purpose.ordinal())
                      .varint(before));
    }
  }

  private void ask(
      long slice, long partitions, boolean awaited, Situation situation, Letters letters) {
    Order order = orders.computeIfAbsent(slice, unused -> new Order(drops));
    order.awaited = awaited;
    if (kept != null) {
      order.deliveries.addAll(kept.of(slice, partitions & ~delivered(order)));
    }
    long missing = partitions & ~delivered(order);
    if (missing == 0) {
      return;
    }
    String owner = logStarts.keeperOf(slice, situation.owners());
    long waited = situation.now() - Math.max(order.askedAt, Slices.lastMicro(slice));
    // No slice is sealed before the ledger has passed its end, which when idle takes a second.
    boolean due = awaited && Slices.lastMicro(slice) <= situation.rosterTime();
    long patience = due ? Timing.QUICK_RETRY : Math.min(order.attempts, 2) * Timing.RETRY;
    boolean again =
        !owner.equals(order.askedOf) || waited >= patience || (awaited && order.wasDropped);
    long asking = again ? missing : missing & ~order.asked;
    if (asking != 0) {
      new Request(purpose, slice, asking | followers, order.drops)
          .write(letters.begin(owner, Messages.Part.REQUEST));
      order.asked |= asking;
      order.askedOf = owner;
      order.askedAt = again ? situation.now() : order.askedAt;
      order.attempts += again ? 1 : 0;
      order.wasDropped &= !again;
    }
  }

  private static long delivered(Order order) {
    long partitions = 0;
    for (Delivery delivery : order.deliveries) {
      partitions |= delivery.partitions;
    }
    return partitions;
  }
}
