package io.causeline.simulator;

/**
 * What a kill kills.
 *
 * @param container if so, its files outlive it, and its successor ships them and joins. A machine
 *     takes its last records with it
 * @param witnessSeconds how long until its end is told; infinite for a machine with no witness
 */
public record Deaths(boolean container, double witnessSeconds) {
  public static final Deaths UNWITNESSED = new Deaths(false, Double.POSITIVE_INFINITY);

  /** About the time that a new JVM and its agent's process take to start. */
  public static final double RESTART_SECONDS = 2;

  public Deaths {
    if (!(witnessSeconds >= 0)) {
      throw new IllegalArgumentException("a witness cannot speak before the death");
    }
  }
}
