package io.causeline.rules;

import io.causeline.wire.TypeNames;
import io.github.classgraph.ClassGraph;
import io.github.classgraph.ClassInfo;
import io.github.classgraph.ClassRefTypeSignature;
import io.github.classgraph.FieldInfo;
import io.github.classgraph.MethodInfo;
import io.github.classgraph.ScanResult;
import io.github.classgraph.TypeSignature;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An application's classes, read from their files. None is loaded, so none of its code runs. */
final class ClassIndex implements AutoCloseable {
  private static final List<Class<?>> PLAIN =
      List.of(
          String.class,
          Character.class,
          Boolean.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class,
          Enum.class);

  private final ScanResult scan;
  private final Map<String, List<ClassInfo>> bySimpleName;

  ClassIndex(String classpath) {
    scan =
        new ClassGraph()
            .overrideClasspath(classpath)
            .enableFieldInfo()
            .enableMethodInfo()
            .ignoreClassVisibility()
            .ignoreFieldVisibility()
            .ignoreMethodVisibility()
            .scan();
    bySimpleName =
        scan.getAllClasses().stream()
            .collect(Collectors.groupingBy(type -> TypeNames.simpleName(type.getName())));
  }

  Set<String> simpleNames() {
    return bySimpleName.keySet();
  }

  /** The classes that a rule could mean by this name. */
  List<ClassInfo> named(String written) {
    return bySimpleName.getOrDefault(TypeNames.simpleName(written), List.of()).stream()
        .filter(type -> TypeNames.matches(written, type.getName()))
        .toList();
  }

  /** The classes whose instances this name matches, or else the abstract ones that it names. */
  List<ClassInfo> instancesOf(String written) {
    List<ClassInfo> named = named(written);
    List<ClassInfo> concrete =
        named.stream()
            .flatMap(ClassIndex::withSubtypes)
            .filter(type -> !type.isAbstract() && !type.isInterface())
            // A Scala case class's companion shares its name, and is not the message.
            .filter(type -> !isCompanion(type))
            .distinct()
            .toList();
    return concrete.isEmpty() ? named : concrete;
  }

  /** Says why a path cannot be read from this class; empty if it can, or if only a run can tell. */
  Optional<String> obstacle(ClassInfo type, List<String> path) {
    Map<String, TypeSignature> members = members(type);
    String segment = path.get(0);
    TypeSignature member = members.get(segment);
    String owner = TypeNames.simpleName(type.getName());
    if (member == null && readByConvention(type, segment, members.keySet())) {
      return Optional.empty();
    }
    if (member == null) {
      String what = segment.endsWith("()") ? " has no method '" : " has no field '";
      String hint =
          members.containsKey(segment + "()")
              ? "; to call the method, write '" + segment + "()'"
              : Spelling.hint(segment, members.keySet());
      return Optional.of(owner + what + segment + "'" + hint);
    }
    List<String> rest = path.subList(1, path.size());
    if (!(member instanceof ClassRefTypeSignature reference)) {
      boolean plain = !member.toString().endsWith("[]");
      return plain && rest.isEmpty()
          ? Optional.empty()
          : Optional.of(owner + "." + segment + " is " + member + ", which cannot be read so");
    }
    ClassInfo inner = scan.getClassInfo(reference.getFullyQualifiedClassName());
    boolean unseen = inner == null || inner.isExternalClass();
    if (rest.isEmpty()) {
      boolean plain =
          unseen
              ? mayBePlain(reference.getFullyQualifiedClassName())
              : withSubtypes(inner).anyMatch(ClassInfo::isEnum);
      return plain
          ? Optional.empty()
          : Optional.of(
              owner
                  + "."
                  + segment
                  + " holds an object, not a plain value; name a field inside it");
    }
    return unseen || withSubtypes(inner).anyMatch(subtype -> obstacle(subtype, rest).isEmpty())
        ? Optional.empty()
        : obstacle(inner, rest);
  }

  @Override
  public void close() {
    scan.close();
  }

  /** Agents also read an enum's name, and protobuf's {@code shipId_} as {@code ship_id}. */
  private static boolean readByConvention(ClassInfo type, String name, Set<String> members) {
    String stored = name.replace("_", "") + "_";
    return (type.isEnum() && (name.equals("name") || name.equals("name()")))
        || members.stream().anyMatch(stored::equalsIgnoreCase);
  }

  /** Of the classes that are not on the classpath, only the JDK's can be ruled out. */
  private static boolean mayBePlain(String className) {
    Class<?> type = Class.forName(Object.class.getModule(), className);
    return type == null || type.isEnum() || PLAIN.stream().anyMatch(type::isAssignableFrom);
  }

  private boolean isCompanion(ClassInfo type) {
    String name = type.getName();
    ClassInfo twin = name.endsWith("$") ? scan.getClassInfo(name.replaceFirst(".$", "")) : null;
    return twin != null && !twin.getDeclaredConstructorInfo().isEmpty();
  }

  private static Stream<ClassInfo> withSubtypes(ClassInfo type) {
    List<ClassInfo> all = new ArrayList<>(List.of(type));
    all.addAll(type.isInterface() ? type.getClassesImplementing() : type.getSubclasses());
    return all.stream();
  }

  private static Map<String, TypeSignature> members(ClassInfo type) {
    Map<String, TypeSignature> members = new TreeMap<>();
    for (FieldInfo field : type.getFieldInfo()) {
      // Scala keeps an object's values in static fields, and prefixes some with their owner's name.
      if (!field.isStatic() || field.getClassName().endsWith("$")) {
        members.putIfAbsent(
            field.getName().replaceFirst(".*\\$\\$", ""), field.getTypeDescriptor());
      }
    }
    for (MethodInfo method : type.getMethodInfo()) {
      if (!method.isStatic() && !method.isBridge() && method.getParameterInfo().length == 0) {
        members.putIfAbsent(method.getName() + "()", method.getTypeDescriptor().getResultType());
      }
    }
    return members;
  }
}
