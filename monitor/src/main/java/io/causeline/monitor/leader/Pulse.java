package io.causeline.monitor.leader;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.report.Findings;
import io.causeline.wire.Slices;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Keeps the ledger's time fresh. A slice can be sealed only once the ledger has passed its end,
 * since a node may have joined in it, so the leader writes just after every second slice's end, or
 * every fourth's while the cluster is calm.
 */
public final class Pulse {
  private static final long PERIOD_MICROS = Slices.IN_A_ROUND * Slices.MICROS;
  private static final long IDLE_PERIOD_MICROS = 1_000_000;
  private static final int WRITES_MAX = 3;

  /** A write that only moves the ledger's time. */
  public static final Findings NOTHING =
      new Findings(List.of(), List.of(), List.of(), Map.of(), Map.of());

  private final Surroundings around;
  private final BooleanSupplier calm;
  private final ArrayDeque<CompletableFuture<Void>> writes = new ArrayDeque<>();
  private long writtenAt;

  public Pulse(Surroundings around, BooleanSupplier calm) {
    this.calm = calm;
    this.around = around;
  }

  /** Takes one turn, and returns the microseconds until the next is due. */
  public long tick() {
    View view = around.ledger().view();
    if (!around.peers().self().equals(view.health().leader()) || !around.clock().known()) {
      return PERIOD_MICROS;
    }
    long now = around.clock().now();
    long whileBusy = calm.getAsBoolean() ? Ledger.LONG_ROUND_MICROS : PERIOD_MICROS;
    long period = Surroundings.isIdle(view) ? IDLE_PERIOD_MICROS : whileBusy;
    writes.removeIf(CompletableFuture::isDone);
    if (Math.max(writtenAt, view.rosterTime()) < now - now % period && writes.size() < WRITES_MAX) {
      writtenAt = now;
      writes.add(around.ledger().submit(NOTHING));
    }
    return PERIOD_MICROS - now % PERIOD_MICROS;
  }
}
