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
 * @param quietTimes its latest times as a shadow rule between two times of alerting
 */
public record RuleTags(
    String set,
    Map<String, String> labels,
    boolean shadow,
    long promotedAt,
    long demotedAt,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Move> moves,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<QuietTime> quietTimes) {
  public static final RuleTags NONE = new RuleTags(NamedSet.DEFAULT, Map.of(), false);

  private static final int CHANGES_KEPT = 50;

  /** At this time another set took on a rule that had last been in the set {@code from}. */
  public record Move(String from, long at) {}

  public record QuietTime(long from, long to) {}

  public RuleTags {
    quietTimes = Objects.requireNonNullElse(quietTimes, List.of());
    moves = Objects.requireNonNullElse(moves, List.of());
  }

  public RuleTags(String set, Map<String, String> labels, boolean shadow) {
    this(set, labels, shadow, 0, 0, List.of(), List.of());
  }

  /** These tags, as they replace the old ones. Entries of early formats keep less. */
  public RuleTags after(RuleTags old, long now, boolean keepsMoves, boolean keepsQuietTimes) {
    List<Move> all = new ArrayList<>(old.moves);
    if (keepsMoves && !set.equals(old.set)) {
      all.add(new Move(old.set, now));
    }
    boolean firstAlerts = !shadow && old.shadow && old.demotedAt == 0;
    List<QuietTime> quiet = new ArrayList<>(old.quietTimes);
    if (keepsQuietTimes && !shadow && old.shadow && !firstAlerts) {
      quiet.add(new QuietTime(old.demotedAt, now));
    }
    return new RuleTags(
        set,
        labels,
        shadow,
        firstAlerts ? now : old.promotedAt,
        shadow && !old.shadow ? now : old.demotedAt,
        latest(all),
        latest(quiet));
  }

  private static <T> List<T> latest(List<T> all) {
    return List.copyOf(all.subList(Math.max(0, all.size() - CHANGES_KEPT), all.size()));
  }

  /** Whether these tags alert somebody whom the old ones did not. */
  public boolean alertsOthersThan(RuleTags old) {
    return !shadow && (old.shadow || !set.equals(old.set));
  }

  /** The set that had the rule at a time. A removed rule stays its set's. */
  String setAt(long time) {
    return moves.stream().filter(move -> time < move.at).findFirst().map(Move::from).orElse(set);
  }

  /** Whether there was a moment of a time at which the rule alerted and was that set's. */
  boolean alertedIn(String wanted, long from, long to) {
    long first = from;
    for (Move move : moves) {
      if (move.from.equals(wanted) && alertedWithin(first, Math.min(to, move.at - 1))) {
        return true;
      }
      first = Math.max(from, move.at);
    }
    return set.equals(wanted) && alertedWithin(first, to);
  }

  boolean alertedWithin(long from, long to) {
    return from <= to
        && (promotedAt == 0 || to >= promotedAt)
        && (!shadow || from < demotedAt)
        && quietTimes.stream().noneMatch(quiet -> quiet.from <= from && to < quiet.to);
  }
}
