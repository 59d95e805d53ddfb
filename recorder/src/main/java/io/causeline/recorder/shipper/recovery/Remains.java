package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.spool.PlanDate;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What one finder holds of a dead node.
 *
 * @param segment reads the ring's file, except in a simulation
 * @param lacksFile whether the one of the two files that is not here may exist out of its sight
 */
public record Remains(
    Identity node,
    @Nullable LeftSpool spool,
    @Nullable LeftRing ring,
    SegmentReader segment,
    boolean lacksFile)
    implements Closeable {

  interface SegmentReader {
    @Nullable KilledSegment read() throws IOException;
  }

  /** The one that is likelier to outlast a container; null if it has none. */
  @Nullable
  public LeftFile lastingFile() {
    return spool != null ? spool : ring;
  }

  PlanDate plan() throws IOException {
    PlanDate ofRing = ring == null ? PlanDate.NONE : ring.plan();
    return spool == null ? ofRing : ofRing.orLater(spool.plan(node));
  }

  /** The spool goes first, since a ring can show by itself that no spool is needed. */
  public void delete() throws IOException {
    if (spool != null) {
      spool.delete();
    }
    if (ring != null) {
      ring.delete();
    }
  }

  /** Leaves the files for another finder. */
  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
    if (ring != null) {
      ring.close();
    }
  }
}
