package io.causeline.engine.host;

import java.util.ArrayList;
import java.util.Collections;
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

  /** Whether that is the monitor which asks. It matters only while it {@link #awaitsCopies}. */
  default boolean isSelf(String monitor) {
    return false;
  }

  /** Whether a monitor that is not {@link #live} is expected back with its copies. */
  default boolean awaitsCopies() {
    return false;
  }

  /** The monitors that take pieces, in the order in which they should hold a slice's. */
  default List<String> holders(long slice) {
    List<String> order = new ArrayList<>(live());
    Collections.rotate(order, -order.indexOf(ofSlice(slice)));
    return order;
  }

  /** The monitors whose archives can be asked. */
  List<String> live();

  /** The monitors that hold a slice's pieces beside its owner. */
  List<String> backups(long slice);
}
