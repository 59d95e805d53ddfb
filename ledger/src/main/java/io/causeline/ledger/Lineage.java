package io.causeline.ledger;

/**
 * One unbroken history of a cluster. A recovery that may have lost entries begins a new one, since
 * the nodes' ids, the rules' versions and all that was made under them may be unknown to it.
 *
 * @param generation that of the recovery; 0 if there has been none
 * @param lostThrough the end of the time that the recovery lost, in microseconds of cluster time
 */
public record Lineage(long generation, long lostThrough) {
  public static final Lineage FIRST = new Lineage(0, 0);
}
