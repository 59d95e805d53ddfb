package io.causeline.verifier;

/**
 * One thread's view of the run.
 *
 * @param tolerance by how many microseconds the log and the monitors may differ about an interval
 */
record Desk(Run run, Lives lives, long tolerance, Fields fields, Order order) {
  Desk(Run run, Lives lives, long tolerance) {
    this(run, lives, tolerance, new Fields(run), new Order(run));
  }

  Desk forAnotherThread() {
    return new Desk(run, lives, tolerance);
  }
}
