package io.causeline.ledger.raft;

import io.causeline.ledger.LedgerThread;
import java.util.Arrays;

/**
 * Tells a leader that its entries wait in vain. It counts checks, so that a pause of this process
 * does not count.
 */
final class Stall {
  private static final int CHECKS_FOR_OWN_DISK = (int) (1_200 / LedgerThread.CALM_TICK_MILLIS);
  private static final int CHECKS_FOR_MAJORITY = (int) (2_500 / LedgerThread.CALM_TICK_MILLIS);

  /** What holds the entries up. */
  enum Cause {
    NONE,
    /**
     * Ratis commits nothing that the leader has not synced, but a successor could go on at once.
     */
    OWN_DISK,
    NO_MAJORITY
  }

  private long lastCommitted;
  private int checks;

  /**
   * Takes indices of the log.
   *
   * @param waiting whether this monitor leads, and has entries that are not committed
   * @param followers how far each has stored the log
   */
  Cause check(boolean waiting, long committed, long synced, long[] followers) {
    checks = waiting && committed == lastCommitted ? checks + 1 : 0;
    lastCommitted = committed;
    if (checks == CHECKS_FOR_MAJORITY) {
      checks = 0;
      return Cause.NO_MAJORITY;
    }
    long ahead = Arrays.stream(followers).filter(stored -> stored > synced).count();
    return checks == CHECKS_FOR_OWN_DISK && synced <= committed && 2 * ahead > followers.length + 1
        ? Cause.OWN_DISK
        : Cause.NONE;
  }
}
