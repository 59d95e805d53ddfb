package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * What the monitors say of a run.
 *
 * @param reports as they are served now
 * @param sightings what clients saw earlier, and when
 * @param recordsLost true if records are known to have been lost at times that no gap shows
 * @param installedAt by rule name; no earlier trigger is the rule's concern
 */
public record Claims(
    List<Report> reports,
    List<Gap> gaps,
    List<Sighting> sightings,
    boolean recordsLost,
    Map<String, Instant> installedAt) {

  /** For rules that were installed before the run. */
  public Claims(
      List<Report> reports, List<Gap> gaps, List<Sighting> sightings, boolean recordsLost) {
    this(reports, gaps, sightings, recordsLost, Map.of());
  }
}
