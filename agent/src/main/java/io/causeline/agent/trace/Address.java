package io.causeline.agent.trace;

import io.causeline.wire.Keys;
import io.causeline.wire.batch.IdCodes;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Where an actor of this JVM lives, or once lived.
 *
 * @param parent a code of its parent's path and its actor system
 * @param uid the number that tells it from its namesakes, or 0 for any of them
 */
public record Address(long parent, String name, int uid) {
  /** For names that are compared only within this JVM. */
  public static final IdCodes LOCAL_CODES = new IdCodes(ThreadLocalRandom.current().nextLong() | 1);

  public static Address of(Object path) {
    return new Address(
        codeOf(Reflect.call(path, "parent")),
        (String) Reflect.call(path, "name"),
        (Integer) Reflect.call(path, "uid"));
  }

  /** A selection may end a name with {@code #} and a uid. */
  public static Address ofChild(Object parentPath, String name) {
    int mark = name.indexOf('#');
    return mark < 0
        ? new Address(codeOf(parentPath), name, 0)
        : new Address(
            codeOf(parentPath),
            name.substring(0, mark),
            Integer.parseInt(name.substring(mark + 1)));
  }

  /** A code of the whole path. */
  public long key() {
    return Keys.combine(parent, LOCAL_CODES.of(name));
  }

  /** Each actor system has its own root, though several may have one name. */
  public static long codeOf(Object path) {
    long code = 0;
    int stepsUp = 0;
    Object at = path;
    for (Object above; (above = Reflect.call(at, "parent")) != at; at = above) {
      Object name = Reflect.call(at, "name");
      if (name.equals("..")) {
        stepsUp++;
      } else if (stepsUp > 0) {
        stepsUp--;
      } else {
        code = Keys.combine(code, LOCAL_CODES.of(name));
      }
    }
    return Keys.combine(code, System.identityHashCode(at));
  }
}
