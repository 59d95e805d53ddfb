package io.causeline.recorder.fields;

import io.causeline.wire.FieldNames;
import io.causeline.wire.Sighting;
import io.causeline.wire.TypeNames;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The names by which a rule can refer to a class and its fields. No instance is looked at. */
final class ClassOutline {
  private static final int FIELDS_MAX = 128;
  private static final int DEPTH_MAX = 3;

  /** What compilers and protobuf's generators keep for themselves. */
  private static final Pattern GENERATED =
      Pattern.compile(".*\\$.*|memoized.*|.*Memoized.*|bitField\\d+_|unknownFields|__.*");

  private static final Pattern QUALIFIER = Pattern.compile("[\\w$.]*[.$](?=\\w)");
  private static final Pattern LIBRARY =
      Pattern.compile("(scala|akka|org\\.apache\\.pekko|com\\.google\\.protobuf)\\..*");

  private ClassOutline() {}

  static List<String> supertypes(Class<?> type) {
    return Supertypes.of(type).stream().skip(1).map(Supertypes::nameOf).toList();
  }

  /** The class's own fields, and then those inside the application's classes that they hold. */
  static List<Sighting.Field> fields(Class<?> type) {
    List<Sighting.Field> found = new ArrayList<>();
    if (Enum.class.isAssignableFrom(type) || Supertypes.named(type, "scala.reflect.Enum") != null) {
      found.add(new Sighting.Field("name", "String"));
    }
    if (TypeNames.isFailedReply(type.getName()) || Throwable.class.isAssignableFrom(type)) {
      found.add(new Sighting.Field("message", "String"));
    }
    try {
      collect(type, "", 1, found);
    } catch (RuntimeException | LinkageError typeOfAFieldIsAbsent) {
      return found;
    }
    return found;
  }

  private static void collect(Class<?> type, String prefix, int depth, List<Sighting.Field> found) {
    Map<String, Field> own = declared(type);
    own.forEach(
        (name, field) -> {
          if (depth == 1 || found.size() < FIELDS_MAX) {
            String shown = QUALIFIER.matcher(field.getGenericType().getTypeName()).replaceAll("");
            found.add(new Sighting.Field(prefix + name, shown));
          }
        });
    own.forEach(
        (name, field) -> {
          Class<?> held = content(field);
          if (depth < DEPTH_MAX
              && found.size() < FIELDS_MAX
              && !held.isEnum()
              && !LIBRARY.matcher(held.getName()).matches()) {
            collect(held, prefix + name + ".", depth + 1, found);
          }
        });
  }

  private static Map<String, Field> declared(Class<?> type) {
    Map<String, Field> fields = new LinkedHashMap<>();
    boolean protobuf =
        type.getSuperclass() != null && type.getSuperclass().getName().contains(".protobuf");
    for (Class<?> at = type; at != null && !Modules.isJdk(at); at = at.getSuperclass()) {
      for (Field field : at.getDeclaredFields()) {
        String name = FieldNames.inSource(field.getName());
        if ((!Modifier.isStatic(field.getModifiers()) || at.getName().endsWith("$"))
            && !GENERATED.matcher(name).matches()
            && !name.equals("serialVersionUID")) {
          fields.putIfAbsent(protobuf ? name.replaceFirst("_$", "") : name, field);
        }
      }
    }
    return fields;
  }

  /** A rule looks through an option. */
  private static Class<?> content(Field field) {
    Type generic = field.getGenericType();
    return (field.getType() == Optional.class || field.getType().getName().equals("scala.Option"))
            && generic instanceof ParameterizedType option
            && option.getActualTypeArguments()[0] instanceof Class<?> content
        ? content
        : field.getType();
  }
}
