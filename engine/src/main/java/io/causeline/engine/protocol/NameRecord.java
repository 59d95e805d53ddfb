package io.causeline.engine.protocol;

import io.causeline.engine.plan.Answer;
import io.causeline.wire.Glob;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import java.util.Objects;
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
    for (int field = 0; field < BUCKETS; field++) {
      if (record.values()[PATH_BUCKET + field] instanceof Long bucket && bucket != 0) {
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

  /** Whether the one has freed a name that the other found free. They must share a bucket. */
  public static Answer fit(Vertex freed, Vertex found) {
    @Nullable Object[] given = freed.values();
    @Nullable Object[] sought = found.values();
    if (freed.clock > until(found)
        || (freed.node() == found.node() && freed.id > found.id)
        || !(ABSENT.equals(sought[UID]) || Objects.equals(sought[UID], given[UID]))) {
      return Answer.NO;
    }
    return ABSENT.equals(sought[PATH_BUCKET])
        ? isSameCode(given[PARENT], sought[PARENT]).and(fitsPattern(given, sought))
        : isSameCode(given[PATH], sought[PATH]);
  }

  /** Hashes of one code differ if the rules or the key have changed between them. */
  private static Answer isSameCode(@Nullable Object one, @Nullable Object other) {
    if (one instanceof Long && other instanceof Long) {
      return Answer.of(one.equals(other));
    }
    return one instanceof String && one.equals(other) ? Answer.YES : Answer.UNKNOWN;
  }

  private static Answer fitsPattern(@Nullable Object[] given, @Nullable Object[] sought) {
    if (sought[NAME] == null) {
      return Answer.YES;
    }
    return hasWholeName(given) && hasWholeName(sought)
        ? Answer.of(Glob.selects(String.valueOf(sought[NAME]), String.valueOf(given[NAME])))
        : Answer.UNKNOWN;
  }

  /** A name is hashed along with its parent's code. It is ASCII, unless it was cut short. */
  private static boolean hasWholeName(@Nullable Object[] values) {
    return values[PARENT] instanceof Long && String.valueOf(values[NAME]).indexOf('…') < 0;
  }
}
