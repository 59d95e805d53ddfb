package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/** Converts the losses in a checkpoint of releases 0.2.0 to 0.5.0. */
public final class OldLosses {
  private OldLosses() {}

  /**
   * Writes them as {@link Coverage#read} takes them.
   *
   * @param knowsJournals false for 0.2.0, which told neither clusters nor journals apart
   * @param latest no record that the checkpoint has met is later
   */
  public static void convert(ByteReader in, ByteWriter out, boolean knowsJournals, long latest) {
    var known = new KnownLosses();
    known.latestLossStart = in.varint();
    known.clocks.read(in);
    // Those releases kept one error for all nodes, and had other rules for when a clock falls.
    known.nodeClocks.forgetThrough(latest);
    known.clocks.noteFall(latest);
    for (Hidden hidden : List.of(Hidden.EVENTS, Hidden.STEPS)) {
      for (int left = in.count(); left > 0; left--) {
        readTimes(hidden, (int) in.signed(), "", in, known);
      }
    }
    known.ties.read(in);
    if (knowsJournals) {
      known.cutOffNodes.read(in);
      known.clusters.read(in);
      known.journals.read(in);
      for (IntSet nodes : List.of(known.lacking, known.withUnseenStarts, known.ableToPersist)) {
        nodes.addAll(in.list(ByteReader::count));
      }
    } else {
      known.lacking.addAll(in.list(ByteReader::count));
      // Its actors have other identities, so no search that reaches that time may say no.
      known.losses.add(Loss.of(Hidden.ENTITY_IDS, 0, latest));
      known.losses.add(Loss.of(Hidden.CAUSES, 0, latest));
    }
    for (Hidden hidden :
        List.of(Hidden.CAUSES, Hidden.STOPS, Hidden.ENTITY_IDS, Hidden.SLICES, Hidden.STATE)) {
      readTimes(hidden, NodeLosses.ANY, "", in, known);
    }
    for (Hidden hidden : List.of(Hidden.STATE_OF_SLOT, Hidden.STEP_IDS)) {
      for (int left = in.count(); left > 0; left--) {
        readTimes(hidden, NodeLosses.ANY, in.text(), in, known);
      }
    }
    known.readPlansAndKeys(in);
    known.write(out);
  }

  private static void readTimes(
      Hidden hidden, int node, String subject, ByteReader in, KnownLosses known) {
    for (int left = in.count(); left > 0; left--) {
      known.losses.add(new Loss(hidden, node, subject, in.varint(), in.varint(), null));
    }
  }
}
