package io.causeline.verifier;

/**
 * One thread's view of the run. Only its order is its own.
 *
 * @param tolerance by how many microseconds the log and the monitors may differ about an interval
 */
record Desk(
    Run run,
    Fields fields,
    Lives lives,
    Horizons horizons,
    Strands strands,
    Hashes hashes,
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
        tolerance,
        new Order(run, horizons));
  }

  Desk forAnotherThread() {
    return with(hashes);
  }

  Desk with(Hashes others) {
    return new Desk(
        run, fields, lives, horizons, strands, others, tolerance, new Order(run, horizons));
  }
}
