package io.causeline.engine.gap;

/**
 * An allowance for each second of the run, of which a few seconds' worth may be spent at once.
 * Threads that share one may overspend it a little.
 */
public final class Budget {
  private static final long SECOND = 1_000_000;

  private final long perSecond;
  private final long creditMicros;
  private long paidOffAt;

  public Budget(long perSecond, int secondsAtOnce) {
    this.perSecond = perSecond;
    this.creditMicros = secondsAtOnce * SECOND;
  }

  public boolean isSpent(long now) {
    return paidOffAt > now + creditMicros;
  }

  /** Counts one use, allowed or not, so that none is allowed while they come too fast. */
  public boolean isRare(long now) {
    boolean rare = !isSpent(now);
    overspend(1, now);
    return rare;
  }

  /** Spends even what is not there, up to a second's worth. */
  public void overspend(long amount, long now) {
    if (!isSpent(now + SECOND)) {
      spend(amount, now);
    }
  }

  public void spend(long amount, long now) {
    paidOffAt = Math.max(paidOffAt, now) + amount * SECOND / perSecond;
  }
}
