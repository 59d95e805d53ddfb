package io.causeline.recorder.fields;

import io.causeline.recorder.base.ClassTable;
import io.causeline.wire.FieldNames;
import io.causeline.wire.TypeNames;
import io.causeline.wire.Values;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the names of Scala's constants without {@code toString}, which is application code. */
public final class Constants {
  static final String ENUMERATED = "scala.Enumeration$Val";

  private static final String SYMBOLS = "~=<>!#%^&|*/+-:\\?@";
  private static final List<String> SYMBOL_NAMES =
      List.of(
          "tilde eq less greater bang hash percent up amp bar times div plus minus colon bslash qmark at"
              .split(" "));
  private static final Pattern ENCODED =
      Pattern.compile("\\$(?:u(\\p{XDigit}{4})|(" + String.join("|", SYMBOL_NAMES) + "))");

  private Constants() {}

  /** What gives an instance's name, or {@link PathPart#ABSENT} if the class is no constant's. */
  static PathPart nameOf(Class<?> type) {
    // The library's own objects, such as the empty list, are no constants.
    if (type.getName().endsWith("$") && !type.getName().startsWith("scala.")) {
      return new OfObject(type);
    } else if (isEnumCase(type)) {
      Class<?> companion = PathParts.companion(type.getSuperclass());
      return companion != null
              && casesIn(companion, type).anyMatch(field -> Modifier.isStatic(field.getModifiers()))
          ? new OfEnumCase(companion)
          : compilersName(type);
    }
    Class<?> enumerated = Supertypes.named(type, ENUMERATED);
    return enumerated == null ? PathPart.ABSENT : new OfEnumeration(enumerated);
  }

  /** Whether this is the class of a Scala 3 enum's case that has no parameters. */
  static boolean isEnumCase(Class<?> type) {
    return Supertypes.named(type, "scala.runtime.EnumValue") != null;
  }

  /** Whether a rule's name for a type fits one of the cases of an enum that may have this class. */
  public static boolean hasCase(Class<?> type, String written) {
    if (!isEnumCase(type)) {
      return false;
    }
    Class<?> parent = type.getSuperclass();
    Class<?> companion = PathParts.companion(parent);
    // Nothing leads to the companion of an enum inside a method, so that may have any case.
    Stream<String> names =
        companion == null || parent.isLocalClass()
            ? Stream.of(TypeNames.simpleName(written))
            : casesIn(companion, type).map(Field::getName);
    return names.anyMatch(
        name -> TypeNames.matches(written, Supertypes.nameOf(parent) + "$" + name));
  }

  private static Stream<Field> casesIn(Class<?> companion, Class<?> ofCase) {
    return Stream.of(companion.getDeclaredFields())
        .filter(field -> field.getType() == ofCase.getSuperclass());
  }

  /**
   * A case has no body, so a method of its own class is the compiler's and not the application's.
   */
  private static PathPart compilersName(Class<?> ofCase) {
    try {
      Method name = ofCase.getDeclaredMethod("productPrefix");
      return name.trySetAccessible() ? PathPart.of(name) : PathPart.UNREADABLE;
    } catch (NoSuchMethodException | IllegalAccessException overriddenOrClosed) {
      return PathPart.UNREADABLE;
    }
  }

  /** What gives the name of an enum's case that has parameters, and so a class of its own. */
  static PathPart nameOfCaseClass(Class<?> type) {
    return Supertypes.named(type, "scala.reflect.Enum") == null
        ? PathPart.ABSENT
        : new OfObject(type);
  }

  /** Scala writes {@code in-transit} as {@code in$minustransit}. */
  private static String decoded(String name) {
    Matcher symbol = ENCODED.matcher(name);
    StringBuilder text = new StringBuilder();
    while (symbol.find()) {
      symbol.appendReplacement(text, "");
      text.append(
          symbol.group(1) != null
              ? (char) Integer.parseInt(symbol.group(1), 16)
              : SYMBOLS.charAt(SYMBOL_NAMES.indexOf(symbol.group(2))));
    }
    return symbol.appendTail(text).toString();
  }

  /** The fields of an object that lists constants. A later field with the same one is an alias. */
  private static final class Listing {
    private final Map<String, PathPart> fields = new LinkedHashMap<>();

    Listing(Class<?> type, boolean staticOnly) {
      for (Class<?> at = type; !Modules.isJdk(at); at = at.getSuperclass()) {
        for (Field field : at.getDeclaredFields()) {
          if (!field.getType().isPrimitive()
              && (!staticOnly || Modifier.isStatic(field.getModifiers()))) {
            fields.putIfAbsent(decoded(FieldNames.inSource(field.getName())), PathPart.of(field));
          }
        }
      }
    }

    Object nameOf(Object constant, Object holder) throws Throwable {
      for (Map.Entry<String, PathPart> field : fields.entrySet()) {
        if (field.getValue().object(holder) == constant) {
          return field.getKey();
        }
      }
      return Values.UNREADABLE;
    }
  }

  private static final class OfObject extends PathPart.Derived {
    private final String name;

    OfObject(Class<?> type) {
      name = decoded(type.getSimpleName().replaceFirst("(\\$\\d+)?\\$$", ""));
    }

    @Override
    Object object(Object owner) {
      return name;
    }
  }

  private static final class OfEnumCase extends PathPart.Derived {
    private final Listing cases;

    OfEnumCase(Class<?> companion) {
      cases = new Listing(companion, true);
    }

    @Override
    Object object(Object owner) throws Throwable {
      return cases.nameOf(owner, owner);
    }
  }

  /** All enumerations share one class of value, which has a name only if it was given one. */
  private static final class OfEnumeration extends PathPart.Derived {
    private final PathPart givenName;
    private final PathPart enumeration;
    private final ClassTable<Listing> listings = new ClassTable<>();

    OfEnumeration(Class<?> valueClass) {
      givenName = PathParts.field(valueClass, "name");
      enumeration = PathParts.field(valueClass, "outerEnum");
    }

    @Override
    Object object(Object owner) throws Throwable {
      Object given = givenName.object(owner);
      if (given != null) {
        return given;
      }
      Object holder = Objects.requireNonNull(enumeration.object(owner));
      @Nullable Listing listing = listings.get(holder.getClass());
      if (listing == null) {
        listing = listings.put(holder.getClass(), new Listing(holder.getClass(), false));
      }
      return listing.nameOf(owner, holder);
    }
  }
}
