package io.causeline.verifier;

import java.util.List;

/**
 * One thread's view of the run. Only its order is its own.
 *
 * @param shown the fields that every message of a chain shows
 * @param tolerance by how many microseconds the log and the monitors may differ about an interval
 */
record Desk(
    Run run,
    Fields fields,
    Lives lives,
    Horizons horizons,
    Strands strands,
    Hashes hashes,
    List<String> shown,
    LostMachines lostMachines,
    long tolerance,
    Order order) {
  Desk(Run run, Fields fields, Lives lives, Horizons horizons, long tolerance) {
    this(
        run,
        fields,
        lives,
        horizons,
        new Strands(run),
        Hashes.NONE,
        List.of(),
        new LostMachines(run, fields, List.of()),
        tolerance,
        new Order(run, horizons));
  }

  Desk forAnotherThread() {
    return with(hashes, shown, lostMachines);
  }

  Desk with(Hashes others, List<String> otherShown) {
    return with(others, otherShown, new LostMachines(run, fields, otherShown));
  }

  private Desk with(Hashes others, List<String> otherShown, LostMachines lost) {
    return new Desk(
        run,
        fields,
        lives,
        horizons,
        strands,
        others,
        otherShown,
        lost,
        tolerance,
        new Order(run, horizons));
  }
}
