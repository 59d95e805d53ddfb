package io.causeline.monitor.check;

import org.jspecify.annotations.Nullable;

/** This monitor's saved snapshots, one for each partition, for when no peer holds it. */
public interface Checkpoints {

  /**
   * For each partition, the cluster time of its checkpoint, or 0. The caller may keep the array.
   */
  long[] times();

  /** Null if it is missing, damaged, or another cluster's. */
  byte @Nullable [] load(long cluster, int partition);

  /** Whether the disk has time for a checkpoint that could be done without. */
  boolean idle();

  /** Saves in the background. If the disk is slow or full, the older checkpoint stays. */
  void save(long cluster, int partition, long time, byte[] snapshot);
}
