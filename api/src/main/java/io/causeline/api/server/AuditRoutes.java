package io.causeline.api.server;

import io.causeline.api.Caller;
import io.causeline.api.Guard;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.api.Requests;
import io.causeline.api.SetFile;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Revocation;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The paths for the record of changes, and for revoking certificates. */
final class AuditRoutes {
  private static final int USUAL_PAGE = 100;

  private final Ledger ledger;

  AuditRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  void addTo(RoutesConfig routes, WriteRoutes writes) {
    routes.before(this::refuseIfRevoked);
    routes.get("/api/v1/audit", this::list);
    writes.change(routes, "certificates/revoke", Requests.Revoke.class, AuditRoutes::revoke);
  }

  private void list(Context http) {
    String set = Query.text(http, "set");
    long before =
        Query.number("before", Query.text(http, "before"), Long.MAX_VALUE, 1, Long.MAX_VALUE);
    http.json(
        ledger
            .archive()
            .audit(
                set == null ? null : SetFile.checkedName(set),
                before,
                Query.limit(http, USUAL_PAGE, Requests.PAGE_MOST)));
  }

  /** A connection can outlast its certificate, and so can one answer. */
  private void refuseIfRevoked(Context http) {
    Caller caller = Caller.of(http);
    Runnable check =
        () -> {
          caller.requireValid(ledger::isRevoked, ledger.unconfirmed().storage().lineage());
        };
    check.run();
    Guard.checkWhileItLasts(http, check);
  }

  private static CompletableFuture<?> revoke(Context http, Requests.Revoke request, Changes to) {
    requireRevocable(http, request.certificates());
    return to.revoke(request.certificates());
  }

  static void requireRevocable(Context http, List<Revocation> certificates) {
    for (Revocation certificate : certificates) {
      Caller.checked("a name", certificate.name());
      if (!certificate.serial().matches("0|[1-9a-f][0-9a-f]{0,63}")) {
        throw Refusal.badInput(
            "a serial number has lower-case hexadecimal digits, and no leading 0");
      } else if (certificate.serial().equals(Caller.of(http).serial())) {
        throw Refusal.badInput("a certificate cannot revoke itself; use another admin's");
      }
    }
  }
}
