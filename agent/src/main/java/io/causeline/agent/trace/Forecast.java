package io.causeline.agent.trace;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Reads a typed set-up's code for the {@code AbstractBehavior} that it is going to make. What the
 * set-up sends before that needs a kind at once. The recorder owns up if a forecast proves wrong.
 */
final class Forecast {
  private static final int METHODS_MAX = 64;
  private static final List<String> NESTING = List.of("setup", "withTimers", "withStash");

  private static final List<String> WRAPPING = List.of("onFailure", "onAnyFailure", "narrow");
  private static final List<String> OPAQUE_MAKERS =
      List.of("apply", "get", "getInstance", "getBean");

  private static final ClassFacts<AtomicReference<@Nullable Set<Class<?>>>> KNOWN =
      ClassFacts.from(type -> new AtomicReference<>());

  private final @Nullable ClassLoader loader;
  private final Set<String> methodsRead = new HashSet<>();
  private final Set<Class<?>> made = new HashSet<>();
  private boolean mayMakeNone;

  private Forecast(@Nullable ClassLoader loader) {
    this.loader = loader;
  }

  /**
   * The behaviors' classes that this function may make for its own actor. {@code Object} stands for
   * any.
   */
  static Set<Class<?>> of(Object setUp) {
    AtomicReference<@Nullable Set<Class<?>>> known = KNOWN.get(setUp.getClass());
    Set<Class<?>> made = known.get();
    if (made == null) {
      made = new Forecast(setUp.getClass().getClassLoader()).read(setUp);
      known.set(made);
    }
    return made;
  }

  private Set<Class<?>> read(Object function) {
    try {
      if (function.getClass().isHidden()) {
        // The lambdas of both languages' interfaces are serializable, and so name their method.
        Method describe = function.getClass().getDeclaredMethod("writeReplace");
        describe.setAccessible(true);
        var lambda = (SerializedLambda) describe.invoke(function);
        follow(lambda.getImplClass(), lambda.getImplMethodName(), lambda.getImplMethodSignature());
      } else {
        follow(Type.getInternalName(function.getClass()), "apply", "");
      }
      return mayMakeNone && !made.isEmpty() ? Set.of(Object.class) : made;
    } catch (ReflectiveOperationException
        | IOException
        | RuntimeException
        | LinkageError unreadable) {
      return Set.of();
    }
  }

  /** An empty descriptor stands for any. */
  private void follow(String owner, String name, String descriptor)
      throws IOException, ClassNotFoundException {
    if (methodsRead.size() == METHODS_MAX || !methodsRead.add(owner + name + descriptor)) {
      return;
    }
    Class<?> type = load(owner);
    if (Framework.owns(type) || Framework.isPlatform(type.getName())) {
      return;
    } else if (name.equals("<init>")) {
      note(type);
      return;
    }
    for (MethodNode method : parse(type).methods) {
      if (method.name.equals(name) && method.desc.startsWith(descriptor)) {
        read(method);
      }
    }
  }

  private void read(MethodNode method) throws IOException, ClassNotFoundException {
    Type result = Type.getReturnType(method.desc);
    if (method.instructions.size() == 0 && result.getSort() == Type.OBJECT) {
      // A factory that a container implements.
      note(load(result.getInternalName()));
    }
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call && takesContext(call)) {
        follow(call.owner, call.name, call.desc);
      } else if (returnsWhatAFunctionMade(step)) {
        made.add(Object.class);
      } else if (returnsAnotherBehavior(step)) {
        mayMakeNone = true;
      } else if (step instanceof InvokeDynamicInsnNode lambda
          && isNestedSetUp(lambda)
          && lambda.bsmArgs[1] instanceof Handle body) {
        follow(body.getOwner(), body.getName(), body.getDesc());
      }
    }
  }

  /** A behavior cannot be made without the actor's own context. */
  private static boolean takesContext(MethodInsnNode call) {
    return call.desc.substring(0, call.desc.indexOf(')')).contains("dsl/ActorContext;");
  }

  /** Whether some path ends in a behavior that is neither made with the context nor a wrapper. */
  private static boolean returnsAnotherBehavior(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && call.desc.matches("(?!\\(.*Behavior;.*\\)).*(Behavior|Receive);")
        && !NESTING.contains(call.name)
        && !WRAPPING.contains(call.name)
        && (call.getNext().getOpcode() == Opcodes.ARETURN
            || call.getNext().getOpcode() == Opcodes.GOTO
            || call.getNext() instanceof LabelNode);
  }

  /** Such a result is cast, since the function's or the injector's method is generic. */
  private static boolean returnsWhatAFunctionMade(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && OPAQUE_MAKERS.contains(call.name)
        && call.desc.endsWith(")Ljava/lang/Object;")
        && call.getNext().getOpcode() == Opcodes.CHECKCAST
        && call.getNext().getNext().getOpcode() == Opcodes.ARETURN;
  }

  /** A set-up that is returned is this actor's. One that is passed on may be a child's. */
  private static boolean isNestedSetUp(InvokeDynamicInsnNode lambda) {
    return lambda.getNext() instanceof MethodInsnNode call
        && call.owner.contains("dsl/Behaviors")
        && NESTING.contains(call.name)
        && call.getNext().getOpcode() == Opcodes.ARETURN;
  }

  private void note(Class<?> type) {
    if (!Modifier.isAbstract(type.getModifiers())
        && (Framework.isA(type, "actor.typed.javadsl.AbstractBehavior")
            || Framework.isA(type, "actor.typed.scaladsl.AbstractBehavior"))) {
      made.add(Authors.named(type));
    }
  }

  private Class<?> load(String internalName) throws ClassNotFoundException {
    return Class.forName(internalName.replace('/', '.'), false, loader);
  }

  private static ClassNode parse(Class<?> type) throws IOException {
    try (InputStream file = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      ClassNode parsed = new ClassNode();
      new ClassReader(file).accept(parsed, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return parsed;
    }
  }
}
