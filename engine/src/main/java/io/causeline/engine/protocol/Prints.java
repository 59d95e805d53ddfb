package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** A print of each state of a journal that was reached in some slices, and perhaps of others. */
public record Prints(Span slices, IntList prints) {
  public void write(ByteWriter out) {
    slices.write(out);
    out.varint(prints.size());
    prints.forEach((int print) -> out.signed(print));
  }

  public static Prints read(ByteReader in) {
    Span slices = Span.read(in);
    IntList prints = new IntArrayList();
    for (int left = in.count(); left > 0; left--) {
      prints.add((int) in.signed());
    }
    return new Prints(slices, prints);
  }
}
