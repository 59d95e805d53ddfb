package io.causeline.api;

import io.causeline.report.StoryQuery;
import io.javalin.http.Context;
import org.jspecify.annotations.Nullable;

/** Reads and writes the query parameters of a story. */
public final class StoryParameters {
  public static final String PATH = "/api/v1/trace";

  private StoryParameters() {}

  public static StoryQuery read(Context http) {
    try {
      return new StoryQuery(
          Query.text(http, "key"),
          Query.text(http, "field"),
          Query.text(http, "actor"),
          Query.text(http, "since"),
          Query.time(http, "from"),
          Query.time(http, "to"),
          Query.text(http, "why"),
          Query.text(http, "after"),
          Query.limit(http, StoryQuery.LIMIT_USUAL, StoryQuery.LIMIT_MOST),
          StoryQuery.Page.parse(Query.text(http, "page")));
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput(String.valueOf(e.getMessage()));
    }
  }

  static String pathOf(StoryQuery query, @Nullable String job) {
    return PATH
        + "?limit="
        + query.limit()
        + Query.parameter("key", query.key())
        + Query.parameter("field", query.field())
        + Query.parameter("actor", query.actor())
        + Query.parameter("since", query.since())
        + Query.parameter("from", query.from())
        + Query.parameter("to", query.to())
        + Query.parameter("why", query.why())
        + Query.parameter("after", query.after())
        + Query.parameter("page", query.page())
        + Query.parameter("job", job);
  }
}
