package io.causeline.api.server;

import io.causeline.api.Caller;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.ledger.Changes;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.StoredFindings;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The paths that mute and resolve groups of reports. */
final class GroupRoutes {
  private static final long MUTE_SECONDS_MOST = Duration.ofDays(3660).toSeconds();
  private static final int ID_DIGITS = 32;

  private final Ledger ledger;

  GroupRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  void addTo(RoutesConfig routes, WriteRoutes writes) {
    writes.change(
        routes,
        "groups/{id}/mute",
        Requests.Mute.class,
        (http, it, to) -> mark(http, GroupMark.State.MUTED, it.seconds(), it.note(), to));
    writes.change(
        routes,
        "groups/{id}/resolve",
        Requests.Resolve.class,
        (http, it, to) -> mark(http, GroupMark.State.RESOLVED, 0, it.note(), to));
    writes.change(
        routes,
        "groups/{id}/reopen",
        Requests.Nothing.class,
        (http, unused, to) -> mark(http, null, 0, "", to));
  }

  private CompletableFuture<Requests.Id> mark(
      Context http, GroupMark.@Nullable State state, long seconds, String note, Changes to) {
    if (seconds < 0 || seconds > MUTE_SECONDS_MOST) {
      throw Refusal.badInput("a mute lasts from a second to ten years, or has no end");
    }
    Caller.checked("a note", note);
    String id = wholeId(Requests.checkedGroupId(http.pathParam("id")));
    return to.markGroup(id, state, seconds, note).thenApply(done -> new Requests.Id(id));
  }

  /** The ledger also knows the whole ids of marked groups whose reports are deleted. */
  private String wholeId(String start) {
    if (start.length() == ID_DIGITS) {
      return start;
    }
    List<String> ids =
        ledger.archive().groups().stream()
            .map(StoredFindings.Group::id)
            .filter(id -> id.startsWith(start))
            .toList();
    if (ids.isEmpty()) {
      throw Refusal.badInput("no group of reports has an id that begins with " + start);
    } else if (ids.size() > 1) {
      throw Refusal.badInput("several groups' ids begin so: " + String.join(", ", ids));
    }
    return ids.get(0);
  }
}
