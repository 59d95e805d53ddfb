package io.causeline.api;

import io.causeline.ledger.ReportSearch;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.StoredFindings.Written.Kind;
import io.causeline.report.Trace;
import io.javalin.http.Context;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** Reads and writes query parameters. */
public final class Query {
  private static final Instant LAST_TIME = Instant.parse("9999-12-31T23:59:59Z");

  private Query() {}

  public static ReportSearch search(Context http) {
    return new ReportSearch(
            filter(http, "rule"),
            filter(http, "key"),
            filter(http, "actor"),
            filter(http, "group"),
            time(http, "from"),
            time(http, "to"))
        .inTrace(traceId(filter(http, "trace")));
  }

  private static @Nullable String traceId(@Nullable String given) {
    return given == null
        ? null
        : Trace.idIn(given)
            .orElseThrow(
                () ->
                    Refusal.badInput(
                        "a trace is 32 hexadecimal digits, or a whole traceparent header"));
  }

  public static ReportSearch orderedSearch(Context http) {
    return switch (Objects.requireNonNullElse(text(http, "order"), "latest")) {
      case "latest" -> search(http);
      case "earliest" -> search(http).fromTheEarliest();
      default -> throw Refusal.badInput("order must be latest or earliest");
    };
  }

  /** The parameters that {@link #orderedSearch} reads back, each after an ampersand. */
  static String of(ReportSearch search) {
    return parameter("rule", search.rule())
        + parameter("key", search.key())
        + parameter("actor", search.actor())
        + parameter("group", search.group())
        + parameter("trace", search.trace())
        + parameter("from", search.from())
        + parameter("to", search.to())
        + parameter("order", search.earliestFirst() ? "earliest" : null);
  }

  static String parameter(String name, @Nullable Object value) {
    return value == null ? "" : "&" + name + "=" + encode(value.toString());
  }

  public static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }

  /** Null if it is absent or empty, as a cursor is before the first page. */
  static @Nullable public String text(Context http, String name) {
    String value = filter(http, name);
    return value == null || value.isEmpty() ? null : value;
  }

  /** An empty one is a value like any other. Without it the search would find more. */
  private static @Nullable String filter(Context http, String name) {
    return all(http).get(name);
  }

  public static Map<String, String> all(Context http) {
    Map<String, String> values = new LinkedHashMap<>();
    List<String> repeated = new ArrayList<>();
    String query = Objects.requireNonNullElse(http.queryString(), "");
    try {
      // Javalin would drop a parameter that it cannot decode, and the search would find more.
      UrlEncoded.decodeUtf8To(
          query,
          0,
          query.length(),
          (name, value) -> {
            if (values.put(name, value) != null) {
              repeated.add(name);
            }
          },
          false,
          false,
          false);
    } catch (IllegalArgumentException e) {
      throw Refusal.badInput("the query is not percent-encoded UTF-8; write % as %25");
    }
    if (!repeated.isEmpty()) {
      throw Refusal.badInput(repeated.get(0) + " is given more than once");
    }
    return values;
  }

  public static boolean flag(Context http, String name, boolean usual) {
    String value = Objects.requireNonNullElse(text(http, name), String.valueOf(usual));
    if (!value.equals("true") && !value.equals("false")) {
      throw Refusal.badInput(name + " must be true or false");
    }
    return value.equals("true");
  }

  public static int limit(Context http, int usual, int most) {
    return (int) number("limit", text(http, "limit"), usual, 1, most);
  }

  public static long number(
      String name, @Nullable String value, long usual, long least, long most) {
    if (value == null) {
      return usual;
    }
    long number = value.matches("\\d{1,18}") ? Long.parseLong(value) : -1;
    if (number < least || number > most) {
      throw Refusal.badInput(name + " must be a whole number from " + least + " to " + most);
    }
    return number;
  }

  public static @Nullable Instant time(Context http, String name) {
    String value = filter(http, name);
    if (value == null) {
      return null;
    }
    Instant time;
    try {
      time = Instant.parse(value);
    } catch (DateTimeParseException e) {
      throw Refusal.badInput(name + " must be an RFC 3339 time, such as 2027-01-04T10:00:00Z");
    }
    if (time.isBefore(Instant.EPOCH) || time.isAfter(LAST_TIME)) {
      throw Refusal.badInput(name + " must be in the years 1970 to 9999");
    }
    return time;
  }

  /** What a reader of the feed wants. */
  public static Set<Kind> kinds(Context http) {
    String words = text(http, "kinds");
    return words == null
        ? StoredFindings.Written.REPORTS_AND_GAPS
        : Stream.of(words.split(",", -1)).map(Query::kind).collect(Collectors.toSet());
  }

  private static Kind kind(String word) {
    return Stream.of(Kind.REPORT, Kind.GAP, Kind.SUSPECT)
        .filter(kind -> kind.word().equals(word))
        .findAny()
        .orElseThrow(() -> Refusal.badInput("kinds must list some of report, gap and suspect"));
  }
}
