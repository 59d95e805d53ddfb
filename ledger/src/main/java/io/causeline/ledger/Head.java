package io.causeline.ledger;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import io.causeline.report.OpenSince;
import io.causeline.report.RuleCounts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of the state that is small enough to be written with every entry. Collections other than
 * {@code sessions} are immutable, so that views can share them.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Head {
  long clusterId;
  Position applied = Position.NONE;
  long time;
  long sequence;
  long reports;
  long gaps;
  long openGaps;
  int lastNode;
  boolean fleetOff;
  Set<String> nodesOff = Set.of();
  List<Long> checkedThrough = List.of();
  OpenSince openSince = OpenSince.UNKNOWN;
  Map<String, RuleCounts> counts = Map.of();
  Map<String, Long> cursors = Map.of();
  Membership membership = Membership.NONE;

  /** The latest batch of each recent process, least recent first. */
  Map<Long, Receipt> sessions = new LinkedHashMap<>();

  /** What a batch's commands gave, by their place in it. Most give nothing. */
  record Receipt(long number, Map<Integer, Outcome> outcomes) {}

  record Outcome(long value, @Nullable String refusal) {}
}
