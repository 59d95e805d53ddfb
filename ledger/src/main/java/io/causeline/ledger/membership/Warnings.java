package io.causeline.ledger.membership;

import io.causeline.ledger.View;
import io.causeline.ledger.group.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Words the most pressing thing that an operator should mend, while the ledger still works. */
public final class Warnings {
  private Warnings() {}

  public static @Nullable String of(List<String> voters, View.Storage storage) {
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
