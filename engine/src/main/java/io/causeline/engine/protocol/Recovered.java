package io.causeline.engine.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A state of a journal that an actor has recovered, as a remark names it.
 *
 * @param writtenSince 0 if the journal does not say when it was written
 */
public record Recovered(long state, long writtenSince, long writtenBy) {
  private static final int VALUES = 3;

  public void addTo(List<@Nullable Object> key) {
    key.addAll(List.of(state, writtenSince, writtenBy));
  }

  /** Those of a {@link Remark.Kind#STATES_RECOVERED}. */
  public static List<Recovered> in(Remark remark) {
    List<Recovered> all = new ArrayList<>();
    for (int at = 0; at < remark.key().size(); at += VALUES) {
      all.add(new Recovered(remark.numberAt(at), remark.numberAt(at + 1), remark.numberAt(at + 2)));
    }
    return all;
  }
}
