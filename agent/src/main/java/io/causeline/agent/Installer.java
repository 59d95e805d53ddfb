package io.causeline.agent;

import io.causeline.agent.start.AllHooks;
import io.causeline.agent.start.StackSites;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Sends;
import io.causeline.agent.trace.actors.RunningTests;
import io.causeline.agent.trace.core.DeferredRecord;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.OpenWrites;
import io.causeline.agent.trace.services.Call;
import io.causeline.agent.weave.HeededTries;
import io.causeline.agent.weave.SendingCalls;
import io.causeline.agent.weave.TaskCalls;
import io.causeline.agent.weave.TaskConstructors;
import io.causeline.agent.weave.TestRunners;
import io.causeline.agent.weave.Weaver;
import io.causeline.recorder.CallStamps;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.fields.Modules;
import io.causeline.recorder.launch.ShipperKeeper;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.gate.GateRoll;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Opens the recorder and installs the hooks. */
public final class Installer {
  /** The JVM runs its own shutdown slots in order, and the application's hooks in slot 1. */
  private static final int LAST_SHUTDOWN_SLOT = 9;

  private static boolean installed;

  private Installer() {}

  public static void install(String options, Instrumentation instrumentation)
      throws IOException, URISyntaxException, ReflectiveOperationException {
    if (installed) {
      Node.warn("the agent is attached twice; only the first -javaagent argument counts");
      return;
    }
    String jar = ownJar();
    BootResources.remove(jar, instrumentation);
    Modules.openWith(instrumentation);
    export("jdk.internal.misc", instrumentation);
    // A hook's thread may lack the permission for this.
    MethodHandles.lookup().ensureInitialized(Direct.class);
    // This must load none of the JDK's futures, which gain a field only when they are loaded.
    if (options.equals(DryRun.OPTION)) {
      Node.use(new MemoryNode(1, CapturePlan.EMPTY, batch -> {}).recorder());
    } else {
      GateRoll.open();
      Node.use(ShipperKeeper.prepare(options, jar));
      Call.stampWith(CallStamps.of(options));
    }
    Node.recorder().watchesPeers();
    Node.recorder().locateWith(new StackSites());
    Node.recorder().findSendsWith(new Sends());
    Node.recorder().findClassesAmong(instrumentation::getAllLoadedClasses);
    // A hook may fail with no stack left to load the class that it then calls.
    MethodHandles.lookup().ensureInitialized(Frames.class);
    installed = true;
    try {
      new Weaver(AllHooks.list()).install(instrumentation);
      SendingCalls.install(instrumentation);
      TaskConstructors.install(instrumentation);
      TaskCalls.install(instrumentation);
      HeededTries.install(instrumentation);
      if (System.getProperty(GateRoll.PROPERTY) != null) {
        instrumentation.addTransformer(new TestRunners(), true);
      }
    } catch (Throwable failure) {
      Node.unhooked("the hooks could not be installed: " + failure);
    }
    runLastAtExit(Installer::exit, instrumentation);
  }

  /** Lets the agent, and not the application, use one of the JDK's own packages. */
  private static void export(String name, Instrumentation instrumentation) {
    Map<String, Set<Module>> exports = Map.of(name, Set.of(Installer.class.getModule()));
    instrumentation.redefineModule(
        Object.class.getModule(), Set.of(), exports, Map.of(), Set.of(), Map.of());
  }

  private static void exit() {
    try {
      RunningTests.endSystem();
      DeferredRecord.settleAll();
      OpenWrites.declareAtExit();
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    Node.recorder().close();
  }

  /** A class of the bootstrap loader has no code source, but its file still has an address. */
  private static String ownJar() throws IOException, URISyntaxException {
    URL file = Objects.requireNonNull(Installer.class.getResource("Installer.class"));
    return Path.of(((JarURLConnection) file.openConnection()).getJarFileURL().toURI()).toString();
  }

  /**
   * An ordinary hook would say goodbye while the framework's own hook is still running actors, and
   * their last steps would vanish behind a clean exit.
   */
  private static void runLastAtExit(Runnable task, Instrumentation instrumentation)
      throws ReflectiveOperationException {
    String access = "jdk.internal.access";
    export(access, instrumentation);
    Object javaLang =
        Class.forName(access + ".SharedSecrets").getMethod("getJavaLangAccess").invoke(null);
    Class.forName(access + ".JavaLangAccess")
        .getMethod("registerShutdownHook", int.class, boolean.class, Runnable.class)
        .invoke(javaLang, LAST_SHUTDOWN_SLOT, false, task);
  }
}
