package io.causeline.engine.state;

import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Outline;
import io.causeline.wire.Slices;
import java.util.ArrayDeque;
import java.util.Deque;

/** At most how many steps each actor took in the last slices that one pass has taken. */
public final class RecentSteps {
  private static final int SLICES_KEPT = 64;

  private record Taken(long slice, long latestEarlier, SteppedActors actors) {}

  /** The latest is first. They are whole, follow on from each other, and have one rules' version. */
  private final Deque<Taken> taken = new ArrayDeque<>();

  private long lastSlice;
  private int rulesVersion;

  public void add(Outline outline, SteppedActors actors) {
    Extent extent = outline.extent();
    if (extent.slice() != lastSlice + 1 || outline.rulesVersion() != rulesVersion) {
      taken.clear();
    }
    lastSlice = extent.lastSlice();
    rulesVersion = outline.rulesVersion();
    taken.addFirst(new Taken(extent.slice(), extent.latestEarlier(), actors));
    if (!extent.whole()) {
      taken.clear();
    } else if (taken.size() > SLICES_KEPT) {
      taken.removeLast();
    }
  }

  /**
   * Whether all actors with an address surely took no more steps between two clocks.
   *
   * @param version that of the rules which count those actors' steps
   */
  public boolean tookAtMost(int steps, long address, long from, long until, int version) {
    if (version != rulesVersion || Slices.of(until) > lastSlice) {
      return false;
    }
    int left = steps;
    for (Taken slice : taken) {
      int own =
          slice.slice > Slices.of(until) ? 0 : slice.actors.stepsOf(Outline.fingerprint(address));
      left -= own;
      if (left < 0 || own == Outline.MANY_STEPS) {
        return false;
      } else if (slice.latestEarlier < from) {
        return true;
      }
    }
    return false;
  }
}
