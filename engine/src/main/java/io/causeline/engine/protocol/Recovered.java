package io.causeline.engine.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A state of a journal that an actor has recovered, as an announcement names it.
 *
 * @param node the actor's
 * @param writtenSince 0 if the journal does not say when it was written
 */
public record Recovered(int node, long state, long writtenSince, long writtenBy) {
  private static final int VALUES = 3;

  public void addTo(List<@Nullable Object> key) {
    key.addAll(List.of(state, writtenSince, writtenBy));
  }

  /** Those of an {@link Announcement.Kind#STATES_RECOVERED}. */
  public static List<Recovered> in(Announcement announcement) {
    List<Recovered> all = new ArrayList<>();
    for (int at = 0; at < announcement.key().size(); at += VALUES) {
      all.add(
          new Recovered(
              announcement.node(),
              announcement.numberAt(at),
              announcement.numberAt(at + 1),
              announcement.numberAt(at + 2)));
    }
    return all;
  }
}
