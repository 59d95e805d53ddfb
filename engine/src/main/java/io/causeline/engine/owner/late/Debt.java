package io.causeline.engine.owner.late;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * Slices that a partition has judged without one node's records, or without some searches. A late
 * pass pays the debt by judging them again.
 *
 * <pre>
 * a slice lacks a node --> ARRIVING -- the slices have it again --> DUE --> RUNNING --> (paid)
 *                             |                                    ^ ^         |
 *                    its silence grows long                        | +-stopped-+
 *                             v                                    |
 *                          WAITING --- it returns or ends ---------+
 * a clause may give way --> FEARED --- it does give way -----------+
 * </pre>
 *
 * <p>A debt that is paid is removed, and so is one whose slices the log has dropped.
 */
public final class Debt {
  /** Stands for the node in a debt of searches that were given up. */
  static final int NO_NODE = 0;

  /** Checkpoints hold the ordinal. */
  public enum State {
    /** The records may come at any moment, so a late pass stops before these slices. */
    ARRIVING,
    /** The node has long been silent, so late passes go without it. */
    WAITING,
    /** Nothing is owed yet. It only keeps a snapshot, which would come too late afterwards. */
    FEARED,
    DUE,
    RUNNING
  }

  public final int node;
  State state;
  long fromSlice;

  /** The time up to which the partition has gone without. */
  long until;

  /** Whether the node was declared silent. Otherwise only the monitors lacked its pieces. */
  boolean wasSilent;

  Debt(int node, State state, long fromSlice, long until) {
    this.node = node;
    this.state = state;
    this.fromSlice = fromSlice;
    this.until = until;
  }

  public State state() {
    return state;
  }

  public long until() {
    return until;
  }

  public boolean wasSilent() {
    return wasSilent;
  }

  public boolean isOfNode() {
    return node != NO_NODE;
  }

  /** Whether a late pass could read anything that the present pass has not. */
  public boolean isOwed() {
    return state != State.WAITING && state != State.FEARED;
  }

  @SuppressWarnings("EnumOrdinal") // The order is the format.
  void write(ByteWriter out) {
    // The late pass ends with this owner.
    State stored = state == State.RUNNING ? State.DUE : state;
    out.varint(node).int8(stored.ordinal()).varint(fromSlice).varint(until).int8(wasSilent ? 1 : 0);
  }

  static Debt read(ByteReader in) {
    var debt = new Debt(in.count(), in.oneOf(State.values()), in.varint(), in.varint());
    debt.wasSilent = in.int8() != 0;
    return debt;
  }
}
