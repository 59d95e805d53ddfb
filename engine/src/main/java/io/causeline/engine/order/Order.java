package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Whether one record leads to another.
 *
 * @param doubt why that is unknown, if it is
 * @param path if it does, the records from the first to the last
 */
public record Order(Answer answer, @Nullable Doubt doubt, LongArrayList path) {
  /** It has no path, so it serves only where none is shown. */
  public static final Order YES = new Order(Answer.YES, null, new LongArrayList());

  public static final Order NO = new Order(Answer.NO, null, new LongArrayList());

  public static Order unknown(Doubt doubt) {
    return new Order(Answer.UNKNOWN, doubt, new LongArrayList());
  }

  static Order along(LongArrayList path) {
    return new Order(Answer.YES, null, path);
  }
}
