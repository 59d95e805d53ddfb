package io.causeline.engine.slice.stored;

import io.causeline.engine.host.Owners;
import io.causeline.engine.protocol.Holdings;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out from what the archives hold which of them should fetch which slices. Each lacking copy
 * goes to one archive only, since in a full one it pushes out an older slice.
 */
final class CopyCount {
  /** It plans for so many of the newest slices. The next count finds the rest. */
  private static final int SLICES_PLANNED_MAX = 16_384;

  /**
   * What one archive says of itself.
   *
   * @param held its sound copies
   * @param waiting the slices that it cannot store. They can be fetched, but do not count
   * @param tooLarge those of either that no message can hold
   * @param keepsFrom it would not keep an earlier slice
   * @param takesCopies false while its disk is short or fails
   * @param crowded whether a further copy would soon push out an older one
   */
  record Stock(
      Holdings held,
      Holdings waiting,
      Holdings tooLarge,
      long keepsFrom,
      boolean takesCopies,
      boolean crowded) {

    Holdings heldOrWaiting() {
      Holdings all = new Holdings();
      all.addAll(held, 0, Long.MAX_VALUE);
      all.addAll(waiting, 0, Long.MAX_VALUE);
      return all;
    }

    void write(ByteWriter out) {
      held.write(out);
      waiting.write(out);
      tooLarge.write(out);
      out.varint(keepsFrom).int8(takesCopies ? 1 : 0).int8(crowded ? 1 : 0);
    }

    static Stock read(ByteReader in) {
      return new Stock(
          new Holdings().read(in),
          new Holdings().read(in),
          new Holdings().read(in),
          in.varint(),
          in.int8() != 0,
          in.int8() != 0);
    }
  }

  /** An archive that stays, and the scarce slices that it lacks. */
  private record Stayer(String name, Stock stock, Holdings lacks) {}

  /** By monitor, what it should fetch. */
  final Map<String, Holdings> orders = new TreeMap<>();

  /** The slices that have too few copies, whether or not an archive can take more. */
  final Holdings scarce = new Holdings();

  private final Map<String, Stock> stocks;
  private final Map<String, Stock> staying;
  private final @Nullable Stock leaving;
  private final int copies;
  private final Owners owners;

  /**
   * @param leaver its copies can be fetched, but do not count
   * @param among null to count all slices
   */
  CopyCount(
      Map<String, Stock> stocks,
      @Nullable String leaver,
      @Nullable Holdings among,
      int copies,
      Owners owners) {
    this.stocks = stocks;
    this.copies = copies;
    this.owners = owners;
    staying = new TreeMap<>(stocks);
    leaving = leaver == null ? null : staying.remove(leaver);
    Holdings held = new Holdings();
    Holdings offered = new Holdings();
    for (Stock stock : stocks.values()) {
      Holdings own = stock.heldOrWaiting();
      held.addAll(own, 0, Long.MAX_VALUE);
      offered.addAll(own.without(stock.tooLarge), 0, Long.MAX_VALUE);
    }
    for (Map.Entry<IntList, Holdings> alike : held.byLacking().entrySet()) {
      Holdings few = scarceOf(among == null ? alike.getValue() : common(alike.getValue(), among));
      scarce.addAll(few, 0, Long.MAX_VALUE);
      plan(alike.getKey(), common(few, offered));
    }
  }

  private static Holdings common(Holdings slices, Holdings others) {
    return slices.without(slices.without(others));
  }

  /** The monitors that hold any of these slices. */
  List<String> sourcesOf(Holdings slices) {
    return stocks.entrySet().stream()
        .filter(it -> !common(slices, it.getValue().heldOrWaiting()).isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Whether only the leaver has some slice that is not too old for all the others. */
  boolean leaverHasALastCopy() {
    if (leaving == null) {
      return false;
    }
    long keptFrom =
        staying.values().stream()
            .filter(Stock::takesCopies)
            .mapToLong(Stock::keepsFrom)
            .min()
            .orElse(0);
    Holdings last = common(scarce, leaving.heldOrWaiting()).within(keptFrom, Long.MAX_VALUE);
    for (Stock stock : staying.values()) {
      last = last.without(stock.held);
    }
    return !last.isEmpty();
  }

  /** A short disk is about to drop its copies, so each slice needs one on another. */
  private Holdings scarceOf(Holdings slices) {
    Holdings endangered = slices;
    // Entry n has the slices that at most n of the archives so far hold.
    Holdings[] atMost = new Holdings[copies];
    Arrays.fill(atMost, slices);
    for (Stock stock : staying.values()) {
      endangered = stock.takesCopies ? endangered.without(stock.held) : endangered;
      for (int count = copies - 1; count >= 0; count--) {
        atMost[count] = atMost[count].without(stock.held);
        if (count > 0) {
          atMost[count].addAll(atMost[count - 1], 0, Long.MAX_VALUE);
        }
      }
    }
    atMost[copies - 1].addAll(endangered, 0, Long.MAX_VALUE);
    return atMost[copies - 1];
  }

  private void plan(IntList lacking, Holdings few) {
    List<Stayer> stayers = new ArrayList<>();
    Holdings takeable = new Holdings();
    staying.forEach(
        (name, stock) -> {
          Holdings lacks = few.without(stock.held);
          stayers.add(new Stayer(name, stock, lacks));
          if (stock.takesCopies) {
            takeable.addAll(lacks.within(stock.keepsFrom, Long.MAX_VALUE), 0, Long.MAX_VALUE);
          }
        });
    for (long slice : takeable.newestFirst().limit(SLICES_PLANNED_MAX).sorted().toArray()) {
      List<Stayer> without = stayers.stream().filter(it -> it.lacks.hasAny(slice, slice)).toList();
      List<String> order = owners.holders(slice);
      // Every monitor that counts ranks them alike, so their orders agree.
      without.stream()
          .filter(it -> it.stock.takesCopies && slice >= it.stock.keepsFrom)
          .sorted(
              Comparator.<Stayer, Boolean>comparing(it -> it.stock.crowded)
                  .thenComparingInt(it -> order.indexOf(it.name)))
          .limit(Math.max(1, copies - (stayers.size() - without.size())))
          .forEach(
              it ->
                  orders
                      .computeIfAbsent(it.name, unused -> new Holdings())
                      .add(lacking, slice, slice));
    }
  }
}
