package io.causeline.recorder.fields;

import io.causeline.wire.TypeNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Looks among all loaded classes for the rules' names that the {@link ClassPath} lacks, since a
 * plug-in's loader may have them. Most such names are another service's, so it looks ever less
 * often.
 */
public final class LoadedClasses {
  private static final int TICKS_APART_MAX = 64;

  private final Supplier<Class<?>[]> all;
  private final Consumer<String> found;

  /** By their simple names. */
  private final Map<String, List<String>> sought = new HashMap<>();

  private long ticks;

  public LoadedClasses(Supplier<Class<?>[]> all, Consumer<String> found) {
    this.all = all;
    this.found = found;
  }

  public synchronized void seek(Collection<String> names) {
    sought.clear();
    for (String name : names) {
      sought.computeIfAbsent(TypeNames.simpleName(name), simple -> new ArrayList<>()).add(name);
    }
    ticks = 0;
  }

  /** Call it every second, on a thread of the agent's own. */
  public synchronized void tick() {
    ticks++;
    if (sought.isEmpty() || (Long.bitCount(ticks) != 1 && ticks % TICKS_APART_MAX != 0)) {
      return;
    }
    for (Class<?> type : all.get()) {
      // The JDK's are known, and the agent's own are loaded as those are.
      if (type.getClassLoader() != null && !type.isHidden() && !type.isArray()) {
        take(TypeNames.ofLocal(type.getName()));
      }
    }
    sought.values().removeIf(List::isEmpty);
  }

  private void take(String binaryName) {
    for (var each = sought.getOrDefault(TypeNames.simpleName(binaryName), List.of()).iterator();
        each.hasNext(); ) {
      String name = each.next();
      if (TypeNames.matches(name, binaryName)) {
        found.accept(name);
        each.remove();
      }
    }
  }
}
