package io.causeline.ledger;

/**
 * What a monitor knows at one moment. It stands in for the {@link Basis} of a request that names
 * none, if that request arrived after this moment.
 *
 * @param change the number of the latest change; -1 with no data
 * @param outage as {@link Ledger#outage} gives it; 0 if there is none
 */
public record Known(long change, long outage) {
  public static final Known NOTHING = new Known(-1, 0);
}
