package io.causeline.recorder.fields;

import io.causeline.recorder.base.ClassTable;
import io.causeline.wire.FieldNames;
import io.causeline.wire.Values;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of generated protobuf messages as their schema means them. Java's generator
 * stores text sometimes as bytes, an enum as its number and an unset message as null, so its
 * getters are called. Only the schema says which numbers are unsigned, and what is in a oneof.
 */
final class ProtobufFields {
  private static final List<String> UNSIGNED =
      List.of(
          "UINT32",
          "UINT64",
          "FIXED32",
          "FIXED64",
          "google.protobuf.UInt32Value",
          "google.protobuf.UInt64Value");

  private ProtobufFields() {}

  /** {@link PathPart#ABSENT} unless the class is generated and has this field. */
  static PathPart find(Class<?> type, String name) throws ReflectiveOperationException {
    boolean scala = isOfScala(type);
    boolean java = isOfJava(type);
    if (name.endsWith("_") || !(scala || java)) {
      return PathPart.ABSENT;
    }
    Object field = isLite(type) ? null : schema(type, name);
    if (field == null) {
      // The lite runtime has no schema, so a negative number there may be an unsigned one.
      boolean has = java && stored(type, name) != PathPart.ABSENT;
      PathPart getter = has ? ifSet(type, name, getter(type, name)) : PathPart.ABSENT;
      return getter == PathPart.ABSENT ? getter : new Unsigned(getter, false);
    }
    PathPart member = scala ? ofScala(type, field) : ofJava(type, field);
    boolean unsigned = UNSIGNED.contains(typeOf(field));
    return unsigned && member != PathPart.ABSENT ? new Unsigned(member, true) : member;
  }

  /** The same for a repeated field or a map, whose elements are to be read. */
  static PathPart findRepeated(Class<?> type, String name) throws ReflectiveOperationException {
    PathPart all = isOfScala(type) ? field(type, name, "") : PathPart.ABSENT;
    if (isOfJava(type)) {
      all = method(type, "get" + name + "List");
      all = all != PathPart.ABSENT ? all : method(type, "get" + name + "Map");
    }
    if (all == PathPart.ABSENT) {
      return all;
    }
    Object field = isLite(type) ? null : schema(type, name);
    if (field == null || call(field, "isMapField").equals(true)) {
      return new Repeated(all, false, false);
    }
    boolean isUnsigned = UNSIGNED.contains(typeOf(field));
    return new Repeated(all, !isUnsigned, isUnsigned);
  }

  /** The name of the oneof in whose storage this field of a generated class lies, if any. */
  static Optional<String> oneofHolding(Class<?> type, String name)
      throws ReflectiveOperationException {
    Object field = isLite(type) ? null : schema(type, name);
    Object oneof = field == null ? null : oneofOf(field);
    return oneof == null ? Optional.empty() : Optional.of(nameOf(oneof));
  }

  private static boolean isOfScala(Class<?> type) {
    return Supertypes.named(type, "scalapb.GeneratedMessage") != null;
  }

  static boolean isOfJava(Class<?> type) {
    Class<?> parent = type.getSuperclass();
    return parent != null && parent.getName().matches(".*\\.protobuf.*\\.Generated[\\w$]+");
  }

  private static boolean isLite(Class<?> type) {
    return type.getSuperclass() != null && type.getSuperclass().getName().contains("Lite");
  }

  /** The field {@code shipId_}, for the name {@code ship_id} or {@code shipId}. */
  static PathPart stored(Class<?> type, String name) {
    return field(type, name, "_");
  }

  private static @Nullable Object schema(Class<?> type, String name)
      throws ReflectiveOperationException {
    Class<?> companion = PathParts.companion(type);
    Modules.open(type);
    Object message =
        companion == null
            ? type.getMethod("getDescriptor").invoke(null)
            : call(companion.getField("MODULE$").get(null), "javaDescriptor");
    for (Object field : (List<?>) call(message, "getFields")) {
      if (FieldNames.loosely(nameOf(field)).equals(FieldNames.loosely(name))) {
        return field;
      }
    }
    return null;
  }

  private static PathPart ofJava(Class<?> type, Object field) throws ReflectiveOperationException {
    PathPart getter = getter(type, nameOf(field));
    Object oneof = oneofOf(field);
    PathPart chosen = oneof == null ? PathPart.ABSENT : stored(type, nameOf(oneof) + "Case");
    if (chosen != PathPart.ABSENT) {
      return new IfSet(chosen, call(field, "getNumber"), getter);
    }
    return call(field, "hasDefaultValue").equals(true)
        ? getter
        : ifSet(type, nameOf(field), getter);
  }

  /** Only a field that tells "not set" from a default has a method that says which. */
  private static PathPart ifSet(Class<?> type, String name, PathPart getter)
      throws IllegalAccessException {
    PathPart has = method(type, "has" + name);
    return has == PathPart.ABSENT || getter == PathPart.ABSENT
        ? getter
        : new IfSet(has, true, getter);
  }

  private static PathPart ofScala(Class<?> type, Object field) throws ReflectiveOperationException {
    PathPart own = field(type, nameOf(field), "");
    Object oneof = oneofOf(field);
    return own != PathPart.ABSENT || oneof == null
        ? own
        : new ScalaChoice(field(type, nameOf(oneof), ""), call(field, "getNumber"));
  }

