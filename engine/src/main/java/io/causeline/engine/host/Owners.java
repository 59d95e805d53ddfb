package io.causeline.engine.host;

import java.util.List;

/**
 * Which monitor does what at one moment, by name. Monitors may disagree about it for a while, which
 * costs time and never an answer.
 */
public interface Owners {
  /** The live monitor that should link a slice. */
  String ofSlice(long slice);

  /** The monitor that should judge a partition's keys. */
  String ofPartition(int partition);

  boolean isLive(String monitor);

  /** Whether its copies count, live or not: it belongs to the cluster, and is not given up. */
  default boolean keepsCopies(String monitor) {
    return true;
  }

  /** The monitors whose archives can be asked. */
  List<String> live();

  /** The monitors that hold a slice's pieces beside its owner. */
  List<String> backups(long slice);
}
