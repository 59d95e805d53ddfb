package io.causeline.monitor.peer;

import io.causeline.wire.WireException;

/** What a message between monitors is about. Any message may be lost. */
public enum Topic {
  HEARTBEAT,
  /** An agent's batch, for a monitor that should hold it and confirm that. */
  PIECE,
  /** The nodes and numbers of pieces that the sender now holds. */
  PIECES_HELD,
  FETCH,
  /** A piece that was asked for. */
  FETCHED_PIECE,
  /** Ends the answer to a fetch. */
  FETCH_ANSWERED,
  FOR_SLICE_OWNER,
  FOR_KEY_OWNER,
  CHAIN_PART_WANTED,
  CHAIN_PART,
  /** What one monitor asks the others for the story of a key, or their answer. */
  STORY,
  /** The work that has run away on any monitor, as far as the sender knows. */
  WARNINGS,
  /** For a {@link ConfirmedTime}. */
  TIME_ASKED,
  TIME_TOLD,
  /** From or to a closed archive. It names its lineage, so it needs no ledger at either end. */
  FOR_ARCHIVE;

  public static final int PROTOCOL_VERSION = 17;

  private static final Topic[] ALL = values();

  /** Its number on the wire, from 1. */
  @SuppressWarnings("EnumOrdinal") // The order is the protocol.
  public int type() {
    return ordinal() + 1;
  }

  public static Topic of(int type) {
    if (type < 1 || type > ALL.length) {
      throw new WireException("unknown message type " + type);
    }
    return ALL[type - 1];
  }
}
