package io.causeline.engine.order;

import io.causeline.engine.protocol.Vertex;
import java.util.List;

/**
 * A record that another has set off.
 *
 * <p>A callback follows both its set-up and its result, so the effects form no tree.
 */
public final class Effect {
  public final Vertex record;

  /** The effects that it follows directly. It is empty for the record at which they begin. */
  public final List<Effect> from;

  Effect(Vertex record, List<Effect> from) {
    this.record = record;
    this.from = from;
  }
}
