package io.causeline.engine.host;

/**
 * What a slice passes through, in order. Monitors note when each ends, for {@code bench/phases}.
 */
public enum Phase {
  /** A node's piece has reached its intake. */
  ARRIVED,
  /** One of its holders has it. */
  HELD,
  /** The ledger's time has passed the slice, which may then be sealed. */
  LEDGER_PASSED,
  /** It is sealed, and a linker has been found. */
  SEALED,
  LINKED,
  /** It has its witnesses from earlier slices, and one key owner has been sent its cells. */
  CELLS_SENT,
  /** All the partitions of one monitor have taken it. */
  TAKEN,
  /** A partition's questions are answered, and it vouches for that time. */
  JUDGED,
  /** A monitor has read that in the ledger. */
  COVERED,
  /** A violation that was settled then has its report. */
  REPORT_MADE,
  /** The ledger has acknowledged the report. */
  REPORT_STORED
}
