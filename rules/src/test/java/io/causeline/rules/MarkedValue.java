package io.causeline.rules;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.CapturePlan;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks an agent for a marked value by every field and method that leads to it. */
final class MarkedValue {
  static final String MARK = "marked-4111";

  private static final int PARTS_MOST = 5;
  private static final int WAYS_TO_A_CLASS = 2;
  private static final int SHARE_OF_LONG_WAYS = Integer.getInteger("shareOfLongWays", 12);
  private static final int PATHS_AT_ONCE = 16;

  private record Place(String path, Object value, int parts) {}

  private MarkedValue() {}

  /** The paths that give the value away, although the path {@code hashed} is hashed. */
  static List<String> leaks(Object message, String hashed) {
    return leaks(message, new Hashing(List.of(hashed), List.of(), List.of()));
  }

  /** The same for the id of an actor, while some kind's ids are hashed. */
  static List<String> leaksOfId(Object message) {
    return leaks(message, new Hashing(List.of(), List.of("Customer"), List.of()));
  }

  private static List<String> leaks(Object message, Hashing hashing) {
    List<String> giving = giving(message, Hashing.NONE, pathsToMark(message));
    assertThat(giving).as("with no hash").isNotEmpty();
    return giving(message, hashing, giving);
  }

  private static List<String> giving(Object message, Hashing hashed, List<String> paths) {
    List<String> giving = new ArrayList<>();
    for (int from = 0; from < paths.size(); from += PATHS_AT_ONCE) {
      List<String> some = paths.subList(from, Math.min(from + PATHS_AT_ONCE, paths.size()));
      read(message, hashed, some)
          .forEach(
              (path, value) -> {
                if (String.valueOf(value).toLowerCase(Locale.ROOT).contains(MARK)) {
                  giving.add(path);
                }
              });
    }
    return giving;
  }

  /** What leaves an application in which rules may call every method. */
  static Map<String, @Nullable Object> read(
      Object message, List<String> hashed, List<String> shown) {
    return read(message, new Hashing(hashed, List.of(), List.of()), shown);
  }

  private static Map<String, @Nullable Object> read(
      Object message, Hashing hashing, List<String> shown) {
    CapturePlan plan = new RuleSet(shown, List.of(), hashing, List.of()).capturePlan(1);
    Transcript transcript = new Transcript();
    StringBuilder bytes = new StringBuilder();
    MemoryNode node =
        new MemoryNode(
            1,
            plan,
            1 << 12,
            System::nanoTime,
            batch -> {
              transcript.add(batch);
              bytes.append(new String(batch, ISO_8859_1));
            });
    node.recorder().step(new Context(), new ActorState("Till", "t", null, () -> ""), message, 0, 0);
    node.flush();
    Map<String, @Nullable Object> fields = transcript.entries().get(0).fields();
    if (!fields.toString().contains(MARK)) {
      assertThat(bytes).doesNotContain(MARK);
    }
    return fields;
  }

  private static List<String> pathsToMark(Object message) {
    TreeSet<String> paths = new TreeSet<>();
    Map<Class<?>, Integer> ways = new HashMap<>();
    Deque<Place> open = new ArrayDeque<>(List.of(new Place("", message, 0)));
    while (!open.isEmpty()) {
      Place at = open.remove();
      partsOf(at.value)
          .forEach(
              (part, value) -> {
                if (!holdsMark(value, 0)) {
                  return;
                }
                String path = at.path + (at.parts == 0 || part.startsWith("[") ? "" : ".") + part;
                paths.add(path);
                if (value instanceof String) {
                  paths.addAll(List.of(path + ".value", path + ".trim()"));
                }
                if (!(value instanceof String)
                    && at.parts + 1 < PARTS_MOST
                    && ways.merge(value.getClass(), 1, Integer::sum) <= WAYS_TO_A_CLASS) {
                  open.add(new Place(path, value, at.parts + 1));
                }
              });
    }
    // A collection has hundreds of methods, so only some of the ways through two of them are kept.
    paths.removeIf(it -> it.split("[(]", -1).length > 2 && it.hashCode() % SHARE_OF_LONG_WAYS != 0);
    return List.copyOf(paths);
  }

  private static Map<String, Object> partsOf(Object owner) {
    Map<String, Object> parts = storedIn(owner);
    if (owner instanceof com.google.protobuf.Message message) {
      message.getAllFields().forEach((field, value) -> parts.put(field.getName(), value));
    } else if (owner instanceof com.google.protobuf.struct.Value scala) {
      parts.put("string_value", scala.getStringValue());
    }
    Method[] methods = owner.getClass().getMethods();
    for (Method method :
        Stream.of(methods).sorted(Comparator.comparing(Method::getName)).toList()) {
      if (method.getParameterCount() == 0
          && !method.getReturnType().isPrimitive()
          && !Modifier.isStatic(method.getModifiers())
          && !method.getName().matches("(clear|remove|pop|drain).*")
          && method.trySetAccessible()) {
        try {
          Optional.ofNullable(method.invoke(owner))
              .ifPresent(it -> parts.put(method.getName() + "()", it));
        } catch (ReflectiveOperationException failed) {
          // It gives an agent nothing either.
        }
      }
    }
    return parts;
  }

  /** Fields, under each name that an agent knows them by, and the first element. */
  private static Map<String, Object> storedIn(Object owner) {
    Map<String, Object> parts = new LinkedHashMap<>();
    if (owner instanceof Object[] array && array.length > 0 && array[0] != null) {
      parts.put("[]", array[0]);
    } else if (owner instanceof List<?> list && !list.isEmpty()) {
      parts.put("[]", list.get(0));
    } else if (owner instanceof Map<?, ?> map && !map.isEmpty()) {
      parts.put("[].value", map.values().iterator().next());
    } else if (owner instanceof scala.collection.Map<?, ?> map && map.nonEmpty()) {
      parts.put("[].value", map.values().head());
    } else if (owner instanceof scala.collection.immutable.Iterable<?> all && all.nonEmpty()) {
      parts.put("[]", all.head());
    } else if (owner instanceof Optional<?> option) {
      option.ifPresent(it -> parts.put("value", it));
    }
    for (Class<?> at = owner.getClass(); at.getClassLoader() != null; at = at.getSuperclass()) {
      for (Field field : at.getDeclaredFields()) {
        try {
          field.setAccessible(true);
          Object value = Modifier.isStatic(field.getModifiers()) ? null : field.get(owner);
          if (value != null) {
            parts.put(field.getName(), value);
            parts.put(field.getName().replaceFirst("(?<=.)_$", ""), value);
          }
        } catch (IllegalAccessException e) {
          throw new AssertionError(e);
        }
      }
    }
    return parts;
  }

  private static boolean holdsMark(Object value, int depth) {
    return value instanceof String text
        ? text.toLowerCase(Locale.ROOT).contains(MARK)
        : depth < PARTS_MOST
            && !value.getClass().getName().contains("Descriptor")
            && storedIn(value).values().stream().anyMatch(it -> holdsMark(it, depth + 1));
  }
}
