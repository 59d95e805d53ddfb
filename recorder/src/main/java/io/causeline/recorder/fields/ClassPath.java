package io.causeline.recorder.fields;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.OwnClasses;
import io.causeline.wire.TypeNames;
import java.io.File;
import java.lang.ref.WeakReference;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The application's classes that the rules' names could mean. It is read once for each name. */
public final class ClassPath {
  private final List<Path> places = new ArrayList<>();
  private final List<URL> innerJars = new ArrayList<>();
  private final Set<String> namesSought = new HashSet<>();
  private final Map<String, Boolean> hasClass = new HashMap<>();
  private final Map<String, Boolean> hasAny = new HashMap<>();
  private final Set<String> found = new HashSet<>();
  private final WeakReference<@Nullable ClassLoader> loader;
  private @Nullable MessageSearch search;
  private @Nullable OwnClasses classes;
  private boolean hasUnlistedPlace;

  /** The JVM's own places, and those that this loader and its parents name. */
  public ClassPath(@Nullable ClassLoader loader) {
    this.loader = new WeakReference<>(loader);
    for (ClassLoader at = loader; at != null; at = at.getParent()) {
      for (URL url : at instanceof URLClassLoader some ? some.getURLs() : new URL[0]) {
        try {
          if (url.getProtocol().equals("file")) {
            places.add(Path.of(url.toURI()));
          } else if (url.getProtocol().equals("jar")
              && url.getPath().matches(".*!/(WEB-INF/classes/)?")) {
            innerJars.add(url);
          } else {
            hasUnlistedPlace = true;
          }
        } catch (URISyntaxException | IllegalArgumentException unescapedOrRelative) {
          places.add(Path.of(url.getPath()).toAbsolutePath());
        }
      }
    }
    for (String place : System.getProperty("java.class.path", "").split(File.pathSeparator, -1)) {
      if (!place.isEmpty()) {
        places.add(Path.of(place).toAbsolutePath());
      }
    }
    for (var module : ModuleLayer.boot().configuration().modules()) {
      var location = module.reference().location().orElse(null);
      if (location != null && "file".equals(location.getScheme())) {
        places.add(Path.of(location));
      }
    }
  }

  /** Call it while there is nothing else to do, since the first actor system waits for its plan. */
  public OwnClasses list() {
    if (classes == null) {
      classes = new OwnClasses(places, innerJars);
    }
    return classes;
  }

  /** Those of the plan's names for messages that fit some class. */
  public List<String> namesWithAClass(CapturePlan plan) {
    return plan.captures().stream()
        .flatMap(capture -> Stream.ofNullable(capture.type()))
        .filter(written -> hasClass.computeIfAbsent(written, this::hasClassFor))
        .toList();
  }

  private boolean hasClassFor(String written) {
    String inJdk = written.contains(".") ? written : "java.lang." + written;
    return written.endsWith(TypeNames.FAILED_REPLY)
        || list().hasAnyNamed(written)
        || Class.forName(Object.class.getModule(), inJdk) != null;
  }

  /**
   * A container's loader may name no places. If it has the framework, and the listing does not,
   * then the listing lacks the application too.
   */
  private boolean mayLackClasses() {
    ClassLoader used = loader.get();
    return hasUnlistedPlace
        || list().isCutShort()
        || (used != null
            && !list().mayBeFrameworks("ActorSystem")
            && TypeNames.ROOTS.stream()
                .map(root -> root.replace('.', '/') + "actor/ActorSystem.class")
                .anyMatch(file -> used.getResource(file) != null));
  }

  /** Whether a name fits any class at all: a library's, the framework's or the JDK's too. */
  public boolean has(String written) {
    return hasAny.computeIfAbsent(
        written,
        name -> name.endsWith(TypeNames.FAILED_REPLY) || list().hasAny(name) || isInJdk(name));
  }

  private static boolean isInJdk(String written) {
    String nested = written.replace('.', '$');
    Module base = Object.class.getModule();
    return (written.startsWith("java")
            && ModuleLayer.boot().modules().stream()
                .anyMatch(it -> Class.forName(it, written) != null))
        || base.getPackages().stream()
            .filter(base::isExported)
            .anyMatch(in -> Class.forName(base, in + "." + nested) != null);
  }

  public Namesakes namesakesFor(CapturePlan plan, @Nullable SendFinder finder) {
    Set<String> names = new HashSet<>();
    for (CapturePlan.Capture capture : plan.captures()) {
      if (capture.type() != null && namesSought.add(TypeNames.simpleName(capture.type()))) {
        names.add(TypeNames.simpleName(capture.type()));
      }
    }
    if (!names.isEmpty()) {
      found.addAll(list().named(names));
      if (mayLackClasses()) {
        names.forEach(name -> found.add("(a class in a place that could not be listed)." + name));
      }
    }
    if (search == null && finder != null) {
      search = new MessageSearch(list(), finder, loader);
    }
    if (search != null) {
      search.prepareFor(found);
    }
    return new Namesakes(Set.copyOf(found), search);
  }
}
