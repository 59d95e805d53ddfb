package io.causeline.wire.batch;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * The layout of a batch. After its {@code BatchHeader}, one that has records holds:
 *
 * <pre>
 * blob     its {@link BatchLegend}
 * signed   the first record's clock, less the header's "since". No other time is absolute
 * varint   how many values there are: one id for each actor, and each record's fields
 * columns  those below, in their order. A record's {@link Form} says in which it has a number
 * bytes    the values that are no small whole numbers, as {@link ValueWriter} lays them out
 * columns  {@link #newsGaps} and {@link #newsAges}. Earlier releases wrote zeros here, which say
 *          that both are empty, and they read no further than the values
 * zeros    {@link Column#SLACK} of them, or more: a batch has a byte for each record and value
 * </pre>
 *
 * "Back" is a distance in the node's sequence.
 */
final class Columns {
  /** Causes on other nodes are remembered in a table of this size, by the node's low bits. */
  static final int PEERS = 1024;

  private static final int PACKED_AT_ONCE = 1024;

  /** Each record's number in the legend. */
  final Column forms = new Column();

  /** The clock less the last record's, if that was another actor's. */
  final Column pauses = new Column();

  /** The same if it was this actor's, which is mostly far less. */
  final Column ticks = new Column();

  /** Back to the actor's last record in this batch. */
  final Column actorBacks = new Column();

  /** For a new actor that is known by its first record: back to that. */
  final Column firstBacks = new Column();

  /** For a new persistent actor, its {@link Actor#identity}. */
  final Column identities = new Column();

  final Column steps = new Column();
  final Column previousBacks = new Column();
  final Column causeBacks = new Column();
  final Column causeNodes = new Column();

  /** The seq of a cause on a node that is not in the table. */
  final Column causeSeqs = new Column();

  /** For any other node, the seq less that of the last cause there. */
  final Column causeAdvances = new Column();

  final Column causeIndexes = new Column();

  /** For each value, as {@link ValueWriter} says. */
  final Column sources = new Column();

  final Column wholes = new Column();
  final Column templates = new Column();

  /**
   * For each step that has {@linkplain BatchWriter#news news}: back to the last such, or the first
   * record.
   */
  final Column newsGaps = new Column();

  /** The step's clock less its news. */
  final Column newsAges = new Column();

  private final Column[] all = {
    forms,
    pauses,
    ticks,
    actorBacks,
    firstBacks,
    identities,
    steps,
    previousBacks,
    causeBacks,
    causeNodes,
    causeSeqs,
    causeAdvances,
    causeIndexes,
    sources,
    wholes,
    templates
  };

  void pack(ByteWriter out, Runnable between) {
    int numbers = 0;
    for (Column column : all) {
      numbers += column.count;
      column.pack(out);
      if (numbers >= PACKED_AT_ONCE) {
        numbers = 0;
        between.run();
      }
    }
  }

  /** Passes over the columns that come before those of the values. */
  void skipToValues(ByteReader in) {
    for (int at = 0; all[at] != sources; at++) {
      Column.skip(in);
    }
  }
}
