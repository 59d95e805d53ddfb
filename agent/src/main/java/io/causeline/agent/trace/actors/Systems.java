package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Reflect;
import io.causeline.wire.Homes;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Gives each actor system of this JVM its {@linkplain Homes home}. */
public final class Systems {
  private record Known(WeakReference<Object> provider, int home) {}

  private static final List<Known> KNOWN = new CopyOnWriteArrayList<>();
  private static final Map<Integer, Integer> COUNT_BY_REALM = new HashMap<>();

  private Systems() {}

  /** The home of the actor with this local reference. */
  public static int homeOf(Object reference) {
    Object provider = Reflect.call(reference, "provider");
    int home = find(provider);
    return home != 0 ? home : add(provider);
  }

  private static int find(Object provider) {
    for (Known known : KNOWN) {
      if (known.provider.refersTo(provider)) {
        return known.home;
      }
    }
    return 0;
  }

  private static synchronized int add(Object provider) {
    if (find(provider) == 0) {
      Object settings = Reflect.call(provider, "settings");
      int realm = Homes.realmNamed(Reflect.call(settings, "name") + "/" + dataCenter(settings));
      int number = COUNT_BY_REALM.merge(realm, 1, Integer::sum) - 1;
      KNOWN.removeIf(known -> known.provider.refersTo(null));
      KNOWN.add(new Known(new WeakReference<>(provider), Homes.of(realm, number)));
    }
    return find(provider);
  }

  /** Sharding starts an entity of each id in each data center. */
  private static Object dataCenter(Object settings) {
    String root = settings.getClass().getName().startsWith("akka.") ? "akka" : "pekko";
    Object value = Reflect.call(settings, "config", "root");
    for (String key : List.of(root, "cluster", "multi-data-center", "self-data-center")) {
      value = value instanceof Map<?, ?> section ? section.get(key) : null;
    }
    return value == null ? "" : Reflect.call(value, "unwrapped");
  }
}
