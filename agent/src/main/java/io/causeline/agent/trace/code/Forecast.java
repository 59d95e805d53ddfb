package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import io.causeline.recorder.base.LastingClasses;
import io.causeline.recorder.base.Privileged;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Reads a typed set-up's code for the {@code AbstractBehavior} that it is going to make. That is
 * the kind of a set-up that throws first, or that the JVM's exit cuts short. The recorder owns up
 * if a forecast proves wrong.
 */
public final class Forecast {
  private static final int METHODS_MAX = 64;
  private static final List<String> NESTING = List.of("setup", "withTimers", "withStash");

  private static final List<String> WRAPPING = List.of("onFailure", "onAnyFailure", "narrow");

  private static final ClassFacts<Known> KNOWN = ClassFacts.from(Known::new);

  /** What is known of one class of function, for each list of the classes that it has captured. */
  private static final class Known {
    final List<Field> captured = new ArrayList<>();
    final Map<List<Class<?>>, Set<Class<?>>> made = new ConcurrentHashMap<>();

    Known(Class<?> function) {
      for (Field field : function.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !field.getType().isPrimitive()
            && field.trySetAccessible()) {
          captured.add(field);
        }
      }
    }
  }

  private final @Nullable ClassLoader loader;

  /** The classes of the objects that the set-up has captured or made, on which it may call. */
  private final List<Class<?>> receivers;

  /** The declared types of the objects that it gets in any other way. */
  private final Set<Type> fetched = new HashSet<>();

  private final Set<String> methodsRead = new HashSet<>();
  private final Set<Class<?>> made = new HashSet<>();
  private boolean mayMakeNone;

  private Forecast(@Nullable ClassLoader loader, List<Class<?>> receivers) {
    this.loader = loader;
    this.receivers = new ArrayList<>(receivers);
  }

  /**
   * The classes that this function may give its own actor. {@code Object} stands for any.
   *
   * @param author the class that the actor has if the function makes no such behavior
   */
  public static Set<Class<?>> of(Object setUp, Class<?> author) {
    Known known = KNOWN.get(setUp.getClass());
    List<Class<?>> receivers = new ArrayList<>(List.of(setUp.getClass()));
    for (Field field : known.captured) {
      Object value = Reflect.read(field, setUp);
      if (value != null && isApplications(value.getClass())) {
        receivers.add(value.getClass());
      }
    }
    // The entry names all the receivers, so it must not be kept with one that outlasts another.
    for (Class<?> receiver : receivers) {
      known = LastingClasses.includes(receiver) ? known : KNOWN.get(receiver);
    }
    Set<Class<?>> made = known.made.get(receivers);
    if (made == null) {
      Forecast forecast = new Forecast(setUp.getClass().getClassLoader(), receivers);
      made = Privileged.get(() -> forecast.read(setUp, author));
      known.made.put(receivers, made);
    }
    return made;
  }

  private static boolean isApplications(Class<?> type) {
    return !Framework.owns(type) && !Framework.isPlatform(type.getName());
  }

  private Set<Class<?>> read(Object function, Class<?> author) {
    try {
      if (function.getClass().isHidden()) {
        // The lambdas of both languages' interfaces are serializable.
        SerializedLambda lambda = Reflect.describe(function);
        follow(lambda.getImplClass(), lambda.getImplMethodName(), lambda.getImplMethodSignature());
      } else {
        follow(Type.getInternalName(function.getClass()), "apply", "");
      }
      if (mayMakeNone) {
        made.add(author);
      }
      return made;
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
    if (!isApplications(type)) {
      return;
    } else if (name.equals("<init>")) {
      note(type);
      return;
    }
    List<MethodNode> methods = find(type, name, descriptor);
    for (MethodNode method : methods) {
      read(method);
    }
    if (methods.isEmpty() && !descriptor.isEmpty()) {
      noteAnyOf(Type.getReturnType(descriptor));
    }
  }

  /** Follows a call to each method that may be the one to run. */
  private void follow(MethodInsnNode call) throws IOException, ClassNotFoundException {
    Class<?> named = load(call.owner);
    boolean virtual =
        call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE;
    if (!virtual || !isApplications(named) || !mayBeOverridden(named, call)) {
      follow(call.owner, call.name, call.desc);
      return;
    }
    List<Class<?>> fitting = receivers.stream().filter(named::isAssignableFrom).toList();
    for (Class<?> receiver : fitting) {
      if (receiver.isHidden() || Authors.isGenerated(receiver)) {
        noteAnyOf(Type.getReturnType(call.desc));
      } else {
        follow(Type.getInternalName(receiver), call.name, call.desc);
      }
    }
    if (fitting.isEmpty() || hasFetchedA(named)) {
      noteAnyOf(Type.getReturnType(call.desc));
    }
  }

  private boolean hasFetchedA(Class<?> named) throws ClassNotFoundException {
    for (Type type : fetched) {
      if (type.getSort() == Type.OBJECT && named.isAssignableFrom(load(type.getInternalName()))) {
        return true;
      }
    }
    return false;
  }

  /** The function's own fields hold what it has captured. */
  private void noteFetch(AbstractInsnNode step) {
    Type type = Type.VOID_TYPE;
    if (step instanceof FieldInsnNode field
        && !field.owner.equals(Type.getInternalName(receivers.get(0)))) {
      type = Type.getType(field.desc);
    } else if (step instanceof MethodInsnNode call) {
      type = Type.getReturnType(call.desc);
    } else if (step instanceof TypeInsnNode cast && cast.getOpcode() == Opcodes.CHECKCAST) {
      type = Type.getObjectType(cast.desc);
    }
    fetched.add(type.getSort() == Type.ARRAY ? type.getElementType() : type);
  }

  private static boolean mayBeOverridden(Class<?> type, MethodInsnNode call) throws IOException {
    int fixed = Opcodes.ACC_FINAL | Opcodes.ACC_PRIVATE;
    return !Modifier.isFinal(type.getModifiers())
        && find(type, call.name, call.desc).stream().allMatch(it -> (it.access & fixed) == 0);
  }

  /** The methods that the class has or inherits under this name. */
  private static List<MethodNode> find(@Nullable Class<?> type, String name, String descriptor)
      throws IOException {
    if (type == null || !isApplications(type)) {
      return List.of();
    }
    List<MethodNode> own =
        parse(type).methods.stream()
            .filter(method -> method.name.equals(name) && method.desc.startsWith(descriptor))
            .toList();
    return own.isEmpty() ? find(type.getSuperclass(), name, descriptor) : own;
  }

  /** For code that cannot be read, such as a factory that a container implements. */
  private void noteAnyOf(Type result) throws ClassNotFoundException {
    Class<?> type = result.getSort() == Type.OBJECT ? load(result.getInternalName()) : Void.class;
    if (!note(type) && Framework.isA(type, "actor.typed.Behavior")) {
      made.add(Object.class);
    }
  }

  private void read(MethodNode method) throws IOException, ClassNotFoundException {
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call && takesContext(call)) {
        follow(call);
      } else if (step instanceof TypeInsnNode creation && step.getOpcode() == Opcodes.NEW) {
        receivers.add(load(creation.desc));
      } else if (isMadeUnseen(step)) {
        made.add(Object.class);
      } else if (returnsAnotherBehavior(step)) {
        mayMakeNone = true;
      } else if (step instanceof InvokeDynamicInsnNode lambda
          && isNestedSetUp(lambda)
          && lambda.bsmArgs[1] instanceof Handle body) {
        follow(body.getOwner(), body.getName(), body.getDesc());
      }
      noteFetch(step);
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
        && endsPath(call);
  }

  private static boolean endsPath(AbstractInsnNode step) {
    return step.getNext().getOpcode() == Opcodes.ARETURN
        || step.getNext().getOpcode() == Opcodes.GOTO
        || step.getNext() instanceof LabelNode;
  }

  /** What a function, an injector or reflection makes is cast, since its method is generic. */
  private boolean isMadeUnseen(AbstractInsnNode step) throws ClassNotFoundException {
    return step instanceof TypeInsnNode cast
        && cast.getOpcode() == Opcodes.CHECKCAST
        && !cast.desc.startsWith("[")
        && cast.getPrevious() instanceof MethodInsnNode call
        && call.desc.endsWith(")Ljava/lang/Object;")
        && (call.name.equals("newInstance")
            || endsPath(cast)
            || cast.getNext().getOpcode() == Opcodes.ASTORE)
        && Framework.isA(load(cast.desc), "actor.typed.Behavior");
  }

  /** A set-up that is returned is this actor's. One that is passed on may be a child's. */
  private static boolean isNestedSetUp(InvokeDynamicInsnNode lambda) {
    return lambda.getNext() instanceof MethodInsnNode call
        && call.owner.contains("dsl/Behaviors")
        && NESTING.contains(call.name)
        && call.getNext().getOpcode() == Opcodes.ARETURN;
  }

  private boolean note(Class<?> type) {
    boolean givesKind =
        !Modifier.isAbstract(type.getModifiers())
            && (Framework.isA(type, "actor.typed.javadsl.AbstractBehavior")
                || Framework.isA(type, "actor.typed.javadsl.AbstractMatchingBehavior")
                || Framework.isA(type, "actor.typed.scaladsl.AbstractBehavior"));
    if (givesKind) {
      made.add(Authors.named(type));
    }
    return givesKind;
  }

  private Class<?> load(String internalName) throws ClassNotFoundException {
    return Class.forName(internalName.replace('/', '.'), false, loader);
  }

  static ClassNode parse(Class<?> type) throws IOException {
    return parse(type, ClassReader.SKIP_DEBUG);
  }

  static ClassNode parse(Class<?> type, int skipped) throws IOException {
    try (InputStream file = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      ClassNode parsed = new ClassNode();
      new ClassReader(file).accept(parsed, skipped | ClassReader.SKIP_FRAMES);
      return parsed;
    }
  }
}
