package io.causeline.agent.trace;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The methods of some classes that code which is not read could call. */
final class Callbacks {
  private static final Pattern FUNCTION =
      Pattern.compile(
          "scala/(Function\\d+|PartialFunction)|java/lang/Runnable"
              + "|java/util/(function/\\w+|concurrent/Callable)");

  private final HandlersCode code;
  private final Makings makings;
  private final List<Class<?>> classes;
  private final List<InvokeDynamicInsnNode> stored = new ArrayList<>();
  private final List<InvokeDynamicInsnNode> shelved = new ArrayList<>();
  private final Set<String> storedClasses = new HashSet<>();

  Callbacks(HandlersCode code, Makings makings, List<Class<?>> classes) {
    this.code = code;
    this.makings = makings;
    this.classes = classes;
    for (AbstractInsnNode step : code.stepsOf(classes).toList()) {
      if (step instanceof InvokeDynamicInsnNode lambda && makings.isStored(lambda)) {
        stored.add(lambda);
      } else if (step instanceof InvokeDynamicInsnNode lambda && Makings.isShelved(lambda)) {
        shelved.add(lambda);
      } else if (step instanceof MethodInsnNode call
          && call.name.equals("<init>")
          && makings.isStored(call)) {
        storedClasses.add(call.owner);
      }
    }
  }

  List<Class<?>> classes() {
    return classes;
  }

  /** A library may call any function or listener that it could have been given earlier. */
  Stream<MethodNode> ofLibrary() {
    return Stream.concat(
        classes.stream().flatMap(this::listenersOf),
        bodiesOf(stored.stream().filter(lambda -> !answersFramework(lambda))));
  }

  /** What a call to an interface's method may run, beside the classes that are known to have it. */
  Stream<MethodNode> ofInterface(MethodInsnNode call) {
    return Stream.concat(
        implementing(call.owner).flatMap(type -> code.inherited(type, call).stream()),
        bodiesOf(lambdasOf(call.owner).filter(lambda -> call.name.startsWith(lambda.name))));
  }

  /** What the JDK or Scala's library may run, if it is given a function of this type. */
  Stream<MethodNode> ofFunction(String type) {
    return Stream.concat(
        implementing(type).flatMap(this::listenersOf),
        bodiesOf(lambdasOf(type).filter(lambda -> !answersFramework(lambda))));
  }

  /** The types of the functions that a call takes, unless it has them all made on the spot. */
  static List<String> olderFunctionsOf(MethodInsnNode call) {
    List<String> types = functionsOf(call);
    int made = 0;
    for (var step = call.getPrevious(); step != null && made < types.size(); ) {
      if (step instanceof InvokeDynamicInsnNode lambda) {
        made += Makings.bodyOf(lambda) instanceof Handle ? 1 : 0;
      } else if (step instanceof MethodInsnNode earlier) {
        if (earlier.name.equals("<init>") && HandlersCode.isAnonymous(earlier.owner)) {
          made++;
        } else if (!functionsOf(earlier).isEmpty()) {
          break;
        }
      } else if (step.getOpcode() == Opcodes.PUTFIELD || step.getOpcode() == Opcodes.ASTORE) {
        break;
      }
      step = step.getPrevious();
    }
    return made < types.size() ? types : List.of();
  }

  private static List<String> functionsOf(MethodInsnNode call) {
    return Stream.of(Type.getArgumentTypes(call.desc))
        .map(Type::getInternalName)
        .filter(FUNCTION.asMatchPredicate())
        .toList();
  }

  private Stream<Class<?>> implementing(String type) {
    Class<?> face = code.load(type);
    return classes.stream().filter(it -> face != null && face.isAssignableFrom(it));
  }

  private Stream<InvokeDynamicInsnNode> lambdasOf(String type) {
    return Stream.concat(stored.stream(), shelved.stream())
        .filter(lambda -> code.isA(Type.getReturnType(lambda.desc).getInternalName(), type));
  }

  private Stream<MethodNode> bodiesOf(Stream<InvokeDynamicInsnNode> lambdas) {
    return lambdas.flatMap(lambda -> makings.bodiesOf(lambda).stream());
  }

  /** The methods of a class that a library knows of, since it has declared them itself. */
  private Stream<MethodNode> listenersOf(Class<?> type) {
    if (HandlersCode.ancestors(type).anyMatch(it -> it.getName().equals("scala.PartialFunction"))) {
      // One that takes anything but a failure is taken for a behavior.
      return code.methodsOf(storedClasses.contains(Type.getInternalName(type)) ? type : null)
          .filter(it -> it.desc.startsWith("(Ljava/lang/Throwable;"));
    }
    Set<String> known =
        HandlersCode.ancestors(type)
            .filter(above -> !Framework.owns(above) && !code.isRead(above))
            .flatMap(Callbacks::overridableIn)
            .collect(Collectors.toCollection(HashSet::new));
    code.methodsOf(type)
        .filter(it -> answersFramework(it.desc))
        .forEach(it -> known.remove(it.name));
    boolean anonymous =
        HandlersCode.isAnonymous(type.getName())
            && HandlersCode.ancestors(type).noneMatch(Framework::owns);
    return HandlersCode.ancestors(type)
        .flatMap(code::methodsOf)
        .filter(method -> !Modifier.isStatic(method.access))
        .filter(it -> known.contains(it.name) || (anonymous && Modifier.isPublic(it.access)));
  }

  private static Stream<String> overridableIn(Class<?> type) {
    try {
      return Stream.of(type.getDeclaredMethods())
          .filter(method -> (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0)
          .map(Method::getName);
    } catch (LinkageError namesAMissingClass) {
      return Stream.of();
    }
  }

  private static boolean answersFramework(InvokeDynamicInsnNode lambda) {
    return Makings.bodyOf(lambda) instanceof Handle body && answersFramework(body.getDesc());
  }

  /** A function that returns an effect or a behavior is a handler itself. */
  private static boolean answersFramework(String descriptor) {
    String result = Framework.belowRoot(Type.getReturnType(descriptor).getClassName());
    return !result.isEmpty() && !result.endsWith(".StashBuffer");
  }
}
