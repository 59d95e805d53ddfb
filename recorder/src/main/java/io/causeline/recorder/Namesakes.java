package io.causeline.recorder;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.OwnClasses;
import io.causeline.wire.TypeNames;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Says what a name means that fits both one of the application's classes and the framework's. It
 * means the application's if that is a message. If nothing shows that, as for a state {@code Done},
 * the rule may mean either.
 */
final class Namesakes {
  static final Namesakes NONE = new Namesakes(Set.of(), null, null, new ConcurrentHashMap<>());

  /** Whether a name stands for a class. */
  enum Fit {
    NO,
    MAYBE,
    YES
  }

  private final Set<String> own;
  private final @Nullable OwnClasses classPath;
  private final @Nullable SendFinder finder;
  private final Map<String, Boolean> isMessage;
  private final Set<String> said = ConcurrentHashMap.newKeySet();

  /** What is found out about each of the application's classes is kept in {@code isMessage}. */
  Namesakes(
      Set<String> own,
      @Nullable OwnClasses classPath,
      @Nullable SendFinder finder,
      Map<String, Boolean> isMessage) {
    this.own = own;
    this.classPath = classPath;
    this.finder = finder;
    this.isMessage = isMessage;
  }

  /** For a name that fits this ancestor of a message's class. */
  Fit fit(String written, String ancestor, Class<?> type, CapturePlan plan) {
    if (TypeNames.matches(written, ancestor, own)) {
      return Fit.YES;
    }
    List<String> namesakes =
        own.stream().filter(it -> TypeNames.matches(written, it)).sorted().toList();
    boolean hidden =
        readsAbsentField(written, type, plan)
            || namesakes.stream().anyMatch(it -> isMessage.computeIfAbsent(it, this::search));
    if (said.add(written)) {
      String meaning = hidden ? "means %s, and does not match %s" : "may mean %s, or %s";
      Log.warn(
          ("in the rules, '%s' " + meaning + ". Write the package of the one you mean")
              .formatted(written, String.join(" or ", namesakes), ancestor));
    }
    return hidden ? Fit.NO : Fit.MAYBE;
  }

  private static boolean readsAbsentField(String written, Class<?> type, CapturePlan plan) {
    return plan.captures().stream()
        .filter(capture -> written.equals(capture.type()))
        .flatMap(capture -> capture.fields().stream())
        .anyMatch(path -> new FieldPath(type, path).isAbsent());
  }

  /** It reads the application's class files, on the thread that first meets the framework's. */
  private boolean search(String namesake) {
    SendFinder sends = finder;
    Set<String> types = withSupertypes(namesake);
    return classPath != null
        && sends != null
        && classPath.anyBeside(namesake, file -> sends.usesAsMessage(file, types));
  }

  private static Set<String> withSupertypes(String name) {
    Set<String> names = new HashSet<>(Set.of(name));
    try {
      ClassLoader loader = Thread.currentThread().getContextClassLoader();
      Supertypes.of(Class.forName(name, false, loader)).stream()
          .map(Class::getName)
          .filter(it -> !TypeNames.isFrameworks(it))
          .forEach(names::add);
      return names;
    } catch (ClassNotFoundException | LinkageError notInThisLoader) {
      return names;
    }
  }
}
