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

  /**
   * The latest is first. They are whole, follow on from each other, and have one rules' version.
   */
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

  /** Whether they were counted under this version of the rules, up to this time. */
  public boolean covers(int version, long until) {
    return version == rulesVersion && Slices.of(until) <= lastSlice;
  }

  /**
   * Whether all actors with an address surely took no more steps between two clocks.
   *
   * @param byNews whether to leave out the steps of an actor that had heard nothing of that time
   */
  public boolean tookAtMost(int steps, long address, long from, long until, boolean byNews) {
    int fingerprint = Outline.fingerprint(address);
    int left = steps;
    for (Taken slice : taken) {
      int own = slice.slice > Slices.of(until) ? 0 : slice.actors.stepsOf(fingerprint);
      if (byNews && own > 0 && slice.actors.newsOf(fingerprint) < from) {
        return left > 0;
      }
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
