package io.causeline.ledger;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Picks the reports that fit every part that is present.
 *
 * @param key the value of any of the report's bindings, as text
 * @param actor an actor in the chain, as "Kind/id"
 * @param group the id of an {@link Archive.Group}
 * @param from the earliest {@code settledAt}, inclusive
 * @param to the latest {@code settledAt}, inclusive
 * @param earliestFirst in place of latest first
 * @param trace the id of an OpenTelemetry trace that an event of the chain was in
 */
public record Search(
    @Nullable String rule,
    @Nullable String key,
    @Nullable String actor,
    @Nullable String group,
    @Nullable Instant from,
    @Nullable Instant to,
    boolean earliestFirst,
    @Nullable String trace) {
  public static final Search ALL = new Search(null, null, null, null, null, null);

  public Search(
      @Nullable String rule,
      @Nullable String key,
      @Nullable String actor,
      @Nullable String group,
      @Nullable Instant from,
      @Nullable Instant to) {
    this(rule, key, actor, group, from, to, false, null);
  }

  /** Whether it is likely to find so few reports that each can be looked at. */
  boolean isNarrow() {
    return key != null || actor != null || trace != null;
  }

  Search inGroup(String id) {
    return new Search(rule, key, actor, id, from, to, earliestFirst, trace);
  }

  public Search fromTheEarliest() {
    return new Search(rule, key, actor, group, from, to, true, trace);
  }

  public Search inTrace(@Nullable String id) {
    return new Search(rule, key, actor, group, from, to, earliestFirst, id);
  }
}
