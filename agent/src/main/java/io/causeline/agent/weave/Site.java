package io.causeline.agent.weave;

import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** One hook: the methods that it matches, its advice, and whether it has been seen to fire. */
public final class Site {
  @Stable private static final boolean[] FIRED = new boolean[1024];
  private static final int NO_CODE = Opcodes.ACC_ABSTRACT | Opcodes.ACC_NATIVE;

  private final int number;
  private final Class<?> code;
  private final Hook hook;
  private final List<MethodEntry> entries = new ArrayList<>();
  private final List<String> methods = new ArrayList<>();

  public Site(int number, Class<?> code) {
    this.number = Objects.checkIndex(number, FIRED.length);
    this.code = code;
    hook = Objects.requireNonNull(code.getAnnotation(Hook.class));
    for (String written : hook.method()) {
      MethodEntry entry = MethodEntry.parse(written);
      entries.add(entry);
      methods.addAll(entry.names());
    }
  }

  public Hook hook() {
    return hook;
  }

  public String name() {
    return code.getSimpleName();
  }

  public boolean hasFired() {
    return FIRED[number];
  }

  /** What it needs of a class, besides these methods that it was woven into. */
  List<String> missing(String className, Set<String> hooked, Predicate<String> has) {
    List<String> missing = new ArrayList<>();
    for (MethodEntry entry : entries) {
      if (entry.isMissing(className, hooked)
          && (hook.neededWith().isEmpty() || has.test(hook.neededWith()))) {
        String inside = hook.at().isEmpty() ? "" : " that uses " + hook.at();
        missing.add(String.join(" or ", entry.names()) + inside);
      }
    }
    return missing;
  }

  static String plainName(String method) {
    int prefix = method.lastIndexOf("$$");
    return prefix < 0 ? method : method.substring(prefix + 2);
  }

  /** The name in {@link Hook#method} that fits a method's, or null. */
  @Nullable String nameFor(String method) {
    String found = null;
    for (String name : methods) {
      if (name.startsWith("!") && fits(name.substring(1), method)) {
        return null;
      } else if (found == null && fits(name, method)) {
        found = name;
      }
    }
    return found;
  }

  private static boolean fits(String written, String method) {
    if (!written.contains("*")) {
      return written.equals(plainName(method));
    }
    return !method.startsWith("<")
        && method.matches(Pattern.quote(written).replace("*", "\\E.*\\Q"));
  }

  boolean matches(int access, String name, String descriptor) {
    if ((access & NO_CODE) != 0 || nameFor(name) == null) {
      return false;
    }
    Type[] parameters = Type.getArgumentTypes(descriptor);
    return (hook.arity() < 0 || parameters.length == hook.arity())
        && (hook.first().isEmpty()
            || (parameters.length > 0
                && ("." + parameters[0].getClassName()).endsWith("." + hook.first())))
        && (hook.runnableAt() < 0
            || parameters[hook.runnableAt()].equals(Type.getType(Runnable.class)));
  }

  /** Whether {@link Hook#at} names this member, as {@link Outline#memberOf} gives it. */
  boolean isAt(String member) {
    return Stream.of(hook.at().split("\\|"))
        .anyMatch(name -> member.endsWith(name.contains(".") ? name : "." + name));
  }

  /** Whether the advice takes the hooked method's receiver, or a field of it. */
  boolean needsThis() {
    return Stream.of(enter(), exit())
        .filter(Objects::nonNull)
        .flatMap(advice -> Stream.of(advice.getParameterAnnotations()))
        .anyMatch(marks -> HookedMethod.isOfThis(marks[0]));
  }

  @Nullable Method enter() {
    return marked(Advice.OnMethodEnter.class);
  }

  @Nullable Method exit() {
    return marked(Advice.OnMethodExit.class);
  }

  private @Nullable Method marked(Class<? extends Annotation> mark) {
    for (Class<?> type = code; type != Object.class; type = type.getSuperclass()) {
      for (Method method : type.getDeclaredMethods()) {
        if (method.isAnnotationPresent(mark)) {
          return method;
        }
      }
    }
    return null;
  }

  /** Adds the call that shows the start-up probe that the hooked method really runs. */
  void noteFiring(Bytecode atEntry) {
    if (hook.probed() != Hook.Probed.NO) {
      atEntry.iconst(number);
      atEntry.invokestatic(Type.getInternalName(Site.class), "fired", "(I)V", false);
    }
  }

  /** Only woven code calls this. */
  @ForceInline
  public static void fired(int number) {
    if (!FIRED[number]) {
      FIRED[number] = true;
    }
  }
}
