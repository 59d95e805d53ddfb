package io.causeline.engine.protocol;

import io.causeline.engine.plan.Answer;
import io.causeline.wire.Glob;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The fields of a {@link Mark#NAME_FREED} or a {@link Mark#FOUND_FREE}. */
public final class NameRecord {
  private static final int BUCKETS = 2;

  // Places among a record's values, of which the first is its actor's id.
  private static final int PATH_BUCKET = 1;
  private static final int PATH = 3;
  private static final int PARENT = 4;
  private static final int NAME = 5;
  private static final int UID = 6;
  private static final int UNTIL = 7;

  private static final Long ABSENT = 0L;
  private static final long FREED = Keys.code("name freed");
  private static final long FOUND = Keys.code("found free");

  private NameRecord() {}

  /** Gives the keys of a record of either side. */
  public static void keys(boolean freed, Vertex record, LongConsumer keys) {
    keys(freed, at -> record.values()[PATH_BUCKET + at] instanceof Long it ? it : 0, keys);
  }

  /** The same from its first fields, each as a whole number or else 0. */
  public static void keys(boolean freed, IntToLongFunction fields, LongConsumer keys) {
    for (int field = 0; field < BUCKETS; field++) {
      long bucket = fields.applyAsLong(field);
      if (bucket != 0) {
        keys.accept(Keys.combine(freed ? FREED : FOUND, bucket * BUCKETS + field));
      }
    }
  }

  /** The keys that find the records of the other side which may fit this one. */
  public static LongStream keysOfOthers(Vertex record) {
    LongStream.Builder keys = LongStream.builder();
    keys(!record.type.freesName(), record, keys);
    return keys.build();
  }

  /** No end that the finder comes after has a later clock. */
  public static long until(Vertex found) {
    return found.values()[UNTIL] instanceof Long clock ? clock : found.clock;
  }

  /**
   * What a record says of its name. Many finders of one wildcard have equal ones.
   *
   * @param idScheme records that share one which is not 0 were hashed with one key
   */
  public record Name(List<@Nullable Object> values, long idScheme) {
    public static Name of(Vertex record) {
      @Nullable Object[] values = Arrays.copyOf(record.values(), UID + 1);
      values[0] = null;
      return new Name(Arrays.asList(values), record.type.role.idScheme());
    }
  }

  /** Whether an end came in time for a finder, which has this {@link #until}. */
  public static boolean isInTime(Vertex freed, Vertex found, long until) {
    return freed.clock <= until && !(freed.node() == found.node() && freed.id > found.id);
  }

  /** Whether a name that was freed is one that was found free. They must share a bucket. */
  public static Answer fit(Name freed, Name found) {
    List<@Nullable Object> given = freed.values;
    List<@Nullable Object> sought = found.values;
    if (!(ABSENT.equals(sought.get(UID)) || Objects.equals(sought.get(UID), given.get(UID)))) {
      return Answer.NO;
    }
    boolean oneKey = freed.idScheme != 0 && freed.idScheme == found.idScheme;
    return ABSENT.equals(sought.get(PATH_BUCKET))
        ? isSameCode(given.get(PARENT), sought.get(PARENT), oneKey).and(fitsPattern(given, sought))
        : isSameCode(given.get(PATH), sought.get(PATH), oneKey);
  }

  /** Hashes of one code differ if the key has changed between them. */
  private static Answer isSameCode(@Nullable Object one, @Nullable Object other, boolean oneKey) {
    if ((one instanceof Long && other instanceof Long)
        || (oneKey && one instanceof String && other instanceof String)) {
      return Answer.of(one.equals(other));
    }
    return one instanceof String && one.equals(other) ? Answer.YES : Answer.UNKNOWN;
  }

  private static Answer fitsPattern(List<@Nullable Object> given, List<@Nullable Object> sought) {
    if (sought.get(NAME) == null) {
      return Answer.YES;
    }
    return hasWholeName(given) && hasWholeName(sought)
        ? Answer.of(Glob.selects(String.valueOf(sought.get(NAME)), String.valueOf(given.get(NAME))))
        : Answer.UNKNOWN;
  }

  /** A name is hashed along with its parent's code. It is ASCII, unless it was cut short. */
  private static boolean hasWholeName(List<@Nullable Object> values) {
    return values.get(PARENT) instanceof Long && String.valueOf(values.get(NAME)).indexOf('…') < 0;
  }
}
