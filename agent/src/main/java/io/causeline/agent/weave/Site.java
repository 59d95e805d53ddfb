package io.causeline.agent.weave;

import io.causeline.agent.trace.Node;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.List;
import java.util.Objects;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.description.type.TypeList;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.implementation.bytecode.assign.Assigner;
import net.bytebuddy.implementation.bytecode.member.MethodInvocation;
import net.bytebuddy.matcher.ElementMatcher;
import net.bytebuddy.matcher.ElementMatchers;
import org.jspecify.annotations.Nullable;

/** One hook: the methods that it matches, its advice, and whether it has been seen to fire. */
public final class Site implements ElementMatcher<MethodDescription> {
  private static final boolean[] FIRED = new boolean[128];

  /** Every error in a hook, a linkage error included, ends here instead of in the application. */
  private static final Advice.ExceptionHandler TO_LOSS =
      new Advice.ExceptionHandler.Simple(
          MethodInvocation.invoke(
              TypeDescription.ForLoadedType.of(Node.class)
                  .getDeclaredMethods()
                  .filter(ElementMatchers.named("hookFailed"))
                  .getOnly()));

  private final int number;
  private final Class<?> code;
  private final Hook hook;

  public Site(int number, Class<?> code) {
    this.number = Objects.checkIndex(number, FIRED.length);
    this.code = code;
    this.hook = Objects.requireNonNull(code.getAnnotation(Hook.class));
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

  @Override
  public boolean matches(@Nullable MethodDescription method) {
    if (method == null || method.isBridge() || method.isAbstract()) {
      return false;
    }
    String name = method.getInternalName();
    int prefix = name.lastIndexOf("$$");
    if (!List.of(hook.method()).contains(prefix < 0 ? name : name.substring(prefix + 2))) {
      return false;
    }
    TypeList parameters = method.getParameters().asTypeList().asErasures();
    return (hook.arity() < 0 || parameters.size() == hook.arity())
        && (hook.first().isEmpty() || parameters.get(0).getName().endsWith("." + hook.first()))
        && (hook.runnableAt() < 0 || parameters.get(hook.runnableAt()).represents(Runnable.class));
  }

  Advice advice() {
    return adviceOf(code);
  }

  static Advice adviceOf(Class<?> code) {
    Advice.WithCustomMapping mapping =
        Advice.withCustomMapping().with(new Advice.AssignReturned.Factory());
    ClassFileLocator unneeded = ClassFileLocator.NoOp.INSTANCE;
    // Byte Buddy sees only declared methods, and a hook may inherit its exit.
    Class<?> base = code.getSuperclass();
    return (base == Object.class ? mapping.to(code, unneeded) : mapping.to(code, base, unneeded))
        .withAssigner(
            (source, target, typing) ->
                Assigner.DEFAULT.assign(source, target, Assigner.Typing.DYNAMIC))
        .withExceptionHandler(TO_LOSS);
  }

  /** Advice that notes, for the start-up probe, that the hooked method really runs. */
  Advice witness() {
    return Advice.withCustomMapping()
        .bind(SiteNumber.class, number)
        .to(Witness.class, ClassFileLocator.NoOp.INSTANCE);
  }

  @Retention(RetentionPolicy.RUNTIME)
  @interface SiteNumber {}

  /** See {@link #witness}. */
  public static final class Witness {
    private Witness() {}

    @Advice.OnMethodEnter(inline = false)
    public static void enter(@SiteNumber int number) {
      if (!FIRED[number]) {
        FIRED[number] = true;
      }
    }
  }
}
