package io.causeline.cli.lab;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Json;
import io.causeline.report.Report;
import io.causeline.simulator.Copy;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Sighting;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Picks out what the monitors say of one {@link Copy}, and puts it in the recorded run's terms. A
 * node or an id of another copy is left as it is, so a chain that mixes copies is false.
 */
final class CopyClaims {
  private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern NODE = Pattern.compile("sim-\\d+");

  private final Copy copy;
  private final int copies;

  /** The recorded nodes' names, by those that they were played under. */
  private final Map<String, String> names = new HashMap<>();

  private final Map<String, String> recordedIds = new ConcurrentHashMap<>();

  /** A watcher keeps every version of a gap, and each repeats the keys of the one before. */
  private final Map<Map<String, Object>, Optional<Map<String, Object>>> keys =
      new ConcurrentHashMap<>();

  /** Most reports that a watcher saw are served unchanged. */
  private final Map<Report, Report> reports = new ConcurrentHashMap<>();

  CopyClaims(Copy copy, int copies, List<String> recordedNames) {
    this.copy = copy;
    this.copies = copies;
    for (int node = 0; node < recordedNames.size(); node++) {
      names.put(copy.nodeName(node), recordedNames.get(node));
    }
  }

  Claims of(Claims all) {
    Map<String, Instant> checkedThrough = null;
    if (all.checkedThrough() != null) {
      checkedThrough = new HashMap<>();
      for (var node : all.checkedThrough().entrySet()) {
        if (names.containsKey(node.getKey())) {
          checkedThrough.put(names.get(node.getKey()), node.getValue());
        }
      }
    }
    return new Claims(
        reports(all.reports()),
        all.gaps().parallelStream().map(this::gap).filter(Objects::nonNull).toList(),
        all.sightings().parallelStream().map(this::sighting).filter(Objects::nonNull).toList(),
        all.recordsLost(),
        all.installedAt(),
        checkedThrough);
  }

  /** A report belongs to the copy of its trigger's node. */
  boolean owns(Report report) {
    return report.events().stream()
        .filter(event -> event.id().equals(report.trigger()))
        .map(Event::node)
        .anyMatch(names::containsKey);
  }

  private List<Report> reports(List<Report> ofAll) {
    return ofAll.parallelStream().filter(this::owns).map(this::report).toList();
  }

  private Report report(Report played) {
    return reports.computeIfAbsent(played, it -> translated(it, Report.class));
  }

  /** The watcher's clock showed the tape's time, which is ahead of the log's by the shift. */
  private @Nullable Sighting sighting(Sighting seen) {
    long at = seen.at() - copy.shiftMicros();
    if (seen.report() != null) {
      return owns(seen.report()) ? Sighting.of(at, report(seen.report())) : null;
    } else if (seen.gap() != null) {
      Gap gap = gap(seen.gap());
      return gap == null ? null : Sighting.of(at, gap);
    }
    Long ahead = seen.clusterAhead();
    return new Sighting(at, null, null, ahead == null ? null : ahead + copy.shiftMicros());
  }

  /** Null if it lists only nodes or keys of other copies. */
  private @Nullable Gap gap(Gap ofAll) {
    Gap gap = ofAll.withSuspects(List.of());
    if (gap.nodes() != null && gap.nodes().stream().noneMatch(names::containsKey)) {
      return null;
    }
    // Late checking counts what it left in all copies together, and each gets its share of that.
    double share = 1.0 / copies;
    List<Map<String, Object>> own = null;
    if (gap.keys() != null) {
      own =
          gap.keys().stream().flatMap(it -> keys.computeIfAbsent(it, this::key).stream()).toList();
      if (own.isEmpty()) {
        return null;
      }
      share = (double) own.size() / gap.keys().size();
    } else if (gap.nodes() != null) {
      share = (double) gap.nodes().stream().filter(names::containsKey).count() / gap.nodes().size();
    }
    Map<Integer, Long> left = new HashMap<>();
    for (var range : gap.checkedLate().entrySet()) {
      left.put(copy.recordedPartition(range.getKey()), (long) Math.ceil(share * range.getValue()));
    }
    ObjectNode json = Json.MAPPER.valueToTree(gap.withKeys(null).withCheckedLate(left));
    if (json.get("keyRanges") instanceof ArrayNode ranges) {
      ArrayNode turned = json.putArray("keyRanges");
      for (JsonNode range : ranges) {
        turned.add(copy.recordedPartition(range.asInt()));
      }
    }
    return translated(json, Gap.class).withKeys(own).withSuspects(reports(ofAll.suspects()));
  }

  /** Empty if it has an id of another copy. */
  private Optional<Map<String, Object>> key(Map<String, Object> played) {
    Map<String, Object> key = new LinkedHashMap<>(played);
    for (var variable : key.entrySet()) {
      if (variable.getValue() instanceof String text && UUID.matcher(text).matches()) {
        String recorded = copy.recordedId(text);
        if (recorded == null) {
          return Optional.empty();
        }
        variable.setValue(recorded);
      }
    }
    return Optional.of(key);
  }

  private <T> T translated(Object claim, Class<T> type) {
    try {
      String json = Json.MAPPER.writeValueAsString(claim);
      json = UUID.matcher(json).replaceAll(this::recordedId);
      json =
          NODE.matcher(json)
              .replaceAll(node -> names.getOrDefault(node.group(), "other " + node.group()));
      return Json.MAPPER.readValue(json, type);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String recordedId(MatchResult uuid) {
    return recordedIds.computeIfAbsent(
        uuid.group(), id -> Objects.requireNonNullElse(copy.recordedId(id), id));
  }
}
