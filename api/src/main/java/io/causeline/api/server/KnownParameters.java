package io.causeline.api.server;

import io.causeline.api.Query;
import io.causeline.api.Refusal;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.util.List;

/** Refuses a parameter that its path does not take, since a dropped filter would find more. */
final class KnownParameters {
  static final String ROOT = "/api/v1/";

  /** Clients add this one to get past caches. */
  private static final String IGNORED = "_";

  private KnownParameters() {}

  static void require(Context http) {
    if (http.method().equals(HandlerType.HEAD)) {
      return;
    }
    List<String> known = of(http.endpoints().matchedHttpEndpoint().path.substring(ROOT.length()));
    for (String name : Query.all(http).keySet()) {
      if (!known.contains(name) && !name.equals(IGNORED)) {
        throw Refusal.badInput(
            "this path has no parameter \"%s\"; it takes %s"
                .formatted(name, known.isEmpty() ? "none" : String.join(", ", known)));
      }
    }
  }

  private static List<String> of(String path) {
    return switch (path) {
      case "reports", "suspects", "groups", "suspects/groups" ->
          List.of(
              "rule", "group", "key", "actor", "trace", "from", "to", "order", "limit", "page",
              "chains");
      case "changes", "changes/reports", "stream" ->
          List.of("after", "lineage", "kinds", "limit", "waitMs", "chains");
      case "gaps" -> List.of("after", "lineage", "limit", "key", "keys", "chains", "brief");
      case "gaps/{id}", "suspects/{id}" -> List.of("chains");
      case "reports/{id}" -> List.of("format", "outline", "full");
      case "suspects/{id}/chain" -> List.of("outline");
      case "alerted" -> List.of("rule", "assumed");
      case "trace" ->
          List.of(
              "key", "field", "actor", "since", "from", "to", "why", "after", "limit", "page",
              "job", "outline");
      case "phases" -> List.of("from");
      case "map" -> List.of("message", "since", "from", "to", "for", "job", "outline");
      case "rules/suggest" ->
          List.of("key", "limit", "since", "from", "to", "for", "job", "outline");
      case "rules/try" -> List.of("since", "from", "to", "for", "job", "outline");
      case "audit" -> List.of("set", "before", "limit");
      case "given-up" -> List.of("after");
      case "given-up/apply" -> List.of("restartOthers");
      case "sets" -> List.of("cleared");
      case "sets/{set}" -> List.of("version", "restartOthers");
      case "rules", "rules/clear", "sets/{set}/clear", "sets/{set}/revert" ->
          List.of("restartOthers");
      default -> List.of();
    };
  }
}
