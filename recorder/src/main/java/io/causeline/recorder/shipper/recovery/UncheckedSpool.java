package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.spool.Label;
import io.causeline.recorder.shipper.spool.Place;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UTFDataFormatException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A spool of 0.6.0, which begins with its node's hello. That is enough to end the node. */
public final class UncheckedSpool extends LeftSpool {
  /** The frame's length and type, the magic number and the protocol's version. */
  private static final int BYTES_BEFORE_RELEASE = 11;

  /** Such a spool does not say where its ring is, so no finder has that place in sight. */
  private static final Place SOME_RING = new Place("", "", "unknown");

  UncheckedSpool(Path path, FileChannel channel) {
    super(path, channel);
  }

  @Override
  @Nullable Label label() throws IOException {
    DataInputStream in = fromStart();
    try {
      in.skipNBytes(BYTES_BEFORE_RELEASE);
      var unusedRelease = in.readUTF();
      String name = in.readUTF();
      long token = in.readLong();
      long cluster = in.readLong();
      int node = in.readInt();
      var unusedOldestBatch = in.readLong();
      var identity = new Identity(name, token, cluster, node, in.readLong());
      return node == 0 ? null : new Label(identity, "", SOME_RING);
    } catch (EOFException | UTFDataFormatException damaged) {
      return null;
    }
  }

  @Override
  boolean isOfAnotherProtocol() {
    return true;
  }
}
