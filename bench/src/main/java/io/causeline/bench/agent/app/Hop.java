package io.causeline.bench.agent.app;

/** One message of a flow. The benchmark's rule names a quarter of them. */
public sealed interface Hop {
  int PER_FLOW = 6;

  long shipment();

  /** When the flow was due to start, by {@link System#nanoTime}. */
  long dueAt();

  /** How many hops come after this one. */
  int left();

  record Progress(long shipment, long dueAt, int left) implements Hop {}

  record CaptureAck(long shipment, long dueAt, int left) implements Hop {}

  record DockRelease(long shipment, long dueAt, int left) implements Hop {}

  static Hop of(long shipment, long dueAt, int left) {
    if (left % PER_FLOW == 4) {
      return new CaptureAck(shipment, dueAt, left);
    }
    return left % PER_FLOW == 1 && shipment % 2 == 0
        ? new DockRelease(shipment, dueAt, left)
        : new Progress(shipment, dueAt, left);
  }
}
