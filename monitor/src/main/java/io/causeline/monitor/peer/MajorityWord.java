package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;

/**
 * The stretch of cluster time in which a majority has kept saying how far checking has come.
 * Monitors that are too starved to count as in touch still do that, since it takes no round trip.
 *
 * @param since when they began again after a break. A further break moves it only if checking has
 *     passed it, so that monitors which keep stalling cannot put the overdue gap off for ever
 * @param through when the last of that majority spoke
 */
public record MajorityWord(long since, long through) {
  public static final MajorityWord NONE = new MajorityWord(0, 0);

  public MajorityWord with(long spokeAt, long checkedThrough) {
    boolean beginsAgain = spokeAt - through > Timing.NODE_SILENT && checkedThrough >= since;
    return new MajorityWord(beginsAgain ? spokeAt : since, spokeAt);
  }
}
