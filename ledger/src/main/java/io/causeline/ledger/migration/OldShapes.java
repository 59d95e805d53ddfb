package io.causeline.ledger.migration;

import io.causeline.ledger.layout.ChainShape;
import io.causeline.ledger.layout.Layout.StoredGroup;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Tells which new groups are the bug of a group that an earlier release made. A later agent records
 * the same run with other callbacks, finds causes that were unknown, and no longer takes what a
 * thread did before for one. The application's own events stay as they were.
 */
public final class OldShapes {
  private static final String HAND_OVER =
      " (sends|receives) (null|\\((callback|completions?|task|long task)\\))";
  private static final Pattern CARRIER = Pattern.compile(".*" + HAND_OVER);
  private static final Pattern FORK_AT_A_CARRIER = Pattern.compile(" since .*" + HAND_OVER + "$");

  private OldShapes() {}

  /**
   * The old group in the new one's words, if it may have held the new one's report; else as it is.
   */
  public static StoredGroup restated(StoredGroup old, StoredGroup young) {
    if (old.madeIn() >= young.madeIn()
        || !continues(old.shape(), Objects.requireNonNullElse(young.causes(), young.shape()))) {
      return old;
    }
    List<String> others = Objects.requireNonNullElse(young.matches(), List.of());
    List<String> matches =
        Objects.requireNonNullElse(old.matches(), List.<String>of()).stream()
            .map(match -> restated(match, others))
            .distinct()
            .toList();
    return old.shapedAs(young.shape(), matches);
  }

  /** A race that parted at a callback is now said to part at the event before that. */
  private static String restated(String match, List<String> others) {
    String start = FORK_AT_A_CARRIER.matcher(match).replaceFirst("");
    return start.equals(match) || others.contains(match)
        ? match
        : others.stream().filter(it -> it.startsWith(start)).findFirst().orElse(match);
  }

  /** Both end with the trigger, and are compared from there backwards. */
  private static boolean continues(List<String> old, List<String> causes) {
    for (int mine = old.size() - 1, theirs = causes.size() - 1; ; mine--, theirs--) {
      int myNext = ownEventAtOrBefore(mine, old);
      int theirNext = ownEventAtOrBefore(theirs, causes);
      if (old.isEmpty()) {
        return causes.isEmpty();
      } else if (myNext < 0 && myNext < mine) {
        // All that is known of the rest is that it went through a callback.
        return theirNext < theirs;
      } else if (myNext < 0) {
        // Only a send can be the first cause.
        boolean wasCut = old.size() == ChainShape.EVENTS_MAX || old.get(0).contains(" receives ");
        return wasCut || theirNext < 0;
      } else if (theirNext < 0 || !old.get(myNext).equals(causes.get(theirNext))) {
        return false;
      } else if (theirNext == 0 && causes.get(0).startsWith("a thread sends ")) {
        return true;
      }
      mine = myNext;
      theirs = theirNext;
    }
  }

  private static int ownEventAtOrBefore(int place, List<String> events) {
    int at = place;
    while (at >= 0 && CARRIER.matcher(events.get(at)).matches()) {
      at--;
    }
    return at;
  }
}
