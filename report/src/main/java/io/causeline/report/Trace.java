package io.causeline.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The OpenTelemetry span that was current where an event happened.
 *
 * @param id the trace's, as 32 hexadecimal digits
 * @param sampled false if the tracer did not keep the trace
 */
public record Trace(String id, String span, boolean sampled) {
  /** For each trace among some events, its first span. */
  public static List<Trace> of(List<Event> events) {
    Map<String, Trace> byId = new LinkedHashMap<>();
    for (Event event : events) {
      if (event.trace() != null) {
        byId.putIfAbsent(event.trace().id, event.trace());
      }
    }
    return List.copyOf(byId.values());
  }

  /** The id in a text that is one, or is a whole {@code traceparent} header. */
  public static Optional<String> idIn(String text) {
    Matcher id =
        Pattern.compile("(?:\\p{XDigit}{2}-)?(\\p{XDigit}{32})(?:-\\p{XDigit}{16}-\\p{XDigit}{2})?")
            .matcher(text);
    return id.matches() ? Optional.of(id.group(1).toLowerCase(Locale.ROOT)) : Optional.empty();
  }
}
