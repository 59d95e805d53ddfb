package io.causeline.engine.plan;

import io.causeline.engine.host.Timing;
import io.causeline.rules.Clause;
import io.causeline.rules.Pattern;
import io.causeline.rules.Selector;
import io.causeline.rules.Term;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One use of a selector, under which matching events are filed by key. */
public final class Slot {
  public static final int BITS = 20;

  /** What its events are to the rule. */
  public enum Part {
    TRIGGER,
    EARLIER,
    TARGET,
    UNLESS,
    HISTORY_FROM,
    HISTORY_UNTIL
  }

  /** From 1, and only this plan's own. */
  public final int id;

  /** The same on every monitor. */
  public final String name;

  /** Of its name. */
  public final long code;

  public final Part part;
  public final Selector selector;
  public final List<Integer> key;
  public final int variables;

  /** The hash of the key, where that is empty. */
  public final long emptyKeyHash;

  /** How long after an event a trigger can still need it. */
  public final long lookBack;

  /** An actor can start, stop or fail before a history of its id begins, whatever that states. */
  public final boolean mayPrecedeHistory;

  /** Whether a killed node can have had one of its events, and not yet have recorded it. */
  public final boolean mayBeOwed;

  public final boolean namesReceives;

  /** Null for a history's slots, which rules share. */
  public @Nullable Check check;

  /** The start of history that ends with this slot's key, if the rule has one. */
  public @Nullable Slot historyFrom;

  /** For the start of a history, its end. */
  public @Nullable Slot historyUntil;

  /** The names of the rules that use it. */
  public final Set<String> rules = new LinkedHashSet<>();

  public int since = Integer.MAX_VALUE;
  public boolean retired;

  /** Whether this engine, or by the ledger's word another, has seen an event match. */
  public boolean hasMatched;

  /** The names that it needs and no JVM has had. While there is one, no absence is shown. */
  public List<String> unknownNames = List.of();

  /** Its events travel with their actor's id and their fields. */
  public boolean needsValues;

  /** Its events travel with their first receive, since others must be found to come after them. */
  public boolean needsFirstReceive;

  /** Its events travel with the last actors that led to them. */
  public boolean needsSenders;

  /** The steps that a window allows before one of its events, or {@link Clause#NONE}. */
  public int steps = Clause.NONE;

  /** Where a clause's events go. */
  record Filing(List<Integer> key, int variables, long emptyKeyHash) {}

  Slot(int id, String name, Part part, Selector selector, Filing filing, long lookBack) {
    this.id = id;
    this.name = name;
    code = Keys.code(name);
    this.part = part;
    this.selector = selector;
    this.key = filing.key();
    this.variables = filing.variables();
    this.emptyKeyHash = filing.emptyKeyHash();
    this.lookBack = lookBack;
    mayBeOwed = mayBeOwed(selector);
    namesReceives = namesReceives(selector);
    mayPrecedeHistory =
        selector.alternatives().stream().anyMatch(pattern -> pattern.type() == null);
  }

  /** Whether an actor's kind can decide if its event matches. */
  public boolean namesKind() {
    return selector.alternatives().stream().anyMatch(pattern -> pattern.actor().kind() != null);
  }

  public boolean namesPersists() {
    return selector.alternatives().stream().anyMatch(it -> it.kind() == EventKind.PERSIST);
  }

  public static boolean namesReceives(Selector selector) {
    return selector.alternatives().stream().anyMatch(it -> it.kind() == EventKind.RECEIVE);
  }

  public static boolean mayBeOwed(Selector selector) {
    return selector.alternatives().stream().anyMatch(it -> it.kind().mayBeOwed());
  }

  /**
   * Whether its receives travel with what their step told the actor whose id is the key. That actor
   * often carries the order on. A short window is searched cheaply without it.
   */
  public boolean needsFirstEffect() {
    return needsFirstReceive
        && !retired
        && check != null
        && check.reachMicros > Timing.RETRY
        && key.size() == 1
        && selector.alternatives().stream().anyMatch(this::isReceiveByAnother);
  }

  private boolean isReceiveByAnother(Pattern pattern) {
    return pattern.kind() == EventKind.RECEIVE
        && !new Term.Variable(key.get(0)).equals(pattern.actor().id());
  }

  /** Only a history's events are used by their time alone. */
  public boolean needsOrder() {
    return check != null;
  }
}
