package io.causeline.recorder.fields;

import io.causeline.recorder.base.ClassTable;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.jit.ForceInline;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Takes values out of their wrappers, and remembers what each class that it meets is. */
final class Contents {
  /** Bounds the work on a wrapper that holds itself. */
  static final int DEPTH_MAX = 8;

  private final ClassTable<PathPart> wrappers = new ClassTable<>();
  private final ClassTable<PathPart> constants = new ClassTable<>();

  private final HashedFields secrets;

  Contents() {
    this(HashedFields.NONE);
  }

  Contents(HashedFields secrets) {
    this.secrets = secrets;
  }

  /** What a field stands for: a wrapper's content, a constant's name, or else the value itself. */
  @Nullable Object plain(@Nullable Object stored) throws Throwable {
    Object value = stored;
    for (int depth = 0; depth < DEPTH_MAX && value != null && !isPlain(value); depth++) {
      PathPart content = contentOf(value.getClass());
      if (content == PathPart.ABSENT) {
        PathPart name = nameOf(value.getClass());
        return name == PathPart.ABSENT ? value : name.object(value);
      }
      value = content.object(value);
    }
    return value;
  }

  @ForceInline
  static boolean isPlain(@Nullable Object value) {
    return value instanceof String || value instanceof Long || value instanceof UUID;
  }

  /** {@link PathPart#ABSENT} if the class is no wrapper. */
  PathPart contentOf(Class<?> type) {
    PathPart known = wrappers.get(type);
    return known != null ? known : wrappers.put(type, Privileged.get(() -> findContent(type)));
  }

  private PathPart findContent(Class<?> type) {
    PathPart content = Wrappers.contentOf(type);
    return content != PathPart.ABSENT && secrets.mayBeIn(type) ? PathPart.UNREADABLE : content;
  }

  private PathPart nameOf(Class<?> type) {
    PathPart known = constants.get(type);
    return known != null
        ? known
        : constants.put(type, Privileged.get(() -> Constants.nameOf(type)));
  }
}
