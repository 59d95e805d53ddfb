package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.base.Privileged;
import java.io.IOException;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells from a typed actor's first behavior in which class it is written. */
public final class FirstBehavior {
  /**
   * What a class's code does.
   *
   * @param builds whether it makes a behavior out of handlers
   * @param uses the internal names of the classes whose methods and fields it uses
   */
  private record Code(boolean builds, Set<String> uses) {}

  private static final ClassFacts<Code> CODE = ClassFacts.from(FirstBehavior::read);

  /** Only an instance of a lambda tells what it refers to, so these are filled later. */
  private static final ClassFacts<AtomicReference<@Nullable Optional<Class<?>>>> REFERRED =
      ClassFacts.from(type -> new AtomicReference<>());

  private FirstBehavior() {}

  /** Null if that cannot be told, as for a function that is a dynamic proxy. */
  public static @Nullable Class<?> authorOf(Object behavior) {
    Set<Class<?>> authors = Authors.ofHandlers(behavior);
    Class<?> referred = authors.size() == 1 ? referredBy(Authors.innermost(behavior)) : null;
    if (referred != null && !referred.isAssignableFrom(authors.iterator().next())) {
      return Authors.named(referred);
    }
    Class<?> author = authors.size() == 1 ? authors.iterator().next() : builderAmong(authors);
    return author == null || Proxy.isProxyClass(author) ? null : author;
  }

  /**
   * The class that has a set-up's code, which for a method reference is not the one that names it.
   * Null for any other function.
   */
  private static @Nullable Class<?> referredBy(@Nullable Object function) {
    if (function == null
        || !function.getClass().isHidden()
        || !(function instanceof Serializable)) {
      return null;
    }
    return REFERRED
        .get(function.getClass())
        .updateAndGet(known -> known != null ? known : Privileged.get(() -> describe(function)))
        .orElse(null);
  }

  private static Optional<Class<?>> describe(Object function) {
    try {
      SerializedLambda lambda = Reflect.describe(function);
      String name = lambda.getImplClass().replace('/', '.');
      Class<?> type = Class.forName(name, false, function.getClass().getClassLoader());
      boolean isSetUp =
          lambda.getInstantiatedMethodType().matches("\\(L[^;]*dsl/ActorContext;\\).*");
      boolean isReference = !lambda.getImplMethodName().matches(".*(lambda\\$|\\$anonfun).*");
      return isSetUp
              && isReference
              && !type.isInterface()
              && !Framework.owns(type)
              && !Framework.isPlatform(name)
          ? Optional.of(type)
          : Optional.empty();
    } catch (ReflectiveOperationException | LinkageError unreadable) {
      return Optional.empty();
    }
  }

  /** Handlers may be borrowed from other classes. The author is the one that puts them together. */
  private static @Nullable Class<?> builderAmong(Set<Class<?>> authors) {
    List<Class<?>> builders = authors.stream().filter(it -> CODE.get(it).builds).toList();
    if (builders.size() > 1) {
      builders = builders.stream().filter(it -> usesAnother(it, authors)).toList();
    }
    return builders.size() == 1 ? builders.get(0) : null;
  }

  private static boolean usesAnother(Class<?> type, Set<Class<?>> authors) {
    return authors.stream()
        .anyMatch(
            other -> other != type && CODE.get(type).uses.contains(Type.getInternalName(other)));
  }

  private static Code read(Class<?> type) {
    boolean builds = false;
    Set<String> uses = new HashSet<>();
    try {
      for (MethodNode method : Forecast.parse(type).methods) {
        for (AbstractInsnNode step : method.instructions) {
          if (step instanceof MethodInsnNode call) {
            uses.add(call.owner);
            builds |= buildsBehavior(call);
          } else if (step instanceof FieldInsnNode field) {
            uses.add(field.owner);
          }
        }
      }
    } catch (IOException | RuntimeException unreadable) {
      // It may be the one, so no other is taken to be.
      return new Code(true, Set.of());
    }
    return new Code(builds, uses);
  }

  private static boolean buildsBehavior(MethodInsnNode call) {
    return (call.owner.endsWith("/typed/javadsl/BehaviorBuilder") && call.name.equals("build"))
        || (call.owner.endsWith("/typed/scaladsl/Behaviors$") && call.name.startsWith("receive"));
  }
}
