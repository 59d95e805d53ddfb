package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The further witnesses that would spare a key's owner many questions. No verdict depends on them.
 * See journal/decisions/witnesses-on-demand.md.
 *
 * @param longPaths whether every cell is to list its senders, and walks are to go further back
 */
public record WitnessHints(boolean longPaths, List<Carrier> carriers) {
  public static final WitnessHints NONE = new WitnessHints(false, List.of());

  /** A kind of actor that soon hears of a slot's events, and acts on them in a later step. */
  public record Carrier(String slot, String kind) {}

  public WitnessHints plus(WitnessHints more) {
    return new WitnessHints(
        longPaths || more.longPaths,
        Stream.concat(carriers.stream(), more.carriers.stream()).distinct().toList());
  }

  public void write(ByteWriter out) {
    out.int8(longPaths ? 1 : 0).varint(carriers.size());
    carriers.forEach(carrier -> out.text(carrier.slot).text(carrier.kind));
  }

  public static WitnessHints read(ByteReader in) {
    boolean longPaths = in.int8() != 0;
    List<Carrier> carriers = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      carriers.add(new Carrier(in.text(), in.text()));
    }
    return new WitnessHints(longPaths, carriers);
  }
}
