package io.causeline.recorder.fields;

import io.causeline.recorder.Privileged;
import io.causeline.recorder.fields.Namesakes.Fit;
import io.causeline.recorder.shipping.Sender;
import io.causeline.wire.OwnClasses;
import io.causeline.wire.TypeNames;
import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds out from the application's class files which of its classes are messages. */
final class MessageSearch {
  /** More classes than this are read by a thread of the agent's, so that no actor waits. */
  static final int READ_AT_ONCE_MAX = 1_000;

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

  void prepareFor(String name) {
    if (COMMON.contains(TypeNames.simpleName(name)) && isLarge(name)) {
      isMessage(name);
    }
  }

  /** Maybe, while the search goes on. */
  Fit isMessage(String name) {
    if (!isLarge(name)) {
      return Privileged.get(() -> answers.computeIfAbsent(name, this::search));
    }
    Fit known = answers.putIfAbsent(name, Fit.MAYBE);
    if (known != null) {
      return known;
    }
    Runnable task =
        () -> {
          answers.put(name, search(name));
          onLateAnswer.run();
        };
    Sender.daemon(task, "causeline-names").start();
    return Fit.MAYBE;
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
