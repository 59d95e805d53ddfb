package io.causeline.wire;

/**
 * The bytes of one record. Numbers are varints; "back" is a distance in the node's sequence.
 *
 * <pre>
 * byte      kind (4 bits), on a strand, step follows, how to find the previous record (2 bits)
 * signed    clock, less the clock of the record before it in the batch
 * back      to the actor's last record in this batch; or 0, then: role, id, and for an actor that
 *           is neither entity nor thread, back to its first record
 * [step]    unless it is that of the actor's last record, plus one for a STEP
 * [back]    to the previous record, unless the first byte tells
 * cause     0 none | 1 unknown | 2 back (own) | 3 back index (this node) | node+3 seq index
 * shape     0 for none; then one value for each of its fields
 * </pre>
 *
 * Roles and shapes count from 1 in each batch, and the first use of each is followed by its text.
 */
final class RecordLayout {
  static final int KIND_MASK = 0x0F;
  static final int ON_STRAND = 0x10;
  static final int STEP_FOLLOWS = 0x20;
  static final int PREVIOUS_MASK = 0xC0;
  static final int PREVIOUS_IS_ACTORS_LAST = 0x00;
  static final int PREVIOUS_NONE = 0x40;
  static final int PREVIOUS_UNKNOWN = 0x80;
  static final int PREVIOUS_FOLLOWS = 0xC0;

  static final int CAUSE_NONE = 0;
  static final int CAUSE_UNKNOWN = 1;
  static final int CAUSE_OWN = 2;
  static final int CAUSE_LOCAL = 3;

  private RecordLayout() {}

  static boolean namesFirstRecord(Role role) {
    return role.nature() == Role.Nature.PLAIN || role.nature() == Role.Nature.OPAQUE;
  }
}
