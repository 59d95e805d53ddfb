package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A fingerprint of each state of a journal that was reached in some slices, and perhaps of others.
 */
public record Fingerprints(Span slices, IntList fingerprints) {
  public void write(ByteWriter out) {
    slices.write(out);
    out.varint(fingerprints.size());
    fingerprints.forEach((int fingerprint) -> out.signed(fingerprint));
  }

  public static Fingerprints read(ByteReader in) {
    Span slices = Span.read(in);
    IntList fingerprints = new IntArrayList();
    for (int left = in.count(); left > 0; left--) {
      fingerprints.add((int) in.signed());
    }
    return new Fingerprints(slices, fingerprints);
  }
}
