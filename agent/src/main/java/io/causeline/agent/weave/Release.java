package io.causeline.agent.weave;

import io.causeline.agent.trace.Framework;
import io.causeline.recorder.base.Privileged;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The class files that one loader has of an {@link Artifact}. They are all tried before the first
 * is changed, since half of an artifact's hooks can harm the application.
 */
final class Release {
  private final ClassLoader loader;
  private final Map<String, String> places = new HashMap<>();

  Release(@Nullable ClassLoader loader) {
    this.loader = Objects.requireNonNullElseGet(loader, ClassLoader::getPlatformClassLoader);
  }

  /** Owns up to each class that is gone or cannot be woven, until one makes the rest useless. */
  boolean fits(Artifact artifact, Collection<Target> targets) {
    String generation = artifact.generation();
    return Privileged.get(
        () ->
            (generation == null || has("", generation))
                && targets.stream()
                    .filter(target -> target.artifact == artifact && target.isChanged())
                    .allMatch(this::fits));
  }

  static boolean isOlderThanHooked(@Nullable ClassLoader loader, Artifact artifact) {
    String generation = Objects.requireNonNull(artifact.generation());
    return Privileged.get(() -> !new Release(loader).has("", generation));
  }

  private boolean fits(Target target) {
    String name = Artifact.asHooksName(target.name);
    String root = target.name.substring(0, target.name.length() - name.length());
    if (!root.isEmpty() && !has(root, "actor.ActorSystem")) {
      return true;
    }
    Predicate<String> holds = sign -> holds(root, sign);
    // Each look-up searches all of the JDK's modules first, so a class gets only one if it can.
    if (target.artifact != Artifact.JDK) {
      try (InputStream file = loader.getResourceAsStream(fileOf(root, name))) {
        if (file != null) {
          return target.tryOut(loader, file.readAllBytes(), signs -> Signs.hold(signs, holds));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return !Signs.isNeeded(name, holds)
        || has(root, name)
        || target.missWhole("this release has no class " + target.name);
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
    return places.computeIfAbsent(
        fileOf(root, name),
        file -> {
          String address = Objects.toString(loader.getResource(file), "");
          return address.substring(0, address.lastIndexOf('/') + 1);
        });
  }

  private static String fileOf(String root, String name) {
    if (name.equals(Signs.SCALA_3)) {
      return root.replace('.', '/') + "actor/ActorSystem.tasty";
    } else if (name.equals(Signs.CATS_FOR_SCALA_3)) {
      return "cats/effect/std/Supervisor.tasty";
    }
    return (Framework.isOutside(name) ? name : root + name).replace('.', '/') + ".class";
  }
}
