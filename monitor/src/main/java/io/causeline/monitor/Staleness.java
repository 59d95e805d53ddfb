package io.causeline.monitor;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Surroundings;
import org.jspecify.annotations.Nullable;

/** Says why a status has a {@code checkedThrough} that is older than the promise allows. */
final class Staleness {
  private Staleness() {}

  /** If the cause is this monitor's old view, a client should ask another. */
  static @Nullable String problem(View view, long now) {
    return isLate(view, now) && !Surroundings.isFresh(view, now)
        ? "this monitor's copy of the ledger is %d s old"
            .formatted(seconds(now - view.rosterTime()))
        : null;
  }

  static @Nullable String warning(View view, long now) {
    return isLate(view, now) && Surroundings.isFresh(view, now)
        ? "the last %d s have neither been checked nor put under a gap"
            .formatted(seconds(now - view.toldThrough()))
        : null;
  }

  private static boolean isLate(View view, long now) {
    return view.toldThrough() != 0 && now - view.toldThrough() > Timing.PROMISE;
  }

  private static long seconds(long micros) {
    return micros / 1_000_000;
  }
}
