package io.causeline.recorder;

import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Mark;

/** A built-in message that has fields: those of its {@link Mark}. */
public abstract class Marked {
  public final Mark mark;

  /**
   * Whether some of its fields are made from a persistence id or an actor's name, which may be
   * secret.
   */
  public final boolean fromIds;

  Marked(Mark mark, boolean fromIds) {
    this.mark = mark;
    this.fromIds = fromIds;
  }

  /**
   * Puts the fields.
   *
   * @param idsWithheld whether no rules have yet said which ids are secret
   */
  public abstract void pack(Payload into, boolean idsWithheld);
}
