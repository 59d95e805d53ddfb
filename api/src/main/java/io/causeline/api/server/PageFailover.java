package io.causeline.api.server;

import io.causeline.api.Refusal;
import io.causeline.ledger.ClusterIds;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.View;
import io.javalin.http.Context;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Lets the web page move to another monitor when its own is lost. The page loads an image from each
 * of the others, and goes to the first that has it. So no report is ever open to another origin.
 */
final class PageFailover {
  static final String PROBE = "/ready.svg";

  private static final String IMAGE =
      "<svg xmlns='http://www.w3.org/2000/svg' width='1' height='1'/>";

  /** What a content security policy can name. */
  private static final Pattern PLAIN_ADDRESS = Pattern.compile("[A-Za-z0-9.-]+:\\d+");

  private final Ledger ledger;
  private final String scheme;

  PageFailover(Ledger ledger, boolean tls) {
    this.ledger = ledger;
    scheme = tls ? "https://" : "http://";
  }

  List<String> origins() {
    return ledger.view().members().stream()
        .map(Member::httpAddress)
        .filter(PLAIN_ADDRESS.asMatchPredicate())
        .map(scheme::concat)
        .toList();
  }

  /** The cluster is named, since behind a tunnel these addresses may be another cluster's. */
  List<String> probes() {
    return origins().stream()
        .map(origin -> origin + PROBE + "?cluster=" + ClusterIds.shownCluster(ledger.view()))
        .toList();
  }

  void answerProbe(Context http) {
    View view = ledger.view();
    if (!view.health().ready()
        || !ClusterIds.shownCluster(view).equals(http.queryParam("cluster"))) {
      throw Refusal.unavailable("this is no current monitor of that cluster");
    }
    http.header("Cross-Origin-Resource-Policy", "cross-origin").header("Cache-Control", "no-store");
    http.contentType("image/svg+xml").result(IMAGE);
  }
}
