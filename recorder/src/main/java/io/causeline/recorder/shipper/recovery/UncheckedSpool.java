package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.spool.Label;
import io.causeline.recorder.shipper.spool.Place;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A spool of 0.6.0: a hello and batches, as frames of the protocol. It has no checksums, so it is
 * read only up to the first page of zeros, which is what a power loss leaves of an unwritten one.
 */
public final class UncheckedSpool extends LeftSpool {
  private static final int PAGE_BYTES = 4096;

  /** Such a spool does not say where its ring is, so no finder has that place in sight. */
  private static final Place SOME_RING = new Place("", "", "unknown");

  UncheckedSpool(Path path, FileChannel channel) {
    super(path, channel);
  }

  public static Place placeOf(Identity node) {
    return new Place("", "", Long.toHexString(node.cluster()) + "-" + node.node() + ".spool");
  }

  @Override
  @Nullable Label label() throws IOException {
    if (!(read(fromStart()) instanceof AgentMessage.Hello it)) {
      return null;
    }
    var node = new Identity(it.name(), it.token(), it.cluster(), it.node(), it.keyPrint());
    return new Label(node, "", SOME_RING);
  }

  @Override
  public Reader batchesOf(Identity node, MeasuredClock measured) throws IOException {
    long doubtfulBytes = channel.size() - bytesBeforeZeros();
    if (doubtfulBytes > 0) {
      warnOfDamage();
    }
    DataInputStream in = fromStart();
    var unusedHello = read(in);
    return () ->
        read(in) instanceof AgentMessage.Batch batch && in.available() >= doubtfulBytes
            ? batch.bytes()
            : null;
  }

  private long bytesBeforeZeros() throws IOException {
    DataInputStream in = fromStart();
    for (long before = 0; ; ) {
      byte[] page = in.readNBytes(PAGE_BYTES);
      if (Arrays.equals(page, new byte[page.length])) {
        return before;
      }
      before += page.length;
    }
  }

  private static @Nullable AgentMessage read(DataInputStream in) throws IOException {
    try {
      return AgentMessages.read(in);
    } catch (EOFException | ProtocolException notWhole) {
      return null;
    }
  }
}
