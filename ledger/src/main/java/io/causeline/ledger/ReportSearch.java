package io.causeline.ledger;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Picks the reports that fit every part that is present.
 *
 * @param key the value of any of the report's bindings, as text
 * @param actor an actor in the chain, as "Kind/id"
 * @param group the id of an {@link StoredFindings.Group}
 * @param from the earliest {@code settledAt}, inclusive
 * @param to the latest {@code settledAt}, inclusive
 * @param earliestFirst in place of latest first
 * @param trace the id of an OpenTelemetry trace that an event of the chain was in
 */
public record ReportSearch(
    @Nullable String rule,
    @Nullable String key,
    @Nullable String actor,
    @Nullable String group,
    @Nullable Instant from,
    @Nullable Instant to,
    boolean earliestFirst,
    @Nullable String trace) {
  public static final ReportSearch ALL = new ReportSearch(null, null, null, null, null, null);

  public ReportSearch(
      @Nullable String rule,
      @Nullable String key,
      @Nullable String actor,
      @Nullable String group,
      @Nullable Instant from,
      @Nullable Instant to) {
    this(rule, key, actor, group, from, to, false, null);
  }

  /** Whether it is likely to find so few reports that each can be looked at. */
  @JsonIgnore
  public boolean isNarrow() {
    return key != null || actor != null || trace != null;
  }

  public ReportSearch inGroup(String id) {
    return new ReportSearch(rule, key, actor, id, from, to, earliestFirst, trace);
  }

  public ReportSearch fromTheEarliest() {
    return new ReportSearch(rule, key, actor, group, from, to, true, trace);
  }

  public ReportSearch inTrace(@Nullable String id) {
    return new ReportSearch(rule, key, actor, group, from, to, earliestFirst, id);
  }
}
