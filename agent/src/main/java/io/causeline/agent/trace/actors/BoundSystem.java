package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.wire.Keys;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** An actor system with a host and a port. It answers for the systems that had them before it. */
public final class BoundSystem {
  private static final List<BoundSystem> ALL = new CopyOnWriteArrayList<>();

  /** A code of its name, host and port, which is the same in every JVM. */
  final long address;

  private final WeakReference<Object> root;
  private volatile long since = Node.recorder().now();

  private BoundSystem(Object transport) {
    address = Keys.code(Reflect.call(transport, "defaultAddress").toString());
    root = new WeakReference<>(Reflect.call(transport, "provider", "rootPath"));
  }

  /** Notes that a system's remoting has started. */
  public static void add(Object transport) {
    ALL.removeIf(system -> system.root.refersTo(null));
    ALL.add(new BoundSystem(transport));
  }

  /** The one whose paths have this root, or null if that system has no remoting. */
  static @Nullable BoundSystem of(Object root) {
    for (BoundSystem system : ALL) {
      if (system.root.refersTo(root)) {
        // A node has no time until it has met a monitor.
        if (system.since == 0) {
          system.since = Node.recorder().now();
        }
        return system;
      }
    }
    return null;
  }

  /** A time by which the earlier systems had left its port. */
  long since() {
    return since;
  }
}
