package io.causeline.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * On which versions of which services the reports of a whole group are, and on which they are not.
 *
 * @param text the same in words, one line for each service
 * @param deploys those with reports, in the order of their first, and then the others
 */
public record Versions(List<String> text, List<On> deploys) {
  /** What is known of a group on one version. */
  public enum State {
    /** Some report's chain has an event there. */
    @JsonProperty("seen")
    SEEN,
    /** None has, and triggers of its clause have been checked there and have held. */
    @JsonProperty("absent")
    ABSENT,
    /** None has, but the same clause has reports there in other groups. */
    @JsonProperty("other-groups")
    OTHER_GROUPS,
    /** None has, which may only mean that nothing was checked there. */
    @JsonProperty("unknown")
    UNKNOWN
  }

  /**
   * One version.
   *
   * @param reports those whose chain has an event there
   * @param triggers those whose trigger is there
   * @param forks those that have a fork there
   * @param first it outlasts that report's deletion, as {@code last} does
   */
  public record On(
      @Nullable String service,
      String version,
      State state,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long reports,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long triggers,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long forks,
      @Nullable Instant first,
      @Nullable Instant last) {}
}
