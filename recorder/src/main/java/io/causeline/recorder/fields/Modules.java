package io.causeline.recorder.fields;

import java.lang.instrument.Instrumentation;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Opens a package of the application's named modules to the agent alone, when a rule needs it. */
public final class Modules {
  private static volatile @Nullable Instrumentation instrumentation;

  private Modules() {}

  public static void openWith(Instrumentation given) {
    instrumentation = given;
  }

  /** The JDK stays closed: its private fields are caches and encodings, and change by release. */
  static void open(Class<?> type) {
    Instrumentation opener = instrumentation;
    Module agent = Modules.class.getModule();
    if (opener != null && !isJdk(type) && !type.getModule().isOpen(type.getPackageName(), agent)) {
      Map<String, Set<Module>> opens = Map.of(type.getPackageName(), Set.of(agent));
      opener.redefineModule(type.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
    }
  }

  public static boolean isJdk(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader == ClassLoader.getPlatformClassLoader();
  }
}
