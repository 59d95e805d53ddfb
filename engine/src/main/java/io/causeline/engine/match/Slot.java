package io.causeline.engine.match;

import io.causeline.rules.Selector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One use of a selector, under which matching events are filed by key. */
final class Slot {
  enum Part {
    TRIGGER,
    EARLIER,
    TARGET,
    UNLESS,
    HISTORY_FROM,
    HISTORY_UNTIL
  }

  final int id;

  /** The same on every monitor, unlike the id. */
  final String name;

  final Part part;
  final Selector selector;
  final List<Integer> key;
  final int variables;
  final boolean namesActorId;

  /** An actor can start, stop or fail before a history of its id begins, whatever that states. */
  final boolean mayPrecedeHistory;

  /** Slots with equal spaces keep their events in the same blocks. */
  final long space;

  /** What picks the partition where the key is empty. */
  final long emptyKeyHash;

  /** How long after an event a trigger can still need it. */
  final long lookBack;

  /** When events could not be read, and so may have matched. */
  final UnreadableEvents unreadable = new UnreadableEvents();

  /** Null for a history's slots, which rules share. */
  @Nullable Check check;

  /** What judging usually reads around its events, as a {@code Lookahead} takes it. */
  int wants;

  List<String> rules = List.of();
  int since;
  boolean retired;

  /** Whether this engine, or by the ledger's word another, has seen an event match. */
  boolean hasMatched;

  Slot(int id, String name, Part part, Selector selector, Filing filing, long lookBack) {
    this.id = id;
    this.name = name;
    this.part = part;
    this.selector = selector;
    this.namesActorId =
        selector.alternatives().stream().anyMatch(pattern -> pattern.actor().id() != null);
    this.mayPrecedeHistory =
        selector.alternatives().stream().anyMatch(pattern -> pattern.type() == null);
    this.key = filing.key();
    this.variables = filing.variables();
    this.space = filing.space();
    this.emptyKeyHash = filing.emptyKeyHash();
    this.lookBack = lookBack;
  }

  /** Where a clause's events go. */
  record Filing(List<Integer> key, int variables, long space, long emptyKeyHash) {}

  /** Only a history's events are used by their time alone. */
  boolean needsOrder() {
    return check != null;
  }
}
