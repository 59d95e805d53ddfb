package io.causeline.api.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.api.Refusal;
import io.causeline.api.ReportContext;
import io.causeline.report.Event;
import io.causeline.report.Report;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A URL with placeholders such as {@code {trace}}, which leads from a report to its traces or logs.
 */
public record LinkTemplate(String name, String url) {
  private static final int CHARACTERS_MOST = 4_000;
  private static final int LINKS_MOST = 8;

  /** Logs are sought for so long before and after the events that a verdict rests on. */
  private static final Duration MARGIN = Duration.ofSeconds(30);

  private static final List<String> PLACEHOLDERS =
      List.of(
          "trace", "span", "node", "service", "version", "actor", "key", "rule", "id", "from", "to",
          "fromMs", "toMs");

  /** A browser's address bar encodes the braces. */
  private static final Pattern PLACEHOLDER = Pattern.compile("(?:\\{|%7[Bb])(\\w+)(?:}|%7[Dd])");

  /** No value can choose the host. */
  private static final Pattern FORM =
      Pattern.compile("(?i)https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?([/?#]\\P{Cc}*)?");

  /**
   * Encoding keeps a value within its part of the URL. But it may lie in a query of some language,
   * whose quotes these could end, and a browser takes a step back for two dots.
   */
  private static final Pattern UNQUOTABLE = Pattern.compile("[\"'`\\\\\\p{Cc}]|^\\.\\.?$");

  /** Refuses what could give no link. */
  public static void check(String name, String url) {
    if (!name.matches("[\\w.-]{1,32}")) {
      throw Refusal.badInput("a link's name has up to 32 ASCII letters, digits, '-', '_' and '.'");
    } else if (url.length() > CHARACTERS_MOST) {
      throw Refusal.badInput("a link has at most " + CHARACTERS_MOST + " characters");
    } else if (!FORM.matcher(url).matches()) {
      throw Refusal.badInput(
          "a link is an http or https URL on one line, with no password or placeholder in its host");
    }
    for (String used : new LinkTemplate(name, url).placeholders()) {
      if (!PLACEHOLDERS.contains(used)) {
        throw Refusal.badInput(
            "{%s} is no placeholder; there are {%s}"
                .formatted(used, String.join("}, {", PLACEHOLDERS)));
      }
    }
  }

  private List<String> placeholders() {
    return PLACEHOLDER.matcher(url).results().map(it -> it.group(1)).toList();
  }

  /** One link for each trace if it names one; else for the trigger, the matches and the forks. */
  public List<ReportContext.Link> linksOf(Report report) {
    boolean byTrace = placeholders().contains("trace") || placeholders().contains("span");
    Map<String, String> parts = parts(report);
    List<String> order = List.copyOf(parts.keySet());
    List<Event> events =
        report.events().stream()
            .filter(event -> byTrace ? event.trace() != null : parts.containsKey(event.id()))
            .sorted(Comparator.comparing(event -> order.indexOf(event.id())))
            .toList();
    Map<String, ReportContext.Link> byUrl = new LinkedHashMap<>();
    for (Event event : events) {
      String of =
          byTrace && event.trace() != null
              ? event.trace().id()
              : parts.getOrDefault(event.id(), "");
      filled(valuesOf(report, event))
          .ifPresent(it -> byUrl.putIfAbsent(it, new ReportContext.Link(name, of, it)));
    }
    return byUrl.values().stream().limit(LINKS_MOST).toList();
  }

  /** By the id of its event, the trigger first. */
  private static Map<String, String> parts(Report report) {
    Map<String, String> parts = new LinkedHashMap<>(Map.of(report.trigger(), "trigger"));
    report.matches().forEach(match -> parts.putIfAbsent(match, "match"));
    for (Event event : report.events()) {
      if (event.standing() != null && event.standing().fork() != null) {
        parts.putIfAbsent(event.standing().fork(), "fork");
      }
    }
    return parts;
  }

  private static Map<String, @Nullable Object> valuesOf(Report report, Event event) {
    Set<String> parts = parts(report).keySet();
    List<Instant> times =
        Stream.concat(
                Stream.of(report.settledAt()),
                report.events().stream().filter(it -> parts.contains(it.id())).map(Event::time))
            .toList();
    Instant from = Collections.min(times).minus(MARGIN);
    Instant to = Collections.max(times).plus(MARGIN);
    Map<String, @Nullable Object> values = new HashMap<>();
    values.put("trace", event.trace() == null ? null : event.trace().id());
    values.put("span", event.trace() == null ? null : event.trace().span());
    values.put("node", event.node());
    values.put("service", event.service());
    values.put("version", event.version());
    values.put("actor", event.actor());
    values.put("key", report.bindings().values().stream().findFirst().orElse(null));
    values.put("rule", report.rule());
    values.put("id", report.id());
    Map.of("from", from, "to", to)
        .forEach(
            (end, time) -> {
              Instant byWall = time.plusMillis(report.wallClocksAheadMs());
              values.put(end, byWall.truncatedTo(ChronoUnit.SECONDS));
              values.put(end + "Ms", byWall.getEpochSecond() * 1_000);
            });
    return values;
  }

  /** Empty if a value is lacking, or cannot be given safely. */
  private Optional<String> filled(Map<String, @Nullable Object> values) {
    for (String used : placeholders()) {
      Object value = values.get(used);
      if (value == null || UNQUOTABLE.matcher(value.toString()).find()) {
        return Optional.empty();
      }
    }
    String filled = PLACEHOLDER.matcher(url).replaceAll(found -> encoded(found, values));
    return Optional.of(filled.replace(" ", "%20"));
  }

  private static String encoded(MatchResult found, Map<String, @Nullable Object> values) {
    return URLEncoder.encode(String.valueOf(values.get(found.group(1))), UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A");
  }
}
