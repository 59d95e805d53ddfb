package io.causeline.agent.trace;

import io.causeline.recorder.Recorder;
import io.causeline.recorder.jit.Stable;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** This JVM's recorder, and the place where the agent owns up to what it could not see. */
public final class Node {
  private static final Set<String> SAID = ConcurrentHashMap.newKeySet();
  private static final Set<String> BLINDED_BY = ConcurrentHashMap.newKeySet();

  @SuppressWarnings("NullAway.Init") // Set before the application starts.
  @Stable
  private static Recorder recorder;

  private Node() {}

  public static void use(Recorder opened) {
    recorder = opened;
  }

  public static Recorder recorder() {
    return recorder;
  }

  /** Makes this node a gap for the rest of its run. */
  public static void blind(String reason) {
    recorder.blind(reason);
    BLINDED_BY.add(reason);
    warn("this node is unchecked: " + reason);
  }

  /** Each reason for which this node is a gap. */
  public static Set<String> blindedBy() {
    return new TreeSet<>(BLINDED_BY);
  }

  /**
   * As {@link #blind}, where the hook that would notice an actor system may be one that is missing.
   */
  public static void unhooked(String reason) {
    blind(reason);
    recorder.connect();
  }

  /** Prints a line on standard error, unless it has been printed before. */
  public static boolean warn(String text) {
    boolean first = SAID.add(text);
    if (first) {
      System.err.println("causeline: " + text);
    }
    return first;
  }
}
