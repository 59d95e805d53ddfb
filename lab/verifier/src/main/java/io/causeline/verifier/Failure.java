package io.causeline.verifier;

/** The ways in which monitors can break their promises. */
public enum Failure {
  /** A report of something that is no violation, or a second id for one violation. */
  FALSE_REPORT,
  /** A link or an event of a chain that is not in the log. */
  FALSE_LINK,
  SHORT_CHAIN,
  /** A violation with neither a report nor a gap. */
  MISSED,
  LATE,
  /** A report that was seen, and is now gone or altered other than by growth. */
  CHANGED
}
