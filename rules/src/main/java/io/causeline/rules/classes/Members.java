package io.causeline.rules.classes;

import io.causeline.wire.FieldNames;
import io.causeline.wire.TypeNames;
import io.github.classgraph.ClassInfo;
import io.github.classgraph.FieldInfo;
import io.github.classgraph.MethodInfo;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that an agent can read in one class, {@code field} or {@code method()}, with types. */
final class Members {
  private static final String FIELD_NUMBER = "_FIELD_NUMBER";
  private static final Type TEXT = Type.named("java.lang.String");

  private final Map<String, Type> exact = new TreeMap<>();
  private final Map<String, Type> loose = new TreeMap<>();

  /** The JDK's fields are closed to agents. */
  Members(Class<?> jdk) {
    addMethods(jdk);
  }

  Members(ClassInfo type, ClassIndex classes) {
    for (MethodInfo method : type.getMethodInfo()) {
      if (!method.isStatic() && !method.isBridge() && method.getParameterInfo().length == 0) {
        Type result = Type.of(method.getTypeSignatureOrTypeDescriptor().getResultType());
        exact.putIfAbsent(method.getName() + "()", result);
      }
    }
    for (FieldInfo field : type.getFieldInfo()) {
      // A Scala object keeps its values in static fields.
      if (!field.isStatic() || field.getClassName().endsWith("$")) {
        addField(field);
      }
    }
    List<String> supertypes = ClassIndex.supertypes(type).toList();
    Stream.concat(supertypes.stream(), Stream.of("java.lang.Object"))
        .filter(name -> name.startsWith("java."))
        .flatMap(name -> Stream.ofNullable(ClassIndex.inJdk(name)))
        .forEach(this::addMethods);
    boolean isPlainCase = supertypes.contains("scala.runtime.EnumValue");
    if (supertypes.contains("scala.reflect.Enum") && !isPlainCase && !type.isAbstract()) {
      exact.putIfAbsent("name", TEXT);
    } else if (type.isEnum() || isPlainCase) {
      ClassInfo parent = type.getSuperclass();
      ClassInfo listing = type.isAnonymousInnerClass() && parent != null ? parent : type;
      exact.putIfAbsent("name", Type.named(listing.getName()));
    } else if (TypeNames.isFailedReply(type.getName())) {
      exact.put("message", TEXT);
    }
    addProtobuf(type, classes);
  }

  @Nullable Type find(String name) {
    Type generated = name.endsWith("_") ? null : loose.get(FieldNames.loosely(name));
    return generated != null ? generated : exact.get(name);
  }

  List<String> names() {
    return List.copyOf(exact.keySet());
  }

  private void addField(FieldInfo field) {
    String name = FieldNames.inSource(field.getName());
    Type declared = Type.of(field.getTypeSignatureOrTypeDescriptor());
    // Scala 3 stores every lazy val as an object.
    boolean lazy = field.getName().contains("$lzy");
    exact.putIfAbsent(name, lazy ? exact.getOrDefault(name + "()", declared) : declared);
    if (name.endsWith("_")) {
      loose.putIfAbsent(FieldNames.loosely(name), Type.UNKNOWN);
    }
  }

  private void addMethods(Class<?> jdk) {
    for (Method method : jdk.getMethods()) {
      if (method.getParameterCount() == 0
          && !method.isBridge()
          && !Modifier.isStatic(method.getModifiers())) {
        Class<?> result = method.getReturnType();
        exact.putIfAbsent(
            method.getName() + "()", Type.named(result.isArray() ? "an array" : result.getName()));
      }
    }
    if (Throwable.class.isAssignableFrom(jdk)) {
      exact.putIfAbsent("message", TEXT);
    }
  }

  /** Both generators give each field of the schema a constant, and a getter unless it is stored. */
  private void addProtobuf(ClassInfo type, ClassIndex classes) {
    List<String> constants = new ArrayList<>(type.getDeclaredFieldInfo().getNames());
    ClassInfo companion = classes.companion(type);
    if (companion != null) {
      constants.addAll(companion.getDeclaredMethodInfo().getNames());
    }
    for (String constant : constants) {
      if (constant.endsWith(FIELD_NUMBER)) {
        String name = FieldNames.loosely(constant.replace(FIELD_NUMBER, ""));
        Type stored = companion == null ? null : findLoosely(name);
        Type found = stored != null ? stored : findLoosely("get" + name + "()");
        if (found != null) {
          loose.put(name, asInSchema(found));
        }
      }
    }
  }

  private @Nullable Type findLoosely(String name) {
    return exact.entrySet().stream()
        .filter(member -> FieldNames.loosely(member.getKey()).equals(name))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** A number may be unsigned, and a member of a oneof may be unset. */
  private static Type asInSchema(Type generated) {
    boolean whole = generated.name().equals("int") || generated.name().equals("long");
    return new Type(
        "java.util.Optional", List.of(whole ? Type.named("java.math.BigInteger") : generated));
  }
}
