package io.causeline.agent;

import io.causeline.agent.start.AllHooks;
import io.causeline.agent.start.ProbeRunner;
import io.causeline.agent.start.SystemHooks;
import io.causeline.agent.trace.Build;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.services.Library;
import io.causeline.agent.weave.UntestedModules;
import io.causeline.agent.weave.Weaver;
import io.causeline.wire.TypeNames;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/**
 * The main class of {@code causeline agent-check}. It runs under the agent on an application's
 * class path, so the agent's own tests decide. It starts none of the application, and talks to no
 * monitor.
 */
public final class DryRun {
  /** In place of the agent's options. */
  static final String OPTION = "dry-run";

  /** The JVM itself exits with 1 if it cannot start. */
  private static final int WOULD_BE_A_GAP = 3;

  private static final ClassLoader APPLICATION = ClassLoader.getSystemClassLoader();

  /** By a class of each. */
  private static final Map<String, String> MODULES =
      new TreeMap<>(
          Map.of(
              "actor.ActorSystem", "actors",
              "actor.typed.Behavior", "typed actors",
              "cluster.Cluster", "cluster",
              "cluster.sharding.Shard", "sharding",
              "http.scaladsl.HttpExt", "HTTP",
              "persistence.Persistence", "persistence",
              "persistence.query.EventEnvelope", "journals' queries",
              "remote.artery.Association", "Artery",
              "stream.Materializer", "streams"));

  /** A class of each library whose joins give an unknown past. */
  private static final Map<String, String> JOINING =
      new TreeMap<>(
          Map.of(
              "rx.Observable", "RxJava 1",
              "io.reactivex.Flowable", "RxJava 2",
              "io.reactivex.rxjava3.core.Flowable", "RxJava 3",
              "io.smallrye.mutiny.Uni", "Mutiny",
              "io.vertx.core.Future", "Vert.x",
              "monix.execution.Scheduler", "Monix",
              "cats.effect.ContextShift", "cats-effect 2",
              "zio.ZManaged", "ZIO 1"));

