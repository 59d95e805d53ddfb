package io.causeline.ledger.membership;

import io.causeline.ledger.GivenUp;
import io.causeline.ledger.View;
import io.causeline.ledger.group.Membership;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Words what an operator should mend, while the ledger still works. */
public final class Warnings {
  private Warnings() {}

  public static @Nullable String of(List<String> voters, View.Storage storage) {
    GivenUp givenUp = storage.givenUp();
    String all =
        Stream.of(ofDisks(voters, storage), ofHolders(givenUp), ofChanges(givenUp))
            .filter(Objects::nonNull)
            .collect(Collectors.joining("; "));
    return all.isEmpty() ? null : all;
  }

  private static @Nullable String ofHolders(GivenUp givenUp) {
    return givenUp.holders().isEmpty()
        ? null
        : "what a recovery gave up has yet to be handed in by %s; keep its disk, and see its log if this lasts"
            .formatted(String.join(", ", new TreeSet<>(givenUp.holders())));
  }

  private static @Nullable String ofChanges(GivenUp givenUp) {
    int more = givenUp.changes() - givenUp.first().size();
    return givenUp.changes() == 0
        ? null
        : "a recovery gave up changes that are not in force (%s%s); apply or discard them with `causeline monitors given-up`"
            .formatted(
                String.join(", ", givenUp.first()), more > 0 ? " and " + more + " more" : "");
  }

  private static @Nullable String ofDisks(List<String> voters, View.Storage storage) {
    String low = String.join(", ", storage.lowMonitors());
    if (storage.fullSince() != 0) {
      return "new reports become a gap, since the disks of %s are nearly full; make room, as with `causeline reports delete`"
          .formatted(low);
    }
    if (!low.isEmpty()) {
      return "little disk is left on %s; make room before new reports become a gap".formatted(low);
    }
    int count = voters.size();
    if (count == 0 || count >= 5) {
      return null;
    }
    return count == Membership.VOTERS_FOR_THREE_DISKS
        ? "with 4 monitors, the crash of two stops acknowledgement; run five"
        : "with %d of five monitors, a report is synced on %s instead of three, and the crash of two can lose it"
            .formatted(count, count == 1 ? "one disk" : "two disks");
  }
}
