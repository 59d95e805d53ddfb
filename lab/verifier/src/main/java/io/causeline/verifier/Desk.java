package io.causeline.verifier;

/**
 * One thread's view of the run. Only its order is its own.
 *
 * @param tolerance by how many microseconds the log and the monitors may differ about an interval
 */
record Desk(Run run, Fields fields, Lives lives, Horizons horizons, long tolerance, Order order) {
  Desk(Run run, Fields fields, Lives lives, Horizons horizons, long tolerance) {
    this(run, fields, lives, horizons, tolerance, new Order(run, horizons));
  }

  Desk forAnotherThread() {
    return new Desk(run, fields, lives, horizons, tolerance);
  }
}
