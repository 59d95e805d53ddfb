package io.causeline.agent.start;

import io.causeline.agent.hooks.TimerHooks;
import io.causeline.agent.trace.Build;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Ticks;
import io.causeline.agent.trace.actors.RunningTests;
import io.causeline.agent.trace.core.Threads;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.agent.weave.UntestedModules;
import io.causeline.recorder.base.LastingClasses;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.launch.Departure;
import io.causeline.recorder.launch.OwnProcess;
import io.causeline.wire.gate.GateRoll;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** The JVM as a whole: whether this node can be recorded exactly, and the agent's process. */
public final class SystemHooks {
  public static final String CLASSIC_REMOTING = "classic remoting is not covered, only Artery";

  /** How long the first actor system waits for the rules, so that no step of it goes unchecked. */
  private static final Duration RULES_WAIT = Duration.ofSeconds(3);

  private static final AtomicBoolean FIRST = new AtomicBoolean(true);

  /** One class for each copy of the framework in this JVM. */
  private static final Set<Class<?>> CHECKED =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private SystemHooks() {}

  /** Makes the node a gap unless the hooks cover this class of scheduler. */
  public static void checkScheduler(Class<?> scheduler) {
    if (!Framework.isA(scheduler, TimerHooks.SCHEDULER)
        && !Framework.isA(scheduler, TimerHooks.MANUAL_SCHEDULER)) {
      Node.blind("the scheduler " + scheduler.getName() + " is not covered");
    }
  }

  /** An application that waits for all its children would wait for one that waits for it. */
  @Hook(
      in = "java.lang.ProcessHandleImpl",
      method = {"children", "descendants"})
  public static final class ProcessesListed {
    @OnMethodExit(replacesResult = true)
    public static Stream<ProcessHandle> exit(@Return Stream<ProcessHandle> processes) {
      return processes.filter(process -> !OwnProcess.is(process));
    }
  }

  @Hook(in = "jdk.internal.misc.Signal", method = "dispatch")
  public static final class Signalled {
    @OnMethodEnter
    public static void enter() {
      Departure.noteSignal();
    }
  }

  @Hook(in = "actor.ActorSystemImpl", method = "terminate")
  public static final class SystemEnds {
    @OnMethodEnter
    public static void enter() {
      if (!ProbeRunner.isProbing()) {
        RunningTests.endSystem();
      }
    }
  }

  @Hook(in = "actor.ActorSystemImpl", method = Hook.CONSTRUCTOR)
  public static final class SystemMade {
    /** A JVM with no actor system, such as a tool that inherits the agent's flag, is no node. */
    @OnMethodEnter
    public static void enter(@Argument(2) ClassLoader loader) {
      for (String name : Framework.qualify("persistence.Persistence")) {
        if (Privileged.get(() -> loader.getResource(name.replace('.', '/') + ".class") != null)) {
          Node.recorder().canPersist();
        }
      }
      if (!ProbeRunner.isProbing()) {
        LastingClasses.deploy(loader);
        Threads.noteSystemsMaker();
      }
      Node.recorder().beginConnecting();
      Ticks.start();
    }

    @OnMethodExit
    public static void exit(@This Object system) {
      // No actor runs before the constructor has ended.
      Node.recorder().connect();
      Class<?> scheduler = Reflect.call(system, "scheduler").getClass();
      checkScheduler(scheduler);
      Object provider = Reflect.call(system, "provider");
      if (Framework.isA(provider.getClass(), "remote.RemoteActorRefProvider")
          && !(Boolean) Reflect.call(provider, "remoteSettings", "Artery", "Enabled")) {
        Node.blind(CLASSIC_REMOTING);
      }
      if (CHECKED.add(system.getClass())) {
        if (!ProbeRunner.isProbing()) {
          LastingClasses.deploy(system.getClass().getClassLoader());
        }
        String version = (String) Reflect.call(system, "settings", "ConfigVersion");
        Build build = Privileged.get(() -> Build.of(system.getClass(), version));
        UntestedModules.noteBuild(build);
        String refusal = build.refusal();
        if (refusal == null) {
          Privileged.run(() -> ProbeRunner.probe(system.getClass(), AllHooks.list()));
        } else {
          Node.blind(refusal);
        }
      }
      if (!ProbeRunner.isProbing() && FIRST.getAndSet(false)) {
        Privileged.run(GateRoll::sign);
        if (!Node.recorder().awaitPlan(RULES_WAIT)) {
          Node.warn("no monitor has answered yet; this node is unchecked until one does");
        }
      }
    }
  }
}
