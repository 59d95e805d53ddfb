package io.causeline.agent;

import java.io.File;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.InvocationTargetException;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * The entry point. The agent runs in the bootstrap class loader, the only one that both the JDK's
 * futures and a framework in a private loader can see.
 */
public final class Agent {
  private Agent() {}

  public static void premain(@Nullable String options, Instrumentation instrumentation) {
    try {
      if (Agent.class.getClassLoader() != null) {
        // The jar has been renamed, so the manifest's Boot-Class-Path did not find it.
        File jar =
            new File(Agent.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        try (JarFile classes = new JarFile(jar)) {
          instrumentation.appendToBootstrapClassLoaderSearch(classes);
        }
      }
      Class.forName("io.causeline.agent.Installer", true, null)
          .getMethod("install", String.class, Instrumentation.class)
          .invoke(null, options == null ? "" : options, instrumentation);
    } catch (Throwable failure) {
      Throwable cause = failure instanceof InvocationTargetException e ? e.getCause() : failure;
      Object reason = cause instanceof IllegalArgumentException ? cause.getMessage() : cause;
      System.err.println("causeline: this JVM is not monitored: " + reason);
    }
  }
}
