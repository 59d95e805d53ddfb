package io.causeline.recorder;

import io.causeline.wire.Mark;

/** A built-in message that has fields: those of its {@link Mark}. */
abstract class Marked {
  final Mark mark;

  /** Whether its position and place are made from a persistence id, which may be secret. */
  final boolean ofJournal;

  Marked(Mark mark, boolean ofJournal) {
    this.mark = mark;
    this.ofJournal = ofJournal;
  }

  /**
   * Puts the fields.
   *
   * @param idsWithheld whether no rules have yet said which ids are secret
   */
  abstract void pack(Payload into, boolean idsWithheld);
}
