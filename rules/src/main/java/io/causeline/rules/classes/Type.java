package io.causeline.rules.classes;

import io.github.classgraph.ArrayTypeSignature;
import io.github.classgraph.BaseTypeSignature;
import io.github.classgraph.ClassRefTypeSignature;
import io.github.classgraph.TypeSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A declared type: a binary or primitive name, with whatever arguments the class file keeps. */
record Type(String name, List<Type> arguments) {
  static final Type UNKNOWN = named("java.lang.Object");

  static Type named(String name) {
    return new Type(name, List.of());
  }

  static Type of(@Nullable TypeSignature signature) {
    if (signature instanceof ClassRefTypeSignature reference) {
      List<Type> arguments =
          reference.getTypeArguments().stream().map(it -> of(it.getTypeSignature())).toList();
      return new Type(reference.getFullyQualifiedClassName(), arguments);
    } else if (signature instanceof BaseTypeSignature primitive) {
      return named(primitive.getTypeStr());
    }
    return signature instanceof ArrayTypeSignature array
        ? new Type("an array", List.of(of(array.getNestedType())))
        : UNKNOWN;
  }

  Type argument(int index) {
    return index < arguments.size() ? arguments.get(index) : UNKNOWN;
  }

  boolean isPrimitive() {
    return name.matches("boolean|char|byte|short|int|long|float|double");
  }
}
