package io.causeline.ledger;

/**
 * What an operator's request knew of the cluster. The ledger numbers the operators' changes, and
 * refuses a request that a later one has overtaken, however long it was under way.
 *
 * @param id random, and the same in each attempt at one request, which takes effect only once
 * @param began the latest change before the first attempt. A later one of the same thing refuses it
 * @param seen the latest change before this attempt. A later one of anything refuses it, once that
 *     may have been acknowledged
 */
public record Basis(long id, long began, long seen) {
  /** The refusal of an attempt whose {@code seen} is too old. */
  public static final String OUTDATED =
      "another change was made while this one was under way, so this one was not; ask again";
}
