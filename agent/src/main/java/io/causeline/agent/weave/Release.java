package io.causeline.agent.weave;

import io.causeline.agent.trace.Framework;
import io.causeline.recorder.base.Privileged;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The class files that one loader has of an {@link Artifact}. They are all tried before the first
 * is changed, since half of an artifact's hooks can harm the application.
 */
final class Release {
  private final ClassLoader loader;
  private final Map<String, String> places = new ConcurrentHashMap<>();

  // For the thread that rehearses.
  private volatile boolean isAskedFor;
  private volatile boolean isJudged;

  Release(@Nullable ClassLoader loader) {
    this.loader = Objects.requireNonNullElseGet(loader, ClassLoader::getPlatformClassLoader);
  }

  /** Owns up to each class that is gone or cannot be woven, until one makes the rest useless. */
  boolean fits(Artifact artifact, Collection<Target> targets) {
    String generation = artifact.generation();
    isAskedFor |= artifact == Artifact.FRAMEWORK;
    boolean fits =
        Privileged.get(
            () ->
                (generation == null || has("", generation))
                    && changedOf(artifact, targets).stream().allMatch(this::fits));
    isJudged |= artifact == Artifact.FRAMEWORK;
    return fits;
  }

  private static List<Target> changedOf(Artifact artifact, Collection<Target> targets) {
    return targets.stream()
        .filter(target -> target.artifact == artifact && target.isChanged())
        .toList();
  }

  /**
   * Weaves the framework's classes on a spare thread, so that {@link #fits} finds them done. That
   * method waits for nothing, and does what is left from the other end. Until it is called, the
   * application may still be setting up the JDK's security, so no digest is made.
   */
  void rehearse(Collection<Target> targets) {
    List<Target> left = new ArrayList<>(changedOf(Artifact.FRAMEWORK, targets));
    Collections.reverse(left);
    try {
      for (boolean digests : new boolean[] {false, true}) {
        for (Target target : left) {
          if (!isJudged && target.needsDigest() == digests && (isAskedFor || !digests)) {
            rehearse(target);
          }
        }
      }
    } catch (IOException | ReflectiveOperationException | RuntimeException | Error failure) {
      // The real trial will meet it too, and own up.
      return;
    }
  }

  private void rehearse(Target target) throws IOException, ClassNotFoundException {
    String name = Artifact.asHooksName(target.name);
    String root = rootOf(target);
    if (has(root, "actor.ActorSystem") && has(root, name) && target.rehearsed(loader) == null) {
      byte[] bytes = read(root, name);
      if (bytes != null) {
        target.rehearse(loader, bytes);
      }
    }
  }

  boolean isOf(@Nullable ClassLoader other) {
    return loader == other;
  }

  static boolean isOlderThanHooked(@Nullable ClassLoader loader, Artifact artifact) {
    String generation = Objects.requireNonNull(artifact.generation());
    return Privileged.get(() -> !new Release(loader).has("", generation));
  }

  private boolean fits(Target target) {
    String name = Artifact.asHooksName(target.name);
    String root = rootOf(target);
    if (!root.isEmpty() && !has(root, "actor.ActorSystem")) {
      return true;
    } else if (!has(root, name)) {
      return !Signs.isNeeded(name, sign -> holds(root, sign))
          || target.missWhole("this release has no class " + target.name);
    } else if (target.artifact == Artifact.JDK) {
      return true;
    }
    try {
      byte[] known = target.rehearsed(loader);
      byte[] bytes = known != null ? known : read(root, name);
      return bytes == null || target.tryOut(loader, bytes, sign -> holds(root, sign));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String rootOf(Target target) {
    int below = Artifact.asHooksName(target.name).length();
    return target.name.substring(0, target.name.length() - below);
  }

  private byte @Nullable [] read(String root, String name) throws IOException {
    try (InputStream file = loader.getResourceAsStream(fileOf(root, name))) {
      return file == null ? null : file.readAllBytes();
    }
  }

  /** A second release further down the class path does not count for a class that it hides. */
  private boolean holds(String root, String sign) {
    int nesting = sign.indexOf('$');
    String outer = nesting < 0 ? "" : placeOf(root, sign.substring(0, nesting));
    return outer.isEmpty() ? has(root, sign) : outer.equals(placeOf(root, sign));
  }

  private boolean has(String root, String name) {
    return !placeOf(root, name).isEmpty();
  }

  /** The address of the folder that has the class; empty if there is none. */
  private String placeOf(String root, String name) {
    String file = fileOf(root, name);
    String place = places.get(file);
    if (place == null) {
      // No lock is held meanwhile, since the loader may take its own.
      String address = Objects.toString(loader.getResource(file), "");
      place = address.substring(0, address.lastIndexOf('/') + 1);
      places.put(file, place);
    }
    return place;
  }

  private static String fileOf(String root, String name) {
    if (name.equals(Signs.SCALA_3)) {
      return root.replace('.', '/') + "actor/ActorSystem.tasty";
    }
    return (Framework.isOutside(name) ? name : root + name).replace('.', '/') + ".class";
  }
}
