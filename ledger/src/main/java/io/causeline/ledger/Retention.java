package io.causeline.ledger;

/**
 * How much the ledger keeps. 0 means no limit, which is the default for each.
 *
 * @param reportSeconds a report goes this long after it was settled
 * @param reportBytes the oldest reports go while all together take more disk than about this
 * @param gapSeconds a closed gap goes this long after its end and its latest change
 * @param nodeSeconds a node that has ended leaves the roster this long after. One that did not exit
 *     cleanly also stays until every rule is newer than its end, since its loss bears on verdicts
 */
public record Retention(long reportSeconds, long reportBytes, long gapSeconds, long nodeSeconds) {
  public static final Retention EVERYTHING = new Retention(0, 0, 0, 0);

  private static final long SECONDS_MAX = 100L * 366 * 86_400;

  /**
   * A report or gap must stay long enough to be read, and a gap until no replay can state it again.
   */
  private static final long SECONDS_MIN = 3_600;

  private static final long BYTES_MIN = 1 << 20;

  public void requireSound() {
    for (long seconds : new long[] {reportSeconds, gapSeconds, nodeSeconds}) {
      if (seconds != 0 && (seconds < SECONDS_MIN || seconds > SECONDS_MAX)) {
        throw new RefusedException("an age must be from one hour to 100 years");
      }
    }
    if (reportBytes != 0 && reportBytes < BYTES_MIN) {
      throw new RefusedException("the reports' size must be at least 1 MB");
    }
  }
}
