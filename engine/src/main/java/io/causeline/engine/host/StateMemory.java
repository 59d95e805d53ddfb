package io.causeline.engine.host;

import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where open matches and look-back events are kept. A monitor uses memory first and then a mapped
 * file. Several threads may call it at once.
 */
@FunctionalInterface
public interface StateMemory {

  /**
   * Gives the engine a chunk of at most 8 MiB to keep for good, with any content. Null means that
   * the limit is reached: the engine then forgets its oldest state and flags what needed it.
   */
  @Nullable LongBuffer allocate(int longs);
}
