package io.causeline.agent;

import io.causeline.agent.hooks.AllHooks;
import io.causeline.agent.trace.Node;
import io.causeline.agent.weave.Weaver;
import io.causeline.recorder.Modules;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.Sender;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.util.Map;
import java.util.Set;

/** Opens the recorder and installs the hooks. */
public final class Installer {
  /** The JVM runs its own shutdown slots in order, and the application's hooks in slot 1. */
  private static final int LAST_SHUTDOWN_SLOT = 9;

  private static boolean installed;

  private Installer() {}

  public static void install(String options, Instrumentation instrumentation)
      throws IOException, ReflectiveOperationException {
    if (installed) {
      Node.warn("the agent is attached twice; only the first -javaagent argument counts");
      return;
    }
    Modules.openWith(instrumentation);
    Weaver weaver = new Weaver(AllHooks.list());
    try {
      weaver.install(instrumentation);
    } catch (Throwable failure) {
      Node.unhooked("the hooks could not be installed: " + failure);
    }
    Sender sender = Sender.start();
    try {
      open(sender, options);
    } catch (Throwable failure) {
      // The JDK's hooks stay, but record nothing unless the framework's have run.
      instrumentation.removeTransformer(weaver);
      throw failure;
    }
    installed = true;
    runLastAtExit(sender::close, instrumentation);
  }

  /** A JVM that cannot be recorded still joins, so that the monitors show it as a gap. */
  private static void open(Sender sender, String options) throws IOException {
    try {
      Node.use(sender.prepare(RecorderConfig.parse(options)));
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      try {
        Node.use(sender.prepare(RecorderConfig.salvage(options)));
      } catch (IllegalArgumentException noMonitor) {
        sender.close();
        throw failure;
      }
      Node.blind("its agent could not start: " + failure.getMessage());
    }
  }

  /**
   * An ordinary hook would say goodbye while the framework's own hook is still running actors, and
   * their last steps would vanish behind a clean exit.
   */
  private static void runLastAtExit(Runnable task, Instrumentation instrumentation)
      throws ReflectiveOperationException {
    String access = "jdk.internal.access";
    Map<String, Set<Module>> exports = Map.of(access, Set.of(Installer.class.getModule()));
    instrumentation.redefineModule(
        Object.class.getModule(), Set.of(), exports, Map.of(), Set.of(), Map.of());
    Object javaLang =
        Class.forName(access + ".SharedSecrets").getMethod("getJavaLangAccess").invoke(null);
    Class.forName(access + ".JavaLangAccess")
        .getMethod("registerShutdownHook", int.class, boolean.class, Runnable.class)
        .invoke(javaLang, LAST_SHUTDOWN_SLOT, false, task);
  }
}
