package io.causeline.agent.trace.code;

import io.causeline.recorder.base.Privileged;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The classes on the running thread's stack. */
public final class Callers {
  /** A method reference, as in {@code threads.forEach(Thread::start)}, has only a hidden frame. */
  private static final StackWalker WALKER =
      Privileged.get(
          () ->
              StackWalker.getInstance(
                  Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES)));

  private Callers() {}

  /** The innermost that passes this test. */
  public static Optional<Class<?>> first(Predicate<Class<?>> wanted) {
    return walk(
        frames -> frames.<Class<?>>map(StackFrame::getDeclaringClass).filter(wanted).findFirst());
  }

  /** Works something out from the frames, which begin with the innermost call. */
  public static <T> T walk(Function<Stream<StackFrame>, T> reader) {
    return WALKER.walk(
        frames -> reader.apply(frames.dropWhile(it -> it.getDeclaringClass() == Callers.class)));
  }
}
