package io.causeline.recorder.fields;

import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.fields.Namesakes.Fit;
import io.causeline.wire.OwnClasses;
import io.causeline.wire.TypeNames;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds out from the application's class files which of its classes are messages. */
final class MessageSearch {
  /** A plan does not wait for a search of more classes than this. */
  static final int READ_AT_ONCE_MAX = 1_000;

  private static final long WAIT_MILLIS_MAX = 1_000;

  /** The framework often sends these, so a large application is read for them ahead of time. */
  private static final Set<String> COMMON =
      Set.of("Done", "NotUsed", "Failure", "Success", "Terminated", "ReceiveTimeout");

  private final OwnClasses classes;
  private final SendFinder finder;
  private final WeakReference<@Nullable ClassLoader> loader;
  private final Map<String, Fit> answers = new ConcurrentHashMap<>();
  private volatile Runnable onLateAnswer = () -> {};

  MessageSearch(
      OwnClasses classes, SendFinder finder, WeakReference<@Nullable ClassLoader> loader) {
    this.classes = classes;
    this.finder = finder;
    this.loader = loader;
  }

  void onLateAnswer(Runnable action) {
    onLateAnswer = action;
  }

  /**
   * Begins on those of these classes that have a namesake. It waits for the short searches, so that
   * a plan's first messages are not in doubt.
   */
  void prepareFor(Set<String> names) {
    List<String> small = new ArrayList<>();
    for (String name : names) {
      String simple = TypeNames.simpleName(name);
      if (isLarge(name) && COMMON.contains(simple)) {
        isMessage(name);
      } else if (!isLarge(name)
          && (classes.mayBeFrameworks(simple) || isInJdk(simple))
          && answers.putIfAbsent(name, Fit.MAYBE) == null) {
        small.add(name);
      }
    }
    try {
      if (!small.isEmpty()) {
        begin(small).join(WAIT_MILLIS_MAX);
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  /** Maybe, while the search goes on. The caller, which may be an actor, reads no file. */
  Fit isMessage(String name) {
    Fit known = answers.putIfAbsent(name, Fit.MAYBE);
    if (known != null) {
      return known;
    }
    begin(List.of(name));
    return Fit.MAYBE;
  }

  private Thread begin(List<String> names) {
    Runnable task =
        () -> {
          names.forEach(name -> answers.put(name, search(name)));
          onLateAnswer.run();
        };
    Thread thread = OwnThreads.daemon(task, "causeline-names");
    thread.start();
    return thread;
  }

  private static boolean isInJdk(String simpleName) {
    Module base = Object.class.getModule();
    return base.getPackages().stream()
        .anyMatch(
            it -> it.startsWith("java.") && Class.forName(base, it + '.' + simpleName) != null);
  }

  private boolean isLarge(String name) {
    return classes.countBeside(name) > READ_AT_ONCE_MAX;
  }

  private Fit search(String name) {
    Set<String> types = withSupertypes(name);
    return classes.anyBeside(name, file -> finder.usesAsMessage(file, types, loader.get()))
        ? Fit.YES
        : Fit.NO;
  }

  /** A case of a Scala 3 enum may have no class, but only a field in the enum's companion. */
  private Class<?> classOf(String name) throws ReflectiveOperationException {
    try {
      return Class.forName(name, false, loader.get());
    } catch (ClassNotFoundException perhapsACase) {
      int last = name.lastIndexOf('$') + 1;
      return Class.forName(name.substring(0, last), false, loader.get())
          .getField(name.substring(last))
          .getType();
    }
  }

  private Set<String> withSupertypes(String name) {
    Set<String> names = new HashSet<>(Set.of(name));
    try {
      Supertypes.of(classOf(name)).stream()
          .map(Class::getName)
          .filter(it -> !TypeNames.isFrameworks(it))
          .forEach(names::add);
      return names;
    } catch (ReflectiveOperationException | LinkageError notInThisLoader) {
      return names;
    }
  }
}
