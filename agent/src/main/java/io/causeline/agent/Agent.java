package io.causeline.agent;

import java.io.File;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.InvocationTargetException;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * The entry point. The agent runs in the bootstrap class loader, the only one that both the JDK's
 * futures and a framework in a private loader can see.
 *
 * <p>This class alone is built for Java 8, since a JVM aborts if it cannot load an agent's entry.
 */
public final class Agent {
  private static final int CLASS_VERSION_OF_JAVA_17 = 61;

  private Agent() {}

  public static void premain(@Nullable String options, Instrumentation instrumentation) {
    try {
      if (Double.parseDouble(System.getProperty("java.class.version")) < CLASS_VERSION_OF_JAVA_17) {
        decline(
            "the agent needs JDK 17 or later, and this is " + System.getProperty("java.version"));
        return;
      }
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
      Throwable cause = failure instanceof InvocationTargetException ? failure.getCause() : failure;
      decline(cause instanceof IllegalArgumentException ? cause.getMessage() : cause);
    }
  }

  private static void decline(@Nullable Object reason) {
    System.err.println("causeline: this JVM is not monitored: " + reason);
  }
}
