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
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the methods that a handler's calls may run. It reads the classes that name the framework,
 * or a class on the stack, and those in the handler's own package. Any other is a library's, which
 * stashes or sends only through {@link Callbacks} and {@link Loans}.
 */
final class HandlersCode {
  private static final Pattern ANONYMOUS = Pattern.compile(".*\\$(\\$anon.*|\\d+)");
  private static final Pattern UNNAMED_PART = Pattern.compile("\\$(\\$+anon.*|\\d.*)?$");
  private static final List<String> FOREIGN = List.of("jdk.", "sun.", "io.causeline.agent.");

  private final List<Class<?>> loaded = new ArrayList<>();
  private final Map<String, Class<?>> onStack = new LinkedHashMap<>();
  private final Set<String> nests = new HashSet<>();
  private final Map<String, List<Class<?>>> byNest = new HashMap<>();
  private final Map<String, String> texts = new HashMap<>();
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
        // That package calls listeners and methods by name, as other libraries do.
        && (!Framework.isPlatform(className) || className.startsWith("java.beans."))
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
    return isAnonymous(internalName) ? methodsOf(load(internalName)).toList() : List.of();
  }

  static boolean isAnonymous(String className) {
    return ANONYMOUS.matcher(className).matches();
  }

  Stream<Class<?>> onStack() {
    return onStack.values().stream();
  }

  /** The classes on the stack, with their anonymous classes and companions. */
  List<Class<?>> nestedOnStack() {
    return onStack().flatMap(this::nestOf).distinct().toList();
  }

  Stream<Class<?>> nestOf(Class<?> type) {
    if (byNest.isEmpty()) {
      byNest.putAll(loaded.stream().collect(Collectors.groupingBy(it -> named(it.getName()))));
    }
    return Stream.concat(
        Stream.of(type), byNest.getOrDefault(named(type.getName()), List.of()).stream());
  }

  Stream<Class<?>> subclassesOf(Class<?> type) {
    return loaded.stream().filter(type::isAssignableFrom);
  }

  Stream<Class<?>> inHandlersPackage() {
    return loaded.stream().filter(this::isInHandlersPackage);
  }

  Stream<AbstractInsnNode> stepsOnStack() {
    return stepsOf(nestedOnStack());
  }

  Stream<AbstractInsnNode> stepsOf(List<Class<?>> classes) {
    return classes.stream()
        .flatMap(this::methodsOf)
        // Scala lists all of a class's lambdas in a method that restores serialized ones.
        .filter(method -> !method.name.equals("$deserializeLambda$"))
        .flatMap(method -> Stream.of(method.instructions.toArray()));
  }

  boolean isRead(Class<?> type) {
    return mayBeOwn(type.getName()) && read.computeIfAbsent(type, this::parse).isPresent();
  }

  /** Whether it is a library's class, whose code is not followed. */
  boolean isUnread(String name) {
    Class<?> type = mayBeOwn(name.replace('/', '.')) ? load(name) : null;
    return type != null && !type.isArray() && !isRead(type);
  }

  /** Whether it calls an abstract method of the application's. */
  boolean isAbstract(MethodInsnNode call) {
    return ancestors(load(call.owner))
        .flatMap(this::methodsOf)
        .anyMatch(method -> Modifier.isAbstract(method.access) && method.name.equals(call.name));
  }

  boolean isA(String internalName, String supertype) {
    Class<?> type = load(internalName);
    Class<?> above = load(supertype);
    return type != null && above != null && above.isAssignableFrom(type);
  }

  boolean isFrameworks(MethodInsnNode call, Pattern names) {
    return names.matcher(call.name).matches()
        && ancestors(load(call.owner)).anyMatch(Framework::owns);
  }

  /** Whether it lies in the same named class as one on the stack. */
  private boolean isNestedOnStack(Class<?> type) {
    return nests.contains(named(type.getName()));
  }

  /** A Scala object counts as its companion class. */
  private static String named(String className) {
    return className.contains("$") ? UNNAMED_PART.matcher(className).replaceFirst("") : className;
  }

  List<MethodNode> inherited(@Nullable Class<?> type, MethodInsnNode call) {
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
  static Stream<Class<?>> ancestors(@Nullable Class<?> type) {
    List<Class<?>> all = new ArrayList<>();
    for (Class<?> at = type; at != null; at = at.getSuperclass()) {
      all.add(at);
    }
    for (int at = 0; at < all.size(); at++) {
      Stream.of(all.get(at).getInterfaces()).filter(it -> !all.contains(it)).forEach(all::add);
    }
    return all.stream();
  }

  Stream<MethodNode> methodsOf(@Nullable Class<?> type) {
    return type == null || !mayBeOwn(type.getName())
        ? Stream.of()
        : read.computeIfAbsent(type, this::parse).stream().flatMap(it -> it.methods.stream());
  }

  /** Whether a class file refers to this class. */
  static boolean names(String text, Class<?> type) {
    String name = Type.getInternalName(type);
    return text.contains("L" + name + ";") || text.contains("\0" + (char) name.length() + name);
  }

  boolean namesClassOnStack(Class<?> type) {
    return onStack().filter(this::isInHandlersPackage).anyMatch(it -> names(textOf(type), it));
  }

  private boolean isInHandlersPackage(Class<?> type) {
    return type.getPackageName().equals(handler.getPackageName());
  }

  /** Its class file, a character for each byte. */
  String textOf(Class<?> type) {
    return textOf(Type.getInternalName(type), type);
  }

  /** The same with no need to load the class. */
  String textOf(String internalName) {
    return textOf(internalName, handler);
  }

  private String textOf(String internalName, Class<?> user) {
    String known = texts.getOrDefault(internalName, "");
    if (known.isEmpty()) {
      known = new String(ClassFiles.of(internalName, user), ISO_8859_1);
      texts.put(internalName, known);
    }
    return known;
  }

  private Optional<ClassNode> parse(Class<?> type) {
    String text = textOf(type);
    if (text.isEmpty()
        || !(isInHandlersPackage(type)
            || text.contains("org/apache/pekko/")
            || text.contains("akka/")
            || namesClassOnStack(type))) {
      return Optional.empty();
    }
    ClassNode parsed = new ClassNode();
    new ClassReader(text.getBytes(ISO_8859_1)).accept(parsed, ClassReader.EXPAND_FRAMES);
    return Optional.of(parsed);
  }

  @Nullable Class<?> load(String internalName) {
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
