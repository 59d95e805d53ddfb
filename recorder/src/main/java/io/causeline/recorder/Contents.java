package io.causeline.recorder;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Takes values out of their wrappers, and remembers what each class that it meets is. */
final class Contents {
  /** Bounds the work on a wrapper that holds itself. */
  static final int DEPTH_MAX = 8;

  private final ClassTable<Member> wrappers = new ClassTable<>();
  private final ClassTable<Member> constants = new ClassTable<>();

  /** What a field stands for: a wrapper's content, a constant's name, or else the value itself. */
  @Nullable Object plain(@Nullable Object stored) throws Throwable {
    Object value = stored;
    for (int depth = 0; depth < DEPTH_MAX && value != null && !isPlain(value); depth++) {
      Member content = contentOf(value.getClass());
      if (content == Member.ABSENT) {
        Member name = nameOf(value.getClass());
        return name == Member.ABSENT ? value : name.object(value);
      }
      value = content.object(value);
    }
    return value;
  }

  private static boolean isPlain(Object value) {
    return value instanceof String || value instanceof Long || value instanceof UUID;
  }

  /** {@link Member#ABSENT} if the class is no wrapper. */
  Member contentOf(Class<?> type) {
    Member known = wrappers.get(type);
    return known != null
        ? known
        : wrappers.put(type, Privileged.get(() -> Wrappers.contentOf(type)));
  }

  private Member nameOf(Class<?> type) {
    Member known = constants.get(type);
    return known != null
        ? known
        : constants.put(type, Privileged.get(() -> Constants.nameOf(type)));
  }
}
