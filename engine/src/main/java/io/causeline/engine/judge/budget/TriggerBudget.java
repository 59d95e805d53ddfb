package io.causeline.engine.judge.budget;

/**
 * Ends one try at one trigger that takes too long or too much heap. The other allowances are looked
 * at only between triggers, and a single one can pair each element of a collection with each of
 * several others. Work is counted as {@link Effort} does. See journal/decisions/bounded-work.md.
 */
public final class TriggerBudget {
  /** It takes about two seconds. */
  public static final long WORK_MAX = 16_000_000;

  /** Any trigger may spend this on elements, however little time its monitor has. */
  private static final long ASSURED = 10_000;

  /** So many sets of values, or events of chains, may be on the heap at once. */
  private static final int HELD_MAX = 60_000;

  /** It may be thrown wherever {@link io.causeline.engine.order.NotYet} may, and is never a no. */
  public static final class Exceeded extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Whether a try in a later turn could get further. */
    public final boolean mayPass;

    private Exceeded(boolean mayPass) {
      super(null, null, false, false);
      this.mayPass = mayPass;
    }
  }

  private boolean isInForce;
  private long work;
  private long onElements;
  private long leftInTurn;
  private long chainEvents;

  /** {@code forElements} is what the monitor has left of its {@link ElementWork}. */
  public void begin(long forElements) {
    isInForce = true;
    work = 0;
    onElements = 0;
    leftInTurn = forElements;
    chainEvents = 0;
  }

  /** Returns what the trigger took, if it has read many elements, and otherwise 0. */
  public long end() {
    isInForce = false;
    return onElements > ASSURED ? work : 0;
  }

  public void spend(long amount) {
    work += amount;
  }

  public void spendOnElements(long amount) {
    work += amount;
    onElements += amount;
  }

  /** A search's pairs of records count as pairs of elements do. */
  public void spendOnPairs(long amount) {
    spendOnElements(amount);
    requireTime();
  }

  public void addChain(int events) {
    chainEvents += events;
  }

  public void requireTime() {
    if (isInForce && (work > WORK_MAX || (onElements > ASSURED && work > leftInTurn))) {
      throw new Exceeded(work <= WORK_MAX);
    }
  }

  /** The reports that were made stay noted, so a later try goes on with the others. */
  public void requireRoomForChain() {
    if (isInForce && chainEvents > HELD_MAX) {
      throw new Exceeded(true);
    }
  }

  public void requireRoomFor(int setsOfValues) {
    if (isInForce && setsOfValues > HELD_MAX) {
      throw new Exceeded(false);
    }
  }
}
