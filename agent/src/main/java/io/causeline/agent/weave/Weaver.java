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
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.ClassFileVersion;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.dynamic.VisibilityBridgeStrategy;
import net.bytebuddy.dynamic.scaffold.MethodGraph;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.Type;
import net.bytebuddy.matcher.ElementMatchers;
import net.bytebuddy.pool.TypePool;
import org.jspecify.annotations.Nullable;

/** Rewrites the few classes that have hooks as they load. Any other class costs one map look-up. */
public final class Weaver implements ClassFileTransformer {
  private static final ByteBuddy BYTE_BUDDY =
      new ByteBuddy(ClassFileVersion.JAVA_V17)
          .ignore(ElementMatchers.none())
          .with(TypeValidation.DISABLED)
          .with(MethodGraph.Compiler.ForDeclaredMethods.INSTANCE)
          .with(VisibilityBridgeStrategy.Default.NEVER)
          .with(Implementation.Context.Disabled.Factory.INSTANCE);

  private static final String SYSTEM = "actor/ActorSystemImpl";

  /** The packages that every actor system loads, roughly in the order in which it does. */
  private static final List<String> CORE =
      List.of("event/", "scala/", "actor/", "dispatch/", "pattern/", "routing/", "util/");

  /** What is done to a class: by its name in the class file. */
  private final Map<String, Target> targets = new HashMap<>();

  private record Target(@Nullable UnaryOperator<DynamicType.Builder<?>> graft, List<Site> sites) {}

  public Weaver(List<Site> sites) {
    Grafts.BY_CLASS.keySet().forEach(this::targetsFor);
    for (Site site : sites) {
      for (String type : site.hook().in()) {
        targetsFor(type).forEach(target -> target.sites().add(site));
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
        Map.of(),
        Set.of(),
        Map.of());
    // Another agent may have loaded these. Their methods can be hooked, but they can gain no field.
    Set<Class<?>> loaded = new HashSet<>();
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      if (type.getClassLoader() == null && targets.containsKey(Type.getInternalName(type))) {
        loaded.add(type);
      }
    }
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
    Target target = targets.get(name);
    if (target == null || name == null) {
      return null;
    } else if (loader != null && name.endsWith(SYSTEM)) {
      weaveCoreAhead(loader, name.substring(0, name.length() - SYSTEM.length()));
    }
    byte[] ready = WeaveAhead.take(loader, name, bytes);
    return ready != null ? ready : weave(loader, name, bytes, target, Node::unhooked);
  }

  /** A fault is declared only if the class is ever loaded, by weaving it again then. */
  private void weaveCoreAhead(ClassLoader loader, String root) {
    List<String> core = new ArrayList<>();
    for (String part : CORE) {
      for (String name : targets.keySet()) {
        if (name.startsWith(part.startsWith("scala/") ? part : root + part)
            && !name.endsWith(SYSTEM)) {
          core.add(name);
        }
      }
    }
    WeaveAhead.start(
        loader,
        core,
        (name, bytes) -> {
          List<String> faults = new ArrayList<>();
          Target target = Objects.requireNonNull(targets.get(name));
          byte[] woven = weave(loader, name, bytes, target, faults::add);
          return faults.isEmpty() ? woven : null;
        });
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
        return target == null
            ? null
            : weave(loader, name, bytes, new Target(null, target.sites()), Node::unhooked);
      }
    };
  }

  private List<Target> targetsFor(String type) {
    List<Target> result = new ArrayList<>();
    for (String name : Framework.qualify(type)) {
      result.add(
          targets.computeIfAbsent(
              name.replace('.', '/'),
              unused -> new Target(Grafts.BY_CLASS.get(type), new ArrayList<>())));
    }
    return result;
  }

  private static byte @Nullable [] weave(
      @Nullable ClassLoader loader,
      String internalName,
      byte[] bytes,
      Target target,
      Consumer<String> faults) {
    String name = internalName.replace('/', '.');
    try {
      // Where the loader hides the agent, the rewritten class would fail to link.
      if (Class.forName(Carrier.class.getName(), false, loader) != Carrier.class) {
        throw new LinkageError("its class loader has another copy of the agent");
      }
      ClassFileLocator locator =
          new ClassFileLocator.Compound(
              ClassFileLocator.Simple.of(name, bytes), ClassFileLocator.ForClassLoader.of(loader));
      TypePool pool = TypePool.Default.WithLazyResolution.of(locator);
      TypeDescription type = pool.describe(name).resolve();
      DynamicType.Builder<?> builder = BYTE_BUDDY.redefine(type, locator);
      if (target.graft() != null) {
        builder = target.graft().apply(builder);
      }
      for (Site site : target.sites()) {
        if (!type.getDeclaredMethods().filter(site).isEmpty()) {
          builder = builder.visit(site.advice().on(site));
          if (site.hook().probed() != Hook.Probed.NO) {
            builder = builder.visit(site.witness().on(site));
          }
        } else if (!site.hook().optional()) {
          faults.accept(name + " has no method " + String.join(" or ", site.hook().method()));
        }
      }
      return builder.make(pool).getBytes();
    } catch (Throwable failure) {
      faults.accept(name + " could not be hooked: " + failure);
      return null;
    }
  }
}