  private static PathPart field(Class<?> type, String name, String ending) {
    for (Class<?> at = type; at != null && !Modules.isJdk(at); at = at.getSuperclass()) {
      for (Field field : at.getDeclaredFields()) {
        if (field.getName().endsWith(ending)
            && !Modifier.isStatic(field.getModifiers())
            && FieldNames.loosely(field.getName()).equals(FieldNames.loosely(name))) {
          return PathPart.of(field);
        }
      }
    }
    return PathPart.ABSENT;
  }

  private static PathPart getter(Class<?> type, String name) throws IllegalAccessException {
    PathPart getter = method(type, "get" + name);
    boolean isOpenEnum =
        getter != PathPart.ABSENT && method(type, "get" + name + "Value") != PathPart.ABSENT;
    return isOpenEnum ? new KnownConstant(getter) : getter;
  }

  private static PathPart method(Class<?> type, String name) throws IllegalAccessException {
    for (Method method : type.getDeclaredMethods()) {
      // Read loosely, hashCode() would say whether a field h_code is set.
      if (FieldNames.loosely(method.getName()).equals(FieldNames.loosely(name))
          && !method.getName().equals("hashCode")) {
        return PathParts.method(type, method.getName());
      }
    }
    return PathPart.ABSENT;
  }

  /** ScalaPB stores a wrapped number as an option of the number. */
  private static String typeOf(Object field) throws ReflectiveOperationException {
    String type = call(field, "getType").toString();
    return type.equals("MESSAGE")
        ? (String) call(call(field, "getMessageType"), "getFullName")
        : type;
  }

  /** The schema gives each optional field a oneof of its own, which the code does not have. */
  private static @Nullable Object oneofOf(Object field) throws ReflectiveOperationException {
    Object oneof = field.getClass().getMethod("getContainingOneof").invoke(field);
    return oneof == null || nameOf(oneof).startsWith("_") ? null : oneof;
  }

  private static String nameOf(Object descriptor) throws ReflectiveOperationException {
    return (String) call(descriptor, "getName");
  }

  private static Object call(Object target, String method) throws ReflectiveOperationException {
    return Objects.requireNonNull(target.getClass().getMethod(method).invoke(target));
  }

  /** The getter of a field that is not set would give a default. */
  private static final class IfSet extends PathPart.Derived {
    private final PathPart sign;
    private final Object whenSet;
    private final PathPart getter;

    IfSet(PathPart sign, Object whenSet, PathPart getter) {
      this.sign = sign;
      this.whenSet = whenSet;
      this.getter = getter;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      return whenSet.equals(sign.object(owner)) ? getter.object(owner) : Optional.empty();
    }
  }

  /** All the numbers that an enum's class lacks share one constant, and would seem equal. */
  private static final class KnownConstant extends PathPart.Derived {
    private final PathPart getter;

    KnownConstant(PathPart getter) {
      this.getter = getter;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      return knownConstant(getter.object(owner));
    }
  }

  /** ScalaPB keeps a oneof in one field, as a generated case that has a number and a value. */
  private static final class ScalaChoice extends PathPart.Derived {
    private record Case(PathPart number, PathPart value) {}

    private final PathPart oneof;
    private final Object number;
    private final ClassTable<Case> cases = new ClassTable<>();

    ScalaChoice(PathPart oneof, Object number) {
      this.oneof = oneof;
      this.number = number;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      Object chosen = Objects.requireNonNull(oneof.object(owner));
      Class<?> type = chosen.getClass();
      Case known = cases.get(type);
      if (known == null) {
        known =
            cases.put(
                type, new Case(PathParts.find(type, "number()"), PathParts.field(type, "value")));
      }
      Object found = known.number().object(chosen);
      if (found == Values.UNREADABLE) {
        return found;
      }
      return number.equals(((Number) Objects.requireNonNull(found)).intValue())
          ? known.value().object(chosen)
          : Optional.empty();
    }
  }

  private static final class Unsigned extends PathPart.Derived {
    private final PathPart signed;
    private final boolean certain;
    private final Contents contents = new Contents();

    Unsigned(PathPart signed, boolean certain) {
      this.signed = signed;
      this.certain = certain;
    }

    @Override
    @Nullable Object object(Object owner) throws Throwable {
      Object stored = signed.object(owner);
      Object value = contents.plain(stored);
      return isNegative(value) ? unsigned(value, certain) : stored;
    }
  }

  private static boolean isNegative(@Nullable Object value) {
    return (value instanceof Integer small && small < 0)
        || (value instanceof Long large && large < 0);
  }

  private static Object unsigned(@Nullable Object negative, boolean certain) {
    if (certain && negative instanceof Integer small) {
      return Integer.toUnsignedLong(small);
    }
    return certain && negative instanceof Long large
        ? new BigInteger(Long.toUnsignedString(large))
        : Values.UNREADABLE;
  }

  private static @Nullable Object knownConstant(@Nullable Object value) {
    boolean unknown = value instanceof Enum<?> constant && constant.name().equals("UNRECOGNIZED");
    return unknown ? Values.UNREADABLE : value;
  }

  /** Its elements mean what a single field of their type would. */
  private static final class Repeated extends PathPart.Derived {
    private final PathPart all;
    private final boolean isSigned;
    private final boolean isUnsigned;

    Repeated(PathPart all, boolean isSigned, boolean isUnsigned) {
      this.all = all;
      this.isSigned = isSigned;
      this.isUnsigned = isUnsigned;
    }

    @Override
    Object object(Object owner) throws Throwable {
      return new ElementSources.Converted(
          all.object(owner),
          each -> !isSigned && isNegative(each) ? unsigned(each, isUnsigned) : knownConstant(each));
    }
  }
}
