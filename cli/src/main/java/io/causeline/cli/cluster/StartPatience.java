package io.causeline.cli.cluster;

import io.causeline.api.ApiClient;
import io.causeline.ledger.Views;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * Says when {@code up} gives up. Checking and copying a ledger take time that grows with it, so
 * only the time counts in which no monitor is at such work.
 */
final class StartPatience {
  private static final Duration IDLE_MOST = Duration.ofMinutes(3);

  /** A monitor checks its ledger before it opens its port. */
  private static final List<String> AT_WORK =
      List.of(
          ApiClient.NOT_LISTENING,
          Objects.requireNonNull(Views.STARTING.problem()),
          Views.CATCHING_UP,
          Views.STARTING_FROM);

  private long atWorkAtNanos;

  StartPatience(long nanos) {
    atWorkAtNanos = nanos;
  }

  /** Takes the reasons of the monitors that run and are not ready. */
  boolean isOver(Collection<String> reasons, long nanos) {
    if (reasons.stream().anyMatch(why -> AT_WORK.stream().anyMatch(why::contains))) {
      atWorkAtNanos = nanos;
    }
    return nanos - atWorkAtNanos > IDLE_MOST.toNanos();
  }
}
