package io.causeline.verifier;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.util.List;

/**
 * What the monitors say of a run.
 *
 * @param reports as they are served now
 * @param sightings what clients saw earlier, and when
 * @param recordsLost true if records are known to have been lost at times that no gap shows
 */
public record Claims(
    List<Report> reports, List<Gap> gaps, List<Sighting> sightings, boolean recordsLost) {}
