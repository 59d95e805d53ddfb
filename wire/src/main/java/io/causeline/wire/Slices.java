package io.causeline.wire;

/** Cluster time is cut into slices of equal length. One monitor reads all batches of a slice. */
public final class Slices {
  public static final long MICROS = 100_000;

  /** The ledger's time moves once in so many slices, so agents send as many at a time. */
  public static final int IN_A_ROUND = 2;

  /** The same while the cluster is calm. */
  public static final int IN_A_LONG_ROUND = 4;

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

  /** Whether a slice ends with this microsecond, and its round of so many slices goes on. */
  public static boolean endsWithinRound(long micros, int slices) {
    return (micros + 1) % MICROS == 0 && (micros + 1) % (slices * MICROS) != 0;
  }

  /** The last slice that ends at or before a time. */
  public static long endedBy(long micros) {
    return of(micros + 1) - 1;
  }
}
