package io.causeline.workload;

import static java.lang.invoke.MethodType.methodType;

import io.causeline.truth.Field;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;

/** Spells ids as text of about a UUID's length. Actors still work with the numbers. */
public final class TextIds {
  private static final String PREFIX = "c9e66797-7425-40de-944b-e07f";

  private static final List<MethodHandle> CONVERTERS =
      Layout.all().stream().map(TextIds::converter).toList();

  private TextIds() {}

  public static String of(long id) {
    return PREFIX + id;
  }

  public static long number(String id) {
    return Long.parseLong(id.substring(PREFIX.length()));
  }

  public static TextMessage of(Message message) {
    try {
      return (TextMessage) CONVERTERS.get(Layout.of(message).index()).invokeExact(message);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  static Field field(String name) {
    return Field.prefixed(name, PREFIX);
  }

  static Class<?> type(Layout layout) {
    return Arrays.stream(TextMessage.class.getPermittedSubclasses())
        .filter(type -> type.getSimpleName().equals(layout.type().getSimpleName()))
        .findAny()
        .orElseThrow();
  }

  static List<Field> fields(Layout layout) {
    List<String> ids =
        Arrays.stream(type(layout).getRecordComponents())
            .filter(part -> part.getType() == String.class)
            .map(RecordComponent::getName)
            .toList();
    return layout.fields().stream()
        .map(field -> ids.contains(field.name()) ? field(field.name()) : field)
        .toList();
  }

  private static MethodHandle converter(Layout layout) {
    RecordComponent[] parts = layout.type().getRecordComponents();
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    try {
      MethodHandle spell =
          lookup.findStatic(TextIds.class, "of", methodType(String.class, long.class));
      MethodHandle maker = lookup.unreflectConstructor(type(layout).getConstructors()[0]);
      for (int i = 0; i < parts.length; i++) {
        MethodHandle getter = lookup.unreflect(parts[i].getAccessor());
        boolean isId = maker.type().parameterType(i) == String.class;
        maker =
            MethodHandles.filterArguments(
                maker, i, isId ? MethodHandles.filterReturnValue(getter, spell) : getter);
      }
      return MethodHandles.permuteArguments(
              maker, methodType(type(layout), layout.type()), new int[parts.length])
          .asType(methodType(TextMessage.class, Message.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
