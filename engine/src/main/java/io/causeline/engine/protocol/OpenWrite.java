package io.causeline.engine.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write whose own slice lacks its placing or its confirmation.
 *
 * @param key what that later record will know it by
 */
public record OpenWrite(long key, long record, long clock, int channel) {
  private static final int VALUES = 4;

  public void addTo(List<@Nullable Object> values) {
    values.addAll(List.of(key, record, clock, (long) channel));
  }

  /** Those of an {@link Announcement.Kind#WRITES_OPENED}. */
  public static List<OpenWrite> in(Announcement announcement) {
    List<OpenWrite> all = new ArrayList<>();
    for (int at = 0; at < announcement.key().size(); at += VALUES) {
      all.add(
          new OpenWrite(
              announcement.numberAt(at),
              announcement.numberAt(at + 1),
              announcement.numberAt(at + 2),
              (int) announcement.numberAt(at + 3)));
    }
    return all;
  }
}
