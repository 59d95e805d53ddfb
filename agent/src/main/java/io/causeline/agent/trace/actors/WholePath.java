package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frames;
import io.causeline.recorder.Context;
import io.causeline.recorder.GoneRecorder;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A path with all its names. The monitors need it for what an {@code Address} cannot find: the ends
 * below a wildcard, and those in an earlier actor system at the same host and port.
 *
 * @param root the root of its actor system's paths
 * @param uid the number that tells the actor from its namesakes, or 0 for any of them
 */
record WholePath(Object root, List<String> names, int uid) {
  private static final long JVM = ThreadLocalRandom.current().nextLong();
  private static final Pattern WITH_UID = Pattern.compile("([^#]*)#(-?\\d{1,10})");

  /** As in {@code /user/worker}. No wildcard above such an actor can miss its parent. */
  private static final int TOP_LEVEL = 2;

  static WholePath of(Object path) {
    List<String> names = new ArrayList<>();
    Object at = path;
    for (Object above; (above = Reflect.call(at, "parent")) != at; at = above) {
      names.add(0, (String) Reflect.call(at, "name"));
    }
    WholePath whole = new WholePath(at, List.of(), 0).below(names);
    return new WholePath(at, whole.names, (Integer) Reflect.call(path, "uid"));
  }

  /** Takes a selection's steps. Each is {@code ..}, a wildcard, or a name that may have a uid. */
  WholePath below(List<String> steps) {
    List<String> all = new ArrayList<>(names);
    int lastUid = uid;
    for (String step : steps) {
      Matcher withUid = WITH_UID.matcher(step);
      boolean hasUid = withUid.matches();
      lastUid = hasUid ? (int) Long.parseLong(withUid.group(2)) : 0;
      if (!step.equals("..")) {
        all.add(hasUid ? withUid.group(1) : step);
      } else if (!all.isEmpty()) {
        all.remove(all.size() - 1);
      }
    }
    return new WholePath(root, all, lastUid);
  }

  /**
   * Says that the end with this stamp has freed the path, if anybody could need to know.
   *
   * @param ofActor whether a wildcard could have selected it
   * @return the clock that a finder must give, or 0
   */
  long recordEnd(long stamp, long tick, boolean ofActor) {
    if (BoundSystem.of(root) == null && !(ofActor && names.size() > TOP_LEVEL)) {
      return 0;
    }
    long group = group();
    Context context = Frames.current().context;
    return recorder(group)
        .nameFreed(context, stamp, tick, code(group), ofActor ? group : 0, text(system()), uid);
  }

  /** The ends in this actor system, up to a time, that fit this path's wildcards. */
  Gone fitting(long until) {
    return new Gone.FittingPaths(group(), text(system()), until);
  }

  /** The ends in earlier actor systems at this one's host and port. Null if it has none. */
  @Nullable Gone inEarlierSystems(boolean hasWildcard) {
    BoundSystem system = BoundSystem.of(root);
    // Only asks have paths below /temp, and they have no ends.
    if (system == null || names.isEmpty() || names.get(0).equals("temp")) {
      return null;
    }
    long group = group();
    return hasWildcard
        ? new Gone.FittingPaths(group, text("*"), system.since())
        : new Gone.AtPath(group, code(group), uid, system.since());
  }

  static GoneRecorder recorder(long group) {
    return Node.recorder().gone().among(group);
  }

  /** All of a group have as many names, so no wildcard can stand for a slash. */
  private long group() {
    BoundSystem system = BoundSystem.of(root);
    return Keys.combine(system == null ? Keys.code(system()) : system.address, names.size());
  }

  private String system() {
    return Long.toHexString(Keys.combine(JVM, System.identityHashCode(root)));
  }

  private long code(long group) {
    return Keys.combine(group, Node.recorder().idCodes().of(text("")));
  }

  private String text(String system) {
    return system + "/" + String.join("/", names);
  }
}
