package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the monitors say of a run.
 *
 * @param reports as they are served now
 * @param sightings what clients saw earlier, and when
 * @param recordsLost true if records are known to have been lost at times that no gap shows
 * @param installedAt by rule name, or by {@link #nameOf} a clause that came later than its rule. No
 *     earlier trigger is their concern
 * @param checkedThrough by node name, the time up to which the monitors have dealt with that node.
 *     They never heard of a node that is missing. Null if they have dealt with the whole run
 */
public record Claims(
    List<Report> reports,
    List<Gap> gaps,
    List<Sighting> sightings,
    boolean recordsLost,
    Map<String, Instant> installedAt,
    @Nullable Map<String, Instant> checkedThrough) {

  public static String nameOf(String rule, int clause) {
    return rule + "#" + clause;
  }

  /** For monitors that have dealt with the whole run. */
  public Claims(
      List<Report> reports,
      List<Gap> gaps,
      List<Sighting> sightings,
      boolean recordsLost,
      Map<String, Instant> installedAt) {
    this(reports, gaps, sightings, recordsLost, installedAt, null);
  }

  /** For rules that were also installed before the run. */
  public Claims(
      List<Report> reports, List<Gap> gaps, List<Sighting> sightings, boolean recordsLost) {
    this(reports, gaps, sightings, recordsLost, Map.of());
  }
}
