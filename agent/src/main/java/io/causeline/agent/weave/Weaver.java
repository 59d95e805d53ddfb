package io.causeline.agent.weave;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** Rewrites the few classes that have hooks as they load. Any other costs a look at its name. */
public final class Weaver implements ClassFileTransformer {
  /** What is done to a class: by its name in the class file. */
  private final Map<String, Target> targets = new HashMap<>();

  private static final class Target {
    final List<Site> sites = new ArrayList<>();
    final List<Graft> grafts = new ArrayList<>();
  }

  public Weaver(List<Site> sites) {
    targets.put(ClosedLoaders.OWNER, new Target());
    for (Graft graft : Graft.values()) {
      for (String type : graft.classes) {
        for (Target target : targetsFor(type)) {
          target.grafts.add(graft);
        }
      }
    }
    for (Site site : sites) {
      for (String type : site.hook().in()) {
        for (Target target : targetsFor(type)) {
          target.sites.add(site);
        }
      }
    }
  }

  /**
   * Hooks the JDK's classes at once, and the others as they load. It must run before anything else
   * of the agent's uses a future or a pool.
   */
  public void install(Instrumentation instrumentation) throws UnmodifiableClassException {
    instrumentation.redefineModule(
        Object.class.getModule(),
        Set.of(Weaver.class.getModule()),
        Map.of(),
        Map.of(
            "java.util.concurrent",
            Set.of(Weaver.class.getModule()),
            "java.util",
            Set.of(Weaver.class.getModule())),
        Set.of(),
        Map.of());
    // The JVM lets a module read the agent only once a woven class of it has been defined.
    for (String name : List.of("java.net.http", "jdk.httpserver")) {
      Module module = ModuleLayer.boot().findModule(name).orElse(null);
      if (module != null) {
        Set<Module> agent = Set.of(Weaver.class.getModule());
        Map<String, Set<Module>> opens =
            name.equals("java.net.http") ? Map.of("jdk.internal.net.http", agent) : Map.of();
        instrumentation.redefineModule(module, agent, Map.of(), opens, Set.of(), Map.of());
      }
    }
    // Another agent may have loaded these. Their methods can be hooked, but they can gain no field.
    Set<Class<?>> loaded = new HashSet<>();
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      if (type.getClassLoader() == null && targets.containsKey(Type.getInternalName(type))) {
        loaded.add(type);
      }
    }
    // A transformer cannot load a class that it needs for every class.
    var unusedAnswer = Scala3Modules.untested("");
    instrumentation.addTransformer(this);
    if (!loaded.isEmpty()) {
      instrumentation.addTransformer(forLoaded(loaded), true);
      instrumentation.retransformClasses(loaded.toArray(Class<?>[]::new));
    }
    // A class that is first loaded while another is being woven would be left as it is.
    var unused =
        List.of(
            CompletableFuture.class,
            FutureTask.class,
            ForkJoinPool.class,
            ForkJoinTask.class,
            ForkJoinWorkerThread.class,
            ScheduledThreadPoolExecutor.class);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    String untested = name == null ? null : Scala3Modules.untested(name);
    if (untested != null && Scala3Modules.isScala3(bytes)) {
      Node.blind(Scala3Modules.refusal(untested));
    }
    Target target = targets.get(name);
    return target == null || name == null
        ? null
        : weave(loader, name, bytes, target.grafts, target.sites);
  }

  /** The internal names of the classes that it rewrites. */
  public Set<String> classNames() {
    return targets.keySet();
  }

  private ClassFileTransformer forLoaded(Set<Class<?>> types) {
    return new ClassFileTransformer() {
      @Override
      public byte @Nullable [] transform(
          @Nullable ClassLoader loader,
          String name,
          @Nullable Class<?> redefined,
          @Nullable ProtectionDomain domain,
          byte[] bytes) {
        Target target = types.contains(redefined) ? targets.get(name) : null;
        return target == null ? null : weave(loader, name, bytes, List.of(), target.sites);
      }
    };
  }

  private List<Target> targetsFor(String type) {
    List<Target> result = new ArrayList<>();
    for (String name : Framework.qualify(type)) {
      result.add(targets.computeIfAbsent(name.replace('.', '/'), unused -> new Target()));
    }
    return result;
  }

  private static byte @Nullable [] weave(
      @Nullable ClassLoader loader,
      String internalName,
      byte[] bytes,
      List<Graft> grafts,
      List<Site> sites) {
    String name = internalName.replace('/', '.');
    try {
      // Where the loader hides the agent, the rewritten class would fail to link.
      if (Class.forName(Carrier.class.getName(), false, loader) != Carrier.class) {
        throw new LinkageError("its class loader has another copy of the agent");
      }
      ClassWeaver weaver = new ClassWeaver(bytes, grafts, sites);
      byte[] woven = weaver.weave();
      for (Map.Entry<Site, Set<String>> hooked : weaver.hooked.entrySet()) {
        Site site = hooked.getKey();
        List<String> missing = site.missing(name, hooked.getValue());
        if (!missing.isEmpty()) {
          miss(site, name + " has no method " + String.join(" or ", missing));
        }
      }
      return woven;
    } catch (Throwable failure) {
      String reason = name + " could not be hooked: " + failure;
      if (sites.isEmpty()) {
        Node.unhooked(reason);
      }
      for (Site site : sites) {
        miss(site, reason);
      }
      return null;
    }
  }

  private static void miss(Site site, String reason) {
    if (site.hook().library().length == 0) {
      Node.unhooked(reason);
    } else {
      site.hook().library()[0].distrust(reason);
    }
  }
}
