package io.causeline.ledger;

import java.util.function.LongSupplier;

/**
 * Sizes that tests change, so as to reach them.
 *
 * @param entriesKept log entries kept for followers that lag; one further behind gets a copy
 * @param freeBytesMin with less free space than this, the disk counts as full
 */
record Limits(int entriesKept, LongSupplier freeBytesMin) {
  static final Limits DEFAULT = new Limits(4096, () -> 64 << 20);
}
