package io.causeline.agent.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the methods that a handler's calls may run. It reads the classes that name the framework,
 * and those in the handler's own package. Any other is a library's, which neither stashes nor
 * sends.
 */
final class HandlersCode {
  private static final String ANONYMOUS = ".*\\$(\\$anon.*|\\d+)";
  private static final Pattern UNNAMED_PART = Pattern.compile("\\$(\\$+anon.*|\\d.*)?$");
  private static final List<String> FOREIGN = List.of("jdk.", "sun.", "io.causeline.agent.");

  private final List<Class<?>> loaded = new ArrayList<>();
  private final Map<String, Class<?>> onStack = new LinkedHashMap<>();
  private final Set<String> nests = new HashSet<>();
  private final Map<Class<?>, Optional<ClassNode>> read = new HashMap<>();
  private final Map<String, Optional<Class<?>>> byName = new HashMap<>();

  /** The class of the outermost frame that has one. */
  private Class<?> handler = Object.class;

  HandlersCode(List<StackTraceElement> stack, Class<?>[] allLoaded) {
    Set<String> names =
        stack.stream().map(StackTraceElement::getClassName).collect(Collectors.toSet());
    for (Class<?> type : allLoaded) {
      if (!type.isArray() && !type.isHidden() && mayBeOwn(type.getName())) {
        loaded.add(type);
        if (names.contains(type.getName())) {
          onStack.put(type.getName(), type);
          nests.add(named(type.getName()));
        }
      }
    }
    for (StackTraceElement frame : stack) {
      handler = onStack.getOrDefault(frame.getClassName(), handler);
    }
  }

  static boolean mayBeOwn(String className) {
    return Framework.belowRoot(className).isEmpty()
        && !Framework.isPlatform(className)
        && !Framework.startsWithAny(className, FOREIGN);
  }

  /** The frame's method, with its overloads. */
  List<MethodNode> methodsOf(StackTraceElement frame) {
    return methodsOf(onStack.get(frame.getClassName()))
        .filter(method -> method.name.equals(frame.getMethodName()))
        .toList();
  }

  /** An object's class has been loaded, so those are all the classes that may override a method. */
  List<MethodNode> targetsOf(MethodInsnNode call, boolean virtual) {
    Class<?> named = load(call.owner);
    List<MethodNode> targets = new ArrayList<>(inherited(named, call));
    if (named != null && virtual) {
      boolean own = mayBeOwn(named.getName());
      for (Class<?> type : loaded) {
        if (named.isAssignableFrom(type) && (own || isNestedOnStack(type))) {
          targets.addAll(inherited(type, call));
        }
      }
    }
    return targets;
  }

  /** The methods of an anonymous class, which whoever is given its object may call. */
  List<MethodNode> bodiesOfFunction(String internalName) {
    return internalName.matches(ANONYMOUS) ? methodsOf(load(internalName)).toList() : List.of();
  }

  /** Every instruction of the classes on the stack. */
  Stream<AbstractInsnNode> stepsOnStack() {
    return loaded.stream()
        .filter(this::isNestedOnStack)
        .flatMap(this::methodsOf)
        // Scala lists all of a class's lambdas in a method that restores serialized ones.
        .filter(method -> !method.name.equals("$deserializeLambda$"))
        .flatMap(method -> Stream.of(method.instructions.toArray()));
  }

  /** Every lambda of those classes. Any of them may have been made earlier. */
  List<InvokeDynamicInsnNode> lambdasOnStack() {
    return stepsOnStack()
        .filter(InvokeDynamicInsnNode.class::isInstance)
        .map(InvokeDynamicInsnNode.class::cast)
        .toList();
  }

  /** The public methods of the anonymous classes beside them, which are no actors or behaviors. */
  List<MethodNode> listenersOnStack() {
    return loaded.stream()
        .filter(type -> isNestedOnStack(type) && type.getName().matches(ANONYMOUS))
        .filter(type -> ancestors(type).noneMatch(HandlersCode::takesMessages))
        .flatMap(this::methodsOf)
        .filter(method -> Modifier.isPublic(method.access) && !Modifier.isStatic(method.access))
        .toList();
  }

  private static boolean takesMessages(Class<?> type) {
    return Framework.owns(type) || type.getName().equals("scala.PartialFunction");
  }

  /** Whether it is a library's class, whose code is not followed. */
  boolean isUnread(String name) {
    Class<?> type = load(name);
    return type != null
        && !type.isArray()
        && mayBeOwn(type.getName())
        && read.computeIfAbsent(type, this::parse).isEmpty();
  }

  boolean isA(String internalName, String supertype) {
    Class<?> type = load(internalName);
    Class<?> above = load(supertype);
    return type != null && above != null && above.isAssignableFrom(type);
  }

  boolean isOrExtendsFrameworks(String internalName) {
    return ancestors(load(internalName)).anyMatch(Framework::owns);
  }

  /** Whether it lies in the same named class as one on the stack. */
  private boolean isNestedOnStack(Class<?> type) {
    return nests.contains(named(type.getName()));
  }

  /** A Scala object counts as its companion class. */
  private static String named(String className) {
    return className.contains("$") ? UNNAMED_PART.matcher(className).replaceFirst("") : className;
  }

  private List<MethodNode> inherited(@Nullable Class<?> type, MethodInsnNode call) {
    return ancestors(type)
        .flatMap(this::methodsOf)
        .filter(
            method ->
                (method.name + method.desc).equals(call.name + call.desc) || isBodyOf(call, method))
        .filter(method -> method.instructions.size() > 0)
        .limit(1)
        .toList();
  }

  /** A partial function's class has only this method for all the ways to apply it. */
  private static boolean isBodyOf(MethodInsnNode call, MethodNode method) {
    return call.owner.equals("scala/PartialFunction")
        && call.name.equals("apply")
        && method.name.equals("applyOrElse");
  }

  /** The class, its superclasses, and then their interfaces. */
  private static Stream<Class<?>> ancestors(@Nullable Class<?> type) {
    List<Class<?>> all = new ArrayList<>();
    for (Class<?> at = type; at != null; at = at.getSuperclass()) {
      all.add(at);
    }
    for (int at = 0; at < all.size(); at++) {
      Stream.of(all.get(at).getInterfaces()).filter(it -> !all.contains(it)).forEach(all::add);
    }
    return all.stream();
  }

  private Stream<MethodNode> methodsOf(@Nullable Class<?> type) {
    return type == null || !mayBeOwn(type.getName())
        ? Stream.of()
        : read.computeIfAbsent(type, this::parse).stream().flatMap(it -> it.methods.stream());
  }

  private Optional<ClassNode> parse(Class<?> type) {
    byte[] file = ClassFiles.of(type);
    String text = new String(file, ISO_8859_1);
    if (file.length == 0
        || !(type.getPackageName().equals(handler.getPackageName())
            || text.contains("org/apache/pekko/")
            || text.contains("akka/"))) {
      return Optional.empty();
    }
    ClassNode parsed = new ClassNode();
    new ClassReader(file).accept(parsed, ClassReader.SKIP_FRAMES);
    return Optional.of(parsed);
  }

  private @Nullable Class<?> load(String internalName) {
    return byName.computeIfAbsent(internalName.replace('/', '.'), this::find).orElse(null);
  }

  private Optional<Class<?>> find(String name) {
    return onStack.values().stream().flatMap(user -> findFor(user, name).stream()).findFirst();
  }

  private static Optional<Class<?>> findFor(Class<?> user, String name) {
    try {
      return Optional.of(Class.forName(name, false, user.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError notInThisLoader) {
      return Optional.empty();
    }
  }
}
