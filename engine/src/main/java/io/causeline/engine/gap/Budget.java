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

  /** A partition that is taking old slices again must not pay for what the others spent later. */
  private long latest;

  public Budget(long perSecond, int secondsAtOnce) {
    this.perSecond = perSecond;
    this.creditMicros = secondsAtOnce * SECOND;
  }

  public boolean isSpent(long now) {
    latest = Math.max(latest, now);
    return latest < spentUntil();
  }

  public long spentUntil() {
    return paidOffAt - creditMicros;
  }

  /** Counts one use, allowed or not, so that none is allowed while they come too fast. */
  public boolean isRare(long now) {
    boolean rare = !isSpent(now);
    overspend(1, now);
    return rare;
  }

  /** Spends even what is not there, up to a second's worth. */
  public void overspend(long amount, long now) {
    if (paidOffAt <= Math.max(latest, now) + SECOND + creditMicros) {
      spend(amount, now);
    }
  }

  public void spend(long amount, long now) {
    latest = Math.max(latest, now);
    paidOffAt = Math.max(paidOffAt, latest) + amount * SECOND / perSecond;
  }
}
