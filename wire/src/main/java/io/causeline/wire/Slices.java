package io.causeline.wire;

/** Cluster time is cut into slices of equal length. One monitor reads all batches of a slice. */
public final class Slices {
  public static final long MICROS = 100_000;

  private Slices() {}

  /** The slice that holds a time. */
  public static long of(long micros) {
    return Math.floorDiv(micros, MICROS);
  }

  public static long firstMicro(long slice) {
    return slice * MICROS;
  }

  public static long lastMicro(long slice) {
    return (slice + 1) * MICROS - 1;
  }

  /** The last slice that ends at or before a time. */
  public static long endedBy(long micros) {
    return of(micros + 1) - 1;
  }
}
