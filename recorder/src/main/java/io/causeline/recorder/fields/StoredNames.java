package io.causeline.recorder.fields;

import io.causeline.recorder.base.Privileged;
import io.causeline.wire.Elements;
import io.causeline.wire.FieldNames;
import io.causeline.wire.HarmlessMethods;
import io.causeline.wire.MethodReads;
import io.causeline.wire.TypeNames;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the names that a class has for what one part of a path reads from it. */
final class StoredNames {
  private static final String SCALA_ONEOF = "scalapb.GeneratedOneof";
  private static final Pattern LIBRARY =
      Pattern.compile(
          "(scala|kotlin|com[.]google[.]common|org[.]apache[.]avro)[.].*|.*[.]protobuf(v3[.]internal)?[.][^.]+");

  /** What protobuf's generator keeps beside the values, to say which of them are set. */
  private static final Pattern SIGN = Pattern.compile(".*Case_|bitField[0-9]+_");

  /** The framework's classes that say nothing but who an actor is, and such fields of others. */
  private static final Pattern ALL_ID = Pattern.compile(".*[.](ActorPath|PersistenceId|ActorCell)");

  private static final Set<String> ID_FIELDS = Set.of("path", "entityid", "persistenceid", "name");

  private final Class<?> owner;
  private final Set<String> names = new HashSet<>();
  private boolean isWorkedOut;
  private boolean mayReadAll;
  private boolean staysWithinValue;

  /** Beside the stored ones, it finds only names that are among {@code sought}. */
  StoredNames(Class<?> owner, String part, Set<String> sought) {
    this.owner = owner;
    names.addAll(FieldNames.inPath(part));
    staysWithinValue = isLibrarys(owner) || isCollection(owner);
    Privileged.run(
        () -> {
          try {
            addNamesOf(fieldsBehind(part.replace(Elements.EACH, "")), sought);
          } catch (ReflectiveOperationException | RuntimeException | LinkageError unknown) {
            isWorkedOut = true;
            names.addAll(sought);
          }
        });
  }

  Set<String> names() {
    return names;
  }

  /** Whether it calls a method that does more than return a field. */
  boolean isWorkedOut() {
    return isWorkedOut;
  }

  /** Whether it only leads into an option, a collection or the like, which has no names itself. */
  boolean staysWithinValue() {
    return staysWithinValue;
  }

  /** Whether it may read all the fields of one of these ways, and so the value at its end. */
  boolean mayGiveAny(List<List<String>> ways) {
    Set<String> read = new HashSet<>(names);
    boolean isUnknown =
        mayReadAll && !Privileged.get(() -> addNamesWithin(owner, read, new HashSet<>()));
    return isUnknown || ways.stream().anyMatch(read::containsAll);
  }

  /** Whether it reads the framework's own note of an actor's name, path or id. */
  boolean mayGiveAnId() {
    List<String> types = Supertypes.namesOf(owner).stream().map(TypeNames::belowRoot).toList();
    boolean isFrameworks = !TypeNames.belowRoot(owner.getName()).isEmpty();
    return types.stream().anyMatch(it -> ALL_ID.matcher(it).matches())
        || (isFrameworks && (isWorkedOut || !Collections.disjoint(names, ID_FIELDS)));
  }

  static boolean isValue(Class<?> type) {
    return type.isPrimitive() || HarmlessMethods.isValue(type.getName());
  }

  static boolean isLibrarys(Class<?> type) {
    return Modules.isJdk(type)
        || (LIBRARY.matcher(type.getName()).matches() && !ProtobufFields.isOfJava(type));
  }

  static Set<String> ofFields(Class<?> type) {
    Set<String> all = new HashSet<>();
    fieldsOf(type).forEach(it -> all.addAll(wordsOf(it.getName())));
    return all;
  }

  private static boolean isCollection(Class<?> type) {
    return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
  }

