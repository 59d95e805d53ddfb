package io.causeline.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Whom a rule's reports alert. A change of these leaves the rule's state as it is.
 *
 * @param shadow true if they alert nobody
 * @param promotedAt when it first alerted, if it began as a shadow rule, and otherwise 0
 * @param demotedAt when it last stopped alerting, or 0. Both are microseconds of cluster time
 * @param moves its latest changes of set, oldest first
 */
public record RuleTags(
    String set,
    Map<String, String> labels,
    boolean shadow,
    long promotedAt,
    long demotedAt,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Move> moves) {
  public static final RuleTags NONE = new RuleTags(NamedSet.DEFAULT, Map.of(), false);

  private static final int MOVES_KEPT = 50;

  /** At this time another set took on a rule that had last been in the set {@code from}. */
  public record Move(String from, long at) {}

  public RuleTags {
    moves = Objects.requireNonNullElse(moves, List.of());
  }

  public RuleTags(String set, Map<String, String> labels, boolean shadow) {
    this(set, labels, shadow, 0, 0, List.of());
  }

  /** These tags, as they replace the old ones. */
  public RuleTags after(RuleTags old, long now, boolean notesMoves) {
    List<Move> all = new ArrayList<>(old.moves);
    if (notesMoves && !set.equals(old.set)) {
      all.add(new Move(old.set, now));
    }
    boolean firstAlerts = !shadow && old.shadow && old.demotedAt == 0;
    return new RuleTags(
        set,
        labels,
        shadow,
        firstAlerts ? now : old.promotedAt,
        shadow && !old.shadow ? now : old.demotedAt,
        List.copyOf(all.subList(Math.max(0, all.size() - MOVES_KEPT), all.size())));
  }

  /** Whether these tags alert somebody whom the old ones did not. */
  public boolean alertsOthersThan(RuleTags old) {
    return !shadow && (old.shadow || !set.equals(old.set));
  }

  /** Whether the rule was that set's at any moment of a time. A removed rule stays its set's. */
  boolean wasIn(String wanted, long from, long to) {
    for (Move move : moves) {
      if (from < move.at && move.from.equals(wanted)) {
        return true;
      } else if (to < move.at) {
        return false;
      }
    }
    return set.equals(wanted);
  }

  /** A quiet time between two times of alerting is forgotten, which errs towards telling. */
  boolean alertedWithin(long from, long to) {
    return (promotedAt == 0 || to >= promotedAt) && (!shadow || from < demotedAt);
  }
}
