package io.causeline.recorder.shipper.spool;

import io.causeline.recorder.base.Boot;
import io.causeline.recorder.ring.Identity;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * What a ring and a spool each begin with.
 *
 * @param boot the {@link Boot} in which the node ran
 * @param other where the node's other file is
 */
public record Label(Identity node, String boot, Place other) {
  public static Label read(ByteReader in) {
    return new Label(readNode(in), in.text(), Place.read(in));
  }

  static Identity readNode(ByteReader in) {
    return new Identity(in.text(), in.int64(), in.int64(), in.count(), in.int64());
  }

  ByteWriter write(ByteWriter out) {
    out.text(node.name()).int64(node.token()).int64(node.cluster());
    return other.write(out.varint(node.node()).int64(node.keyPrint()).text(boot));
  }
}