  /** The stored fields that the part reads. */
  private Set<String> fieldsBehind(String part) throws ReflectiveOperationException {
    if (part.endsWith("()")) {
      String method = part.substring(0, part.length() - 2);
      isWorkedOut = !HarmlessMethods.include(owner.getName(), method, this::open);
      if (staysWithinValue && !owner.getName().startsWith("scala.Tuple")) {
        mayReadAll = isWorkedOut && MethodReads.goesThroughAll(method);
        return Set.of();
      }
      MethodReads reads = new MethodReads(owner.getName(), method, this::open);
      mayReadAll = isWorkedOut && reads.mayReadAll();
      return reads.fields();
    } else if (ProtobufFields.find(owner, part) != PathPart.ABSENT) {
      // A member bears its oneof's name, but no other member's: it gives nothing while that is set.
      ProtobufFields.oneofHolding(owner, part).map(FieldNames::loosely).ifPresent(names::add);
    }
    isWorkedOut = mayReadAll = part.equals("memoizedHashCode");
    Set<String> found = new HashSet<>();
    for (Field field : fieldsOf(owner)) {
      String stored = field.getName();
      if (stored.equals(part)
          || FieldNames.inSource(stored).equals(part)
          || (stored.endsWith("_")
              && FieldNames.loosely(stored).equals(FieldNames.loosely(part)))) {
        found.add(stored);
      }
    }
    return found;
  }

  private void addNamesOf(Set<String> fields, Set<String> sought) {
    if (fields.isEmpty()) {
      return;
    }
    fields.forEach(it -> names.addAll(wordsOf(it)));
    // ScalaPB keeps a oneof's member in a class of the member's name.
    if (Supertypes.named(owner, SCALA_ONEOF) != null) {
      names.add(FieldNames.loosely(owner.getName().replaceFirst(".*[.$]", "")));
    }
    for (Field field : fieldsOf(owner)) {
      staysWithinValue |=
          fields.contains(field.getName())
              && Supertypes.named(field.getType(), SCALA_ONEOF) != null;
    }
    gettersOf(owner)
        .filter(it -> sought.contains(nameOf(it)) && !Collections.disjoint(returnedBy(it), fields))
        .forEach(it -> names.add(nameOf(it)));
  }

  private static Stream<String> gettersOf(Class<?> type) {
    return Supertypes.of(type).stream()
        .filter(at -> !Modules.isJdk(at) && !at.getName().startsWith("scala."))
        .flatMap(at -> Stream.of(at.getDeclaredMethods()))
        .filter(method -> method.getParameterCount() == 0)
        .map(Method::getName)
        .distinct();
  }

  private static String nameOf(String getter) {
    return FieldNames.inPath(getter + "()").get(0);
  }

  /** The field for which a getter stands. A oneof's members share theirs. */
  private Set<String> returnedBy(String method) {
    if (!ProtobufFields.isOfJava(owner)
        && !HarmlessMethods.include(owner.getName(), method, this::open)) {
      return Set.of();
    }
    Set<String> read = new MethodReads(owner.getName(), method, this::open).fields();
    read.removeIf(it -> SIGN.matcher(it).matches());
    return read;
  }

  /** Compilers put a field's name among other words, as in {@code val$card} and {@code card$1}. */
  private static List<String> wordsOf(String stored) {
    List<String> words = new ArrayList<>(List.of(FieldNames.loosely(FieldNames.inSource(stored))));
    Stream.of(words.get(0).split("[$]")).filter(it -> !it.matches("[0-9]*")).forEach(words::add);
    return words;
  }

  /** By the declared types. Returns false if one of them could hold anything. */
  private static boolean addNamesWithin(Class<?> type, Set<String> into, Set<Class<?>> seen) {
    if (isValue(type) || type.isEnum() || !seen.add(type)) {
      return true;
    } else if (isLibrarys(type)
        || type.isArray()
        || Modifier.isAbstract(type.getModifiers())
        || ProtobufFields.isOfJava(type)) {
      return false;
    }
    into.addAll(ofFields(type));
    gettersOf(type).map(StoredNames::nameOf).forEach(into::add);
    return fieldsOf(type).stream().allMatch(it -> addNamesWithin(it.getType(), into, seen));
  }

  private static List<Field> fieldsOf(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> at = type; at != null && !Modules.isJdk(at); at = at.getSuperclass()) {
      for (Field field : at.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) || at.getName().endsWith("$")) {
          fields.add(field);
        }
      }
    }
    return fields;
  }

  private @Nullable InputStream open(String className) {
    Class<?> own = Supertypes.named(owner, className);
    return (own == null ? owner : own)
        .getResourceAsStream("/" + className.replace('.', '/') + ".class");
  }
}
