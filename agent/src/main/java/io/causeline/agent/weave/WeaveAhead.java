package io.causeline.agent.weave;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Weaves the framework's core on a spare thread, while the first actor system reads its settings.
 * No thread waits for it: a class that is not ready, or whose bytes differ, is woven as it loads.
 */
public final class WeaveAhead implements Runnable {
  private static final Ready TAKEN = new Ready(new byte[0], new byte[0]);

  private static volatile @Nullable WeaveAhead running;

  private final ClassLoader loader;
  private final List<String> names;
  private final BiFunction<String, byte[], byte @Nullable []> weaver;
  private final Map<String, Ready> ready = new ConcurrentHashMap<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Ready(byte[] original, byte[] woven) {}

  private WeaveAhead(
      ClassLoader loader,
      List<String> names,
      BiFunction<String, byte[], byte @Nullable []> weaver) {
    this.loader = loader;
    this.names = names;
    this.weaver = weaver;
  }

  /** Begins on these classes. {@code weaver} returns null for one that it cannot weave whole. */
  static void start(
      ClassLoader loader,
      List<String> names,
      BiFunction<String, byte[], byte @Nullable []> weaver) {
    if (Runtime.getRuntime().availableProcessors() > 1) {
      WeaveAhead ahead = new WeaveAhead(loader, names, weaver);
      running = ahead;
      Thread thread = new Thread(null, ahead, "causeline-weaver", 0, false);
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Lets go of the classes that were not loaded, and of their loader. */
  public static void end() {
    running = null;
  }

  /** The woven form of a class that is being loaded, if it is ready. */
  static byte @Nullable [] take(@Nullable ClassLoader loader, String name, byte[] original) {
    WeaveAhead ahead = running;
    Ready found = ahead != null && ahead.loader == loader ? ahead.ready.put(name, TAKEN) : null;
    return found != null && Arrays.equals(found.original(), original) ? found.woven() : null;
  }

  @Override
  public void run() {
    for (String name : names) {
      byte[] original = running == this && !ready.containsKey(name) ? read(name) : null;
      byte[] woven = original == null ? null : weaver.apply(name, original);
      if (original != null && woven != null) {
        ready.putIfAbsent(name, new Ready(original, woven));
      }
    }
  }

  private byte @Nullable [] read(String name) {
    try (InputStream in = loader.getResourceAsStream(name + ".class")) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException unreadable) {
      return null;
    }
  }
}
