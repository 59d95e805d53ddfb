package io.causeline.api.server;

import io.causeline.api.PageAddress;
import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.causeline.api.ReportContext;
import io.causeline.api.Requests;
import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.report.Report;
import io.causeline.report.Triage;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The paths that lead from an alert to its report, and from a report to what is around it. */
final class LinkRoutes {
  /** The report that alerted is sought among so many of each group's latest. */
  private static final int SOUGHT_IN_GROUP = 20;

  private final Ledger ledger;
  private final PageAddress page;

  LinkRoutes(Ledger ledger, PageAddress page) {
    this.ledger = ledger;
    this.page = page;
  }

  void addTo(RoutesConfig routes, Turns turns, WriteRoutes writes) {
    routes.get("/api/v1/links", turns.inTurn(http -> http.json(ledger.archive().links())));
    routes.get("/api/v1/reports/{id}/context", turns.inTurn(this::ofReport));
    routes.get("/api/v1/suspects/{id}/context", turns.inTurn(this::ofSuspect));
    routes.get("/api/v1/alerted", turns.inTurn(this::alerted));
    writes.change(routes, "links", Requests.SetLink.class, LinkRoutes::set);
    writes.change(
        routes, "links/remove", Requests.Named.class, (it, to) -> to.setLink(it.name(), ""));
  }

  private static CompletableFuture<Void> set(Requests.SetLink link, Changes to) {
    String url = link.url().strip();
    if (link.name().equals(Changes.PAGE)) {
      return to.setLink(Changes.PAGE, PageAddress.checked(url));
    }
    LinkTemplate.check(link.name(), url);
    return to.setLink(link.name(), url);
  }

  private void ofReport(Context http) {
    String id = http.pathParam("id");
    StoredFindings stored = ledger.archive().proven();
    Report report =
        stored.report(id).orElseThrow(() -> Refusal.notFound("no report has the id " + id));
    String address = PageAddress.of(page.root(), id, /* suspected= */ false);
    http.json(new ReportContext(stored.groupOf(id).orElse(null), address, links(report, stored)));
  }

  private void ofSuspect(Context http) {
    String id = http.pathParam("id");
    StoredFindings stored = ledger.archive().proven();
    Report suspect =
        stored.suspect(id).orElseThrow(() -> Refusal.notFound("no suspect has the id " + id));
    String address = PageAddress.of(page.root(), id, /* suspected= */ true);
    http.json(new ReportContext(null, address, links(suspect, stored)));
  }

  private static List<ReportContext.Link> links(Report report, StoredFindings stored) {
    return stored.links().entrySet().stream()
        .filter(it -> !it.getKey().equals(Changes.PAGE))
        .flatMap(it -> new LinkTemplate(it.getKey(), it.getValue()).linksOf(report).stream())
        .toList();
  }

  /** An alert knows only its rule. Going by groups, a muted flood does not hide its report. */
  private void alerted(Context http) {
    String rule = Query.text(http, "rule");
    boolean pages = !Query.flag(http, "assumed", false);
    StoredFindings stored = ledger.archive().proven();
    List<StoredFindings.Group> groups =
        stored.groupsOf(new ReportSearch(rule, null, null, null, null, null)).stream()
            .sorted(Comparator.comparing(StoredFindings.Group::last).reversed())
            .toList();
    Report best = null;
    for (StoredFindings.Group group : groups) {
      if (best != null && best.settledAt().isAfter(group.last())) {
        break;
      }
      Report found = latestAlerting(group, pages, stored).orElse(null);
      if (found != null && (best == null || found.settledAt().isAfter(best.settledAt()))) {
        best = found;
      }
    }
    if (best == null) {
      throw Refusal.notFound("none of the latest reports has alerted");
    }
    http.json(new Requests.Id(best.id()));
  }

  private static Optional<Report> latestAlerting(
      StoredFindings.Group group, boolean pages, StoredFindings stored) {
    ReportSearch own = ReportSearch.ALL.inGroup(group.id());
    return stored.search(own, null, SOUGHT_IN_GROUP).reports().stream()
        .filter(it -> !Triage.isQuiet(it.triage()) && it.pages() == pages)
        .findFirst();
  }
}
