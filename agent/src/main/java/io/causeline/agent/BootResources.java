package io.causeline.agent;

import java.io.File;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Every class loader asks the bootstrap loader for a resource first, so the agent's manifest would
 * hide the application's. That loader has a list of jars for resources alone: the JVM finds classes
 * by a list of its own.
 */
final class BootResources {
  private static final String LOADERS = "jdk.internal.loader";

  private BootResources() {}

  /** Takes the jar off that list. It is still at the end of the class path, as every agent's is. */
  static void remove(String jar, Instrumentation instrumentation)
      throws ReflectiveOperationException, URISyntaxException {
    Map<String, Set<Module>> opens = Map.of(LOADERS, Set.of(BootResources.class.getModule()));
    instrumentation.redefineModule(
        Object.class.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
    Object loader = field("ClassLoaders", "BOOT_LOADER").get(null);
    Field list = field("BuiltinClassLoader", "ucp");
    Object jars = list.get(loader);
    if (jars == null) {
      return;
    }
    StringJoiner others = new StringJoiner(File.pathSeparator);
    for (URL address : (URL[]) list.getType().getMethod("getURLs").invoke(jars)) {
      String path = Path.of(address.toURI()).toString();
      if (!path.equals(jar)) {
        others.add(path);
      }
    }
    Constructor<?> ofPath = list.getType().getDeclaredConstructor(String.class, boolean.class);
    ofPath.setAccessible(true);
    list.set(loader, others.length() == 0 ? null : ofPath.newInstance(others.toString(), true));
  }

  private static Field field(String type, String name) throws ReflectiveOperationException {
    Field field = Class.forName(LOADERS + "." + type).getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
