package io.causeline.agent.trace;

import io.causeline.recorder.ActorState;
import io.causeline.wire.Homes;
import io.causeline.wire.Keys;
import io.causeline.wire.Values;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Gives each actor system of this JVM, and each entity, its {@linkplain Homes home}. */
public final class Systems {
  /** The rest of a realm's numbers are left for systems that start later. */
  private static final int NUMBERS_FOR_TWINS = Homes.NUMBERS / 2;

  private static final class Known {
    final WeakReference<Object> provider;

    /** Its own home, and then those of the second, third and later living actors of one entity. */
    final List<Integer> homes = new CopyOnWriteArrayList<>();

    /** The member that it has last seen come up. */
    @Nullable Long member;

    Known(Object provider, int home) {
      this.provider = new WeakReference<>(provider);
      homes.add(home);
    }
  }

  private static final List<Known> KNOWN = new CopyOnWriteArrayList<>();
  private static final Map<Integer, Integer> COUNT_BY_REALM = new ConcurrentHashMap<>();

  /** A code of each living entity's type, id and home. */
  private static final Set<Long> LIVING = ConcurrentHashMap.newKeySet();

  private Systems() {}

  /** The home of the system of the actor with this local reference. */
  public static int homeOf(Object reference) {
    return systemOf(reference).homes.get(0);
  }

  /** Notes that the system of the actor with this local reference has seen a member come up. */
  public static void memberUp(Object reference, long uid) {
    Known system = systemOf(reference);
    synchronized (system) {
      system.member = uid;
    }
    Node.recorder().memberUp(system.homes.get(0), uid);
  }

  /**
   * Gives an entity the first of its system's homes in which no actor of its type and id lives.
   * Sharding starts such twins if it is told several shards for one id.
   */
  public static void moveIn(ActorState entity, Object reference) {
    Known system = systemOf(reference);
    int home = system.homes.get(0);
    for (int twins = 1; !Homes.isCrowded(home) && !LIVING.add(codeOf(entity, home)); twins++) {
      home = homeOfTwin(system, twins);
    }
    entity.setHome(home);
  }

  /** Frees the home of an entity whose stop has been recorded. */
  public static void moveOut(ActorState entity) {
    LIVING.remove(codeOf(entity, entity.home()));
  }

  private static long codeOf(ActorState entity, int home) {
    long name = Keys.combine(Keys.code(entity.entityType), Keys.code(Values.normalize(entity.id)));
    return name ^ home;
  }

  private static int homeOfTwin(Known system, int twins) {
    synchronized (system) {
      if (twins == system.homes.size()) {
        int realm = Homes.realm(system.homes.get(0));
        if (COUNT_BY_REALM.getOrDefault(realm, 0) >= NUMBERS_FOR_TWINS) {
          return Homes.of(realm, Homes.CROWDED);
        }
        system.homes.add(newHome(realm));
        if (system.member != null) {
          // Only the latest few of these are kept, so the system's own is said again.
          Node.recorder().memberUp(system.homes.get(twins), system.member);
          Node.recorder().memberUp(system.homes.get(0), system.member);
        }
      }
      return system.homes.get(twins);
    }
  }

  private static int newHome(int realm) {
    return Homes.of(realm, (COUNT_BY_REALM.merge(realm, 1, Integer::sum) - 1) % Homes.CROWDED);
  }

  private static Known systemOf(Object reference) {
    Object provider = Reflect.call(reference, "provider");
    Known known = find(provider);
    return known != null ? known : add(provider);
  }

  private static @Nullable Known find(Object provider) {
    for (Known known : KNOWN) {
      if (known.provider.refersTo(provider)) {
        return known;
      }
    }
    return null;
  }

  private static synchronized Known add(Object provider) {
    Known system = find(provider);
    if (system == null) {
      Object settings = Reflect.call(provider, "settings");
      int realm = Homes.realmNamed(Reflect.call(settings, "name") + "/" + dataCenter(settings));
      system = new Known(provider, newHome(realm));
      KNOWN.removeIf(known -> known.provider.refersTo(null));
      KNOWN.add(system);
    }
    return system;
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
