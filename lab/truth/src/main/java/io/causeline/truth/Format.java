package io.causeline.truth;

/**
 * The layout of a node's file: magic, version, the header's length, the header (node number, name
 * and schema), then records until a zero byte or the file's end.
 *
 * <pre>
 * record = tag, microseconds since the last record, body        (numbers are varints)
 * tag    = 1 + the kind's ordinal, or CLOCK; plus SAME_LANE if the lane is left out
 * START             kind, id, cause
 * STRAND            owner + 1, cause
 * THREAD            surroundings
 * RECEIVE JOIN WAIT ASIDE  lane, cause
 * SEND              lane, type, fields
 * ROOT              type, fields
 * FAIL STOP         lane
 * DEAD_LETTER       cause; with SAME_LANE it ends the last lane, and otherwise it has none
 * CLOCK             the clock's error so far; not an event
 * cause  = 0 for none | 1, events back on this node | 2 + node number, index
 * </pre>
 */
final class Format {
  static final int MAGIC = 0x434c5452;
  static final int VERSION = 1;
  static final int PREAMBLE_BYTES = 12;
  static final int CLOCK = 15;
  static final int KIND_MASK = 15;
  static final int SAME_LANE = 16;
  static final int RECORD_BYTES_MAX = 256;
  static final String SUFFIX = ".truth";

  private Format() {}
}
