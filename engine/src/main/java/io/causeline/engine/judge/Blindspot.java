package io.causeline.engine.judge;

/**
 * The reasons for which an event can go unseen, in the order in which a gap blames them. Each must
 * answer for every side of a trigger. See journal/decisions/blindspots.md.
 */
public enum Blindspot {
  /** Records of a related node that are lost, unreadable or forgotten, or a class that none has. */
  MISSING_RECORDS(new MissingRecords()),

  /** A JVM that a recovery has shown to share a journal, or a removed member that still can. */
  JOURNAL_WRITER(new JournalWriter()),

  /** A JVM with no agent, beyond a crossing that the rule declares {@code unmonitored}. */
  DECLARED_CROSSING(new DeclaredCrossing()),

  /** A lost node that only a crossing joins to the trigger's. */
  LOST_BEYOND_CROSSING(new LostBeyondCrossing()),

  /** A {@code persists} that a query has read before its write was confirmed. */
  UNCONFIRMED_WRITE(new UnconfirmedWrite());

  @SuppressWarnings("ImmutableEnumChecker") // They have no state.
  final Hider hider;

  Blindspot(Hider hider) {
    this.hider = hider;
  }
}
