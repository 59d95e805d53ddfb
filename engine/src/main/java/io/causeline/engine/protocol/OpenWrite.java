package io.causeline.engine.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write whose own slice lacks its placing or its confirmation. A write to a journal stays open
 * for good if its actor gives up on it, since it may be stored all the same.
 *
 * @param key what that later record will know it by
 */
public record OpenWrite(long key, long record, long clock, int channel) {
  private static final int VALUES = 4;

  /** What a {@link Announcement.Kind#WRITES_SETTLED} lists for a write that was given up. */
  public static long keyOfGivingUp(long key) {
    return ~key;
  }

  /** No later record will name it, so its own record serves as its key. */
  public OpenWrite givenUp() {
    return new OpenWrite(record, record, clock, channel);
  }

  public boolean isGivenUp() {
    return channel == Channels.JOURNAL && key == record;
  }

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
