package io.causeline.agent.weave;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.code.Libraries;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Rewrites the few classes that have hooks as they load. Any other costs a look at its name. A
 * {@link Release} that does not fit its hooks loads unchanged, and the node is then a gap.
 */
public final class Weaver extends Transformer {
  /** What is done to a class: by its name in the class file. */
  private final Map<String, Target> targets = new LinkedHashMap<>();

  /** Whether each artifact fits, for those that a loader has begun to load. */
  private final IdentityTable<Map<Artifact, Boolean>> verdicts = new IdentityTable<>();

  /** The targets that have passed by, or that were loaded before the agent. */
  private final Set<String> seen = ConcurrentHashMap.newKeySet();

  private @Nullable Instrumentation jvm;

  public Weaver(List<Site> sites) {
    targetsFor(ClosedLoaders.OWNER.replace('/', '.'));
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
    for (Target target : List.copyOf(targets.values())) {
      if (target.artifact != Artifact.JDK) {
        Signs.classesOf(Artifact.asHooksName(target.name)).forEach(this::targetsFor);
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
    Map<String, String> hooked =
        Map.of("java.net.http", "jdk.internal.net.http", "jdk.httpserver", "sun.net.httpserver");
    for (Map.Entry<String, String> each : hooked.entrySet()) {
      Module module = ModuleLayer.boot().findModule(each.getKey()).orElse(null);
      if (module != null) {
        Set<Module> agent = Set.of(Weaver.class.getModule());
        Map<String, Set<Module>> opens = Map.of(each.getValue(), agent);
        instrumentation.redefineModule(module, agent, Map.of(), opens, Set.of(), Map.of());
      }
    }
    // Another agent may have loaded these. Their methods can be hooked, but they can gain no field.
    Set<Class<?>> loaded = new HashSet<>();
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      if (targets.containsKey(Type.getInternalName(type))) {
        seen.add(type.getName());
        if (type.getClassLoader() == null) {
          loaded.add(type);
        }
      }
    }
    // A transformer cannot load a class that it needs for every class.
    UntestedModules.noteClass("", new byte[0]);
    var unusedList = Libraries.isListed("");
    var unusedLibrary = JoiningLibrary.of(null, "");
    jvm = instrumentation;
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
            LinkedBlockingDeque.class,
            ScheduledThreadPoolExecutor.class);
  }

  @Override
  byte @Nullable [] weave(
      @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes) {
    UntestedModules.noteClass(name, bytes);
    Target target = targets.get(name);
    byte[] hooked = target == null ? null : hook(loader, target, bytes);
    JoiningLibrary library = JoiningLibrary.of(loader, name);
    if (library == null) {
      return hooked;
    }
    byte[] shown = library.weave(loader, name, hooked == null ? bytes : hooked);
    return shown == null ? hooked : shown;
  }

  private byte @Nullable [] hook(@Nullable ClassLoader loader, Target target, byte[] bytes) {
    seen.add(target.name);
    if (target.artifact != Artifact.JDK && !(fits(loader, target.artifact) && target.isChanged())) {
      return null;
    }
    byte[] tried = target.takeTried(loader, bytes);
    return tried != null ? tried : weaveWhole(loader, target, bytes, false);
  }

  /** The internal names of the classes that it rewrites, and of those that tell of their jars. */
  public Set<String> classNames() {
    return targets.keySet();
  }

  List<String> hookedClassNames() {
    return targets.values().stream().filter(Target::isChanged).map(target -> target.name).toList();
  }

  private Transformer forLoaded(Set<Class<?>> types) {
    return new Transformer() {
      @Override
      byte @Nullable [] weave(
          @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes) {
        Target target = types.contains(redefined) ? targets.get(name) : null;
        return target == null ? null : weaveWhole(loader, target, bytes, true);
      }
    };
  }

  private List<Target> targetsFor(String type) {
    List<Target> result = new ArrayList<>();
    for (String name : Framework.qualify(type)) {
      result.add(targets.computeIfAbsent(name.replace('.', '/'), unused -> new Target(name)));
    }
    return result;
  }

  private static byte @Nullable [] weaveWhole(
      @Nullable ClassLoader loader, Target target, byte[] bytes, boolean isLoaded) {
    // The signs of any other artifact have been checked on its trial.
    Predicate<String> holds = signs -> target.artifact == Artifact.JDK && Signs.holdOfJdk(signs);
    Target.Attempt attempt = target.weave(loader, bytes, isLoaded, holds);
    return attempt.fits() ? attempt.woven() : null;
  }

  /** It takes no lock, since a loader may hold its own. Two threads come to the same verdict. */
  private boolean fits(@Nullable ClassLoader loader, Artifact artifact) {
    Map<Artifact, Boolean> known =
        Objects.requireNonNull(
            verdicts.update(
                loader == null ? this : loader,
                old -> old == null ? new ConcurrentHashMap<>() : old));
    Boolean fits = known.get(artifact);
    if (fits == null) {
      fits = check(new Release(loader), artifact);
      known.put(artifact, fits);
    }
    return fits;
  }

  private boolean check(Release release, Artifact artifact) {
    try {
      if (artifact == Artifact.FRAMEWORK) {
        // A JVM with no framework is no node, so the JDK's check can wait until now.
        var unused = release.fits(Artifact.JDK, targets.values());
      }
      boolean fits = release.fits(artifact, targets.values());
      noticeUnseen();
      return fits;
    } catch (Throwable failure) {
      return artifact.miss(null, "its class files could not be read: " + failure);
    }
  }

  /** The JVM shows a transformer no class that a loader first needs while it finds a file. */
  private void noticeUnseen() {
    for (Class<?> type : Objects.requireNonNull(jvm).getAllLoadedClasses()) {
      Target target = targets.get(type.getName().replace('.', '/'));
      if (target != null && seen.add(target.name) && target.isChanged()) {
        var unused = target.missWhole(target.name + " was loaded while another class was woven");
      }
    }
  }
}
