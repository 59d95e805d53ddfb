package io.causeline.recorder.base;

import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Says which classes a cache may keep loaded: those of the class path, and those of an application
 * that has made an actor system. Any other, such as a script's, must be free to go. See
 * journal/decisions/classes-that-come-and-go.md.
 */
public final class LastingClasses {
  /** A cache that keeps classes loaded. */
  public interface Holder {
    void releaseClasses();
  }

  private static final List<WeakReference<ClassLoader>> DEPLOYED = new CopyOnWriteArrayList<>();

  /** The caches that hold a class of those loaders. */
  private static final Set<Holder> HOLDERS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private LastingClasses() {}

  /**
   * Notes the loader of an actor system. If it is new, the caches let go of every application's
   * classes, so that one which it replaces can be unloaded.
   */
  public static void deploy(@Nullable ClassLoader loader) {
    if (isPermanent(loader) || isDeployed(loader)) {
      return;
    }
    DEPLOYED.removeIf(old -> old.refersTo(null));
    DEPLOYED.add(new WeakReference<>(loader));
    ClassNotes.forgetAll();
    for (Holder holder : HOLDERS.toArray(new Holder[0])) {
      HOLDERS.remove(holder);
      holder.releaseClasses();
    }
  }

  public static boolean includes(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    // A hidden class can go before its loader, but a lambda's stays with the code that has it.
    return (!type.isHidden() || type.isSynthetic()) && (isPermanent(loader) || isDeployed(loader));
  }

  /** Whether this cache may keep the class loaded, until it is told to release it. */
  public static boolean mayBeHeld(Class<?> type, Holder by) {
    boolean lasts = includes(type);
    if (lasts && !isPermanent(type.getClassLoader())) {
      HOLDERS.add(by);
    }
    return lasts;
  }

  private static boolean isPermanent(@Nullable ClassLoader loader) {
    return loader == null || isAtOrAbove(loader, ClassLoader.getSystemClassLoader());
  }

  private static boolean isDeployed(@Nullable ClassLoader loader) {
    for (WeakReference<ClassLoader> deployed : DEPLOYED) {
      if (isAtOrAbove(loader, deployed.get())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isAtOrAbove(@Nullable ClassLoader loader, @Nullable ClassLoader lowest) {
    for (ClassLoader at = lowest; at != null; at = at.getParent()) {
      if (at == loader) {
        return true;
      }
    }
    return false;
  }
}