  private DryRun() {}

  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    List<String> recorded = new ArrayList<>();
    for (String root : TypeNames.ROOTS) {
      if (has(root + "actor.ActorSystem")) {
        try {
          recorded.add(check(root) + ": " + modules(root));
        } catch (LinkageError incomplete) {
          Node.blind("the framework cannot be loaded from this class path: " + incomplete);
        }
      }
    }
    if (recorded.isEmpty() && Node.blindedBy().isEmpty()) {
      Node.blind("the class path has neither Pekko nor Akka under its own package");
    }
    Set<String> reasons = Node.blindedBy();
    reasons.forEach(System.out::println);
    if (reasons.isEmpty()) {
      recorded.forEach(System.out::println);
      describeLibraries();
      System.out.println(
          "not checked: classic remoting or a scheduler that is chosen outside application.conf");
    }
    System.exit(reasons.isEmpty() ? 0 : WOULD_BE_A_GAP);
  }

  private static Build check(String root) throws IOException, ReflectiveOperationException {
    Class<?> system = load(root + "actor.ActorSystem");
    String version = (String) load(root + "Version").getMethod("current").invoke(null);
    Build build = Build.of(system, version);
    String refusal = build.refusal();
    if (refusal != null) {
      Node.blind(refusal);
      return build;
    }
    loadAll(new Weaver(AllHooks.list()).classNames());
    UntestedModules.noteBuild(build);
    if (build.scala().equals("3") || build.isPekko2()) {
      loadAll(untestedClasses());
    }
    checkSettings(root.equals("akka.") ? root : "pekko.");
    if (Node.blindedBy().isEmpty()) {
      ProbeRunner.probe(system, AllHooks.list(), 0);
    }
    return build;
  }

  private static String modules(String root) {
    return MODULES.entrySet().stream()
        .filter(module -> has(root + module.getKey()))
        .map(Map.Entry::getValue)
        .collect(Collectors.joining(", "));
  }

  /** The agent judges each class as it loads. */
  private static void loadAll(Collection<String> internalNames) {
    for (String name : internalNames) {
      try {
        load(name.replace('/', '.'));
      } catch (ClassNotFoundException | NoClassDefFoundError absent) {
        // The application cannot use it either.
      }
    }
  }

  private static List<String> untestedClasses() throws IOException {
    List<String> files = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path path = Path.of(entry);
      if (Files.isDirectory(path)) {
        try (Stream<Path> all = Files.walk(path)) {
          all.forEach(file -> files.add(path.relativize(file).toString()));
        }
      } else {
        try (ZipFile jar = new ZipFile(entry)) {
          jar.stream().forEach(file -> files.add(file.getName()));
        }
      }
    }
    return files.stream()
        .filter(file -> file.matches("[^$]*\\.class") && UntestedModules.of(file) != null)
        .map(file -> file.substring(0, file.lastIndexOf('.')))
        .toList();
  }

  /** The probe's actor system has none of the application's settings. */
  private static void checkSettings(String prefix) throws ReflectiveOperationException {
    if (setting(prefix + "remote.artery.enabled").matches("off|false|no")) {
      Node.blind(SystemHooks.CLASSIC_REMOTING);
    }
    String scheduler = setting(prefix + "scheduler.implementation");
    if (has(scheduler)) {
      SystemHooks.checkScheduler(load(scheduler));
    }
  }

  /** Empty unless {@code application.conf} gives it a value. */
  private static String setting(String path) throws ReflectiveOperationException {
    try {
      Object config =
          load("com.typesafe.config.ConfigFactory").getMethod("defaultApplication").invoke(null);
      Class<?> type = load("com.typesafe.config.Config");
      Class<?> options = load("com.typesafe.config.ConfigResolveOptions");
      Object lenient =
          options
              .getMethod("setAllowUnresolved", boolean.class)
              .invoke(options.getMethod("defaults").invoke(null), true);
      Object resolved = type.getMethod("resolve", options).invoke(config, lenient);
      return (String) type.getMethod("getString", String.class).invoke(resolved, path);
    } catch (InvocationTargetException | ClassNotFoundException notGiven) {
      return "";
    }
  }

  private static void describeLibraries() throws IOException {
    try (InputStream file = APPLICATION.getResourceAsStream("kafka/kafka-version.properties")) {
      if (file != null) {
        Properties kafka = new Properties();
        kafka.load(file);
        String version = kafka.getProperty("version", "unknown");
        Library.KAFKA.checkVersion(version);
        describe("kafka-clients " + version, Library.KAFKA);
      }
    }
    if (has("com.google.common.util.concurrent.AbstractFuture")) {
      describe("Guava", Library.GUAVA);
    }
    if (has("cats.effect.IOFiber")) {
      describe("cats-effect", Library.CATS);
    }
    if (has("zio.internal.FiberRuntime")) {
      describe("ZIO", Library.ZIO);
    }
    if (has("reactor.core.publisher.Flux")) {
      describe("Reactor", Library.REACTOR);
    }
    if (has("kotlinx.coroutines.Job")) {
      System.out.println("Kotlin's coroutines: order through them is unknown");
    }
    JOINING.forEach(
        (type, name) -> {
          if (has(type)) {
            System.out.println(
                name + ": its tasks are recorded, and order through its joins is unknown");
          }
        });
    if (has("io.grpc.internal.ClientCallImpl")) {
      describe("grpc-java", Library.GRPC);
    }
    if (has("play.core.server.Server") || has("org.asynchttpclient.AsyncHttpClient")) {
      describe("Play or AsyncHttpClient", Library.PLAY);
    }
    if (Framework.qualify("http.scaladsl.HttpExt").stream().anyMatch(DryRun::has)) {
      describe("the framework's HTTP", Library.FRAMEWORK_HTTP);
    }
  }

  private static void describe(String name, Library library) {
    System.out.println(
        name
            + ": order through it is "
            + (library.isUnderstood()
                ? "recorded"
                : "unknown, since the agent does not know this version"));
  }

  private static boolean has(String className) {
    return APPLICATION.getResource(className.replace('.', '/') + ".class") != null;
  }

  private static Class<?> load(String name) throws ClassNotFoundException {
    return Class.forName(name, false, APPLICATION);
  }
}
