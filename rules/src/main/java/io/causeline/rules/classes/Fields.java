package io.causeline.rules.classes;

import io.causeline.wire.Elements;
import io.causeline.wire.FieldNames;
import io.causeline.wire.HarmlessMethods;
import io.causeline.wire.TypeNames;
import io.github.classgraph.ClassInfo;
import io.github.classgraph.FieldInfo;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a field's path through declared types, as an agent follows it through values. */
public final class Fields {
  /** A value of a declared type that is one of these may be plain. */
  private static final List<Class<?>> PLAIN = List.of(String.class, Long.class, Enum.class);

  private final ClassIndex classes;
  private final Map<ClassInfo, Members> members = new HashMap<>();
  private final Set<String> methodsToAllow = new TreeSet<>();

  /**
   * What a path leads to.
   *
   * @param holds null if it cannot be read
   * @param partsLeft how much of the path lay beyond the obstacle
   */
  public record Reach(@Nullable Holds holds, String obstacle, int partsLeft) {
    private static Reach to(Holds holds) {
      return new Reach(holds, "", 0);
    }

    /** All that any of them holds, or else the obstacle that lies furthest along the path. */
    public static Reach ofAny(List<Reach> reaches) {
      return reaches.stream()
          .map(Reach::holds)
          .filter(Objects::nonNull)
          .reduce(Holds::or)
          .map(Reach::to)
          .or(() -> reaches.stream().min(Comparator.comparingInt(Reach::partsLeft)))
          .orElse(to(Holds.ANYTHING));
    }

    private Reach orNull() {
      return holds == null ? this : to(holds.orNull());
    }
  }

  public Fields(ClassIndex classes) {
    this.classes = classes;
  }

  /** Reads a path from an instance of exactly this class. */
  public Reach read(ClassInfo type, List<String> path) {
    return read(type, type.getName(), path);
  }

  /**
   * What the agent's option {@code methods} may have to name for the paths read since last time.
   */
  public List<String> takeMethodsToAllow() {
    List<String> taken = List.copyOf(methodsToAllow);
    methodsToAllow.clear();
    return taken;
  }

  private void noteCall(String className, String declaredAs, String part) {
    String method = part.replace("()", "");
    if (part.endsWith("()") && !classes.isHarmless(className, method)) {
      methodsToAllow.add(HarmlessMethods.nameInOption(declaredAs, method));
    }
  }

  /** Past a class that is unknown, any method may be one to allow. */
  private Reach beyondUnknown(String className, List<String> rest) {
    for (int at = 0; at < rest.size(); at++) {
      boolean isOfIt = at == 0 && !className.equals("java.lang.Object");
      noteCall(isOfIt ? className : "*", isOfIt ? className : "*", rest.get(at));
    }
    return Reach.to(Holds.ANYTHING);
  }

  private Reach read(ClassInfo type, String declaredAs, List<String> path) {
    // An abstract class's subclasses speak for it.
    if (membersOf(type).find(path.get(0)) != null
        && (!(type.isAbstract() || type.isInterface())
            || classes.concrete(type).findAny().isEmpty())) {
      noteCall(type.getName(), declaredAs, path.get(0));
    }
    return step(ClassIndex.simpleName(type), membersOf(type), path);
  }

  /** Reads a path from whichever class has its first part. */
  public Reach readAnywhere(List<String> path) {
    String first = FieldNames.loosely(path.get(0).replace("()", ""));
    List<Reach> reaches =
        classes
            .all()
            .filter(
                type -> first.equals("name") || declared(type).anyMatch(it -> mentions(it, first)))
            .filter(type -> membersOf(type).find(path.get(0)) != null)
            .map(type -> read(type, path))
            .toList();
    if (!reaches.isEmpty()) {
      return Reach.ofAny(reaches);
    }
    List<String> known =
        classes
            .all()
            .filter(ClassIndex::isApplication)
            .flatMap(Fields::declared)
            .distinct()
            .toList();
    String hint = Spelling.hint(path.get(0), known);
    return new Reach(null, "no class has a field '" + path.get(0) + "'" + hint, path.size());
  }

  private static Stream<String> declared(ClassInfo type) {
    return Stream.concat(
        type.getDeclaredFieldInfo().getNames().stream(),
        type.getDeclaredMethodInfo().getNames().stream());
  }

  private static boolean mentions(String member, String looseName) {
    return FieldNames.loosely(member).contains(looseName);
  }

  private Reach step(String owner, Members known, List<String> path) {
    String part = path.get(0);
    Type member = known.find(part);
    if (member != null) {
      return follow(owner + "." + part, member, path.subList(1, path.size()));
    }
    String what = part.endsWith("()") ? " has no method '" : " has no field '";
    String hint =
        known.find(part + "()") != null
            ? "; to call the method, write '" + part + "()'"
            : Spelling.hint(part, known.names());
    return new Reach(null, owner + what + part + "'" + hint, path.size());
  }

  private Reach follow(String label, Type type, List<String> rest) {
    Type content = contentOf(type);
    if (!rest.isEmpty() && rest.get(0).equals(Elements.EACH)) {
      return content != null
          ? follow(label, content, rest)
          : each(label, type, rest.subList(1, rest.size()));
    } else if (content == null) {
      Reach reach = rest.isEmpty() ? end(label, type) : enter(label, type, rest);
      return rest.isEmpty() && !type.isPrimitive() ? reach.orNull() : reach;
    }
    if (!rest.isEmpty() && rest.get(0).equals(FieldNames.CONTENT)) {
      Reach inside = follow(label, content, rest);
      return (inside.holds() != null
              ? inside
              : follow(label, content, rest.subList(1, rest.size())))
          .orNull();
    }
    Reach own = rest.isEmpty() ? null : enter(label, type, rest);
    // What the wrapper lacks is looked for in its content.
    boolean unseen = classes.find(type.name()) == null && ClassIndex.inJdk(type.name()) == null;
    return own != null && own.holds() != null && (!unseen || rest.get(0).endsWith("()"))
        ? own
        : follow(label, content, rest).orNull();
  }

  private Reach each(String label, Type type, List<String> rest) {
    String element = label + Elements.EACH;
    int side = rest.isEmpty() ? -1 : List.of("key", "value").indexOf(rest.get(0));
    return switch (Container.of(type, classes)) {
      case COLLECTION -> follow(element, Container.argument(type, 0, 1), rest);
      case MAP ->
          side < 0
              ? new Reach(null, label + " is a map; write '[].key' or '[].value' after it", 0)
              : follow(element, Container.argument(type, side, 2), rest.subList(1, rest.size()));
      case LAZY -> new Reach(null, label + " is a lazy collection, which agents do not read", 0);
      case UNKNOWN -> beyondUnknown("*", rest);
      case NONE -> new Reach(null, label + " is no collection, so leave out the '[]'", 0);
    };
  }

  /** Null unless this is an option or a value class. */
  private @Nullable Type contentOf(Type type) {
    return switch (type.name()) {
      case "scala.Option", "scala.Some", "java.util.Optional" -> type.argument(0);
      case "java.util.OptionalInt" -> Type.named("int");
      case "java.util.OptionalLong" -> Type.named("long");
      case "java.util.OptionalDouble" -> Type.named("double");
      default -> {
        ClassInfo companion = classes.find(type.name() + "$");
        ClassInfo box = classes.find(type.name());
        yield box == null || companion == null || !companion.hasDeclaredMethod("equals$extension")
            ? null
            : box.getDeclaredFieldInfo().stream()
                .filter(field -> !field.isStatic())
                .map(field -> Type.of(field.getTypeSignatureOrTypeDescriptor()))
                .findFirst()
                .orElse(null);
      }
    };
  }

  private Reach enter(String label, Type type, List<String> rest) {
    String part = rest.get(0);
    ClassInfo inner = classes.find(type.name());
    if (inner != null) {
      List<ClassInfo> owners = Stream.concat(Stream.of(inner), classes.concrete(inner)).toList();
      return Reach.ofAny(owners.stream().map(owner -> read(owner, type.name(), rest)).toList());
    }
    Class<?> jdk = ClassIndex.inJdk(type.name());
    boolean plain = Holds.ofPlain(type.name()) != null && (jdk != null || type.isPrimitive());
    if (plain && part.equals(FieldNames.CONTENT)) {
      return follow(label, type, rest.subList(1, rest.size()));
    } else if (type.name().equals("an array") || (plain && !part.endsWith("()"))) {
      String cause =
          "%s is %s, which has no field '%s'; a value class is read by its own name alone";
      return new Reach(null, cause.formatted(label, TypeNames.simpleName(type.name()), part), 0);
    } else if (jdk == null) {
      return beyondUnknown(type.name(), rest);
    } else if (new Members(jdk).find(part) != null) {
      noteCall(type.name(), type.name(), part);
    }
    Reach reach =
        jdk.isEnum() && part.equals("name")
            ? follow(label, type, rest.subList(1, rest.size()))
            : step(jdk.getSimpleName(), new Members(jdk), rest);
    // The application may have a subclass with more in it.
    return reach.holds() != null || Modifier.isFinal(jdk.getModifiers())
        ? reach
        : beyondUnknown("*", rest);
  }

  private Reach end(String label, Type type) {
    Holds holds = Holds.ofPlain(type.name());
    if (holds == null && !type.name().equals("an array")) {
      holds = ofClass(type.name());
    }
    if (holds != null) {
      return Reach.to(holds);
    }
    Container container = Container.of(type, classes);
    String advice =
        container == Container.COLLECTION || container == Container.MAP
            ? "put '[]' after it for each element"
            : "name a field inside it";
    return new Reach(null, label + " holds an object, not a plain value; " + advice, 0);
  }

  /** Null if no instance is a plain value. */
  private @Nullable Holds ofClass(String name) {
    ClassInfo type = classes.find(name);
    Class<?> jdk = ClassIndex.inJdk(name);
    if (name.equals("scala.Enumeration$Value") || isA(type, "scala.Enumeration$Value")) {
      return ofEnumerations();
    } else if (jdk != null && jdk.isEnum()) {
      return Holds.oneOf(
          Arrays.stream(jdk.getFields())
              .filter(Field::isEnumConstant)
              .map(Field::getName)
              .toList());
    } else if (jdk != null) {
      return PLAIN.stream().anyMatch(jdk::isAssignableFrom) ? Holds.ANYTHING : null;
    } else if (type == null) {
      return name.startsWith("scala.collection.") ? null : Holds.ANYTHING;
    } else if (name.startsWith("scala.")) {
      return name.equals("scala.Product") ? Holds.ANYTHING : null;
    }
    List<String> constants = new ArrayList<>();
    for (ClassInfo instance : classes.concrete(type).toList()) {
      if (contentOf(Type.named(instance.getName())) != null) {
        return Holds.ANYTHING;
      }
      constants.addAll(constantsOf(instance));
    }
    return constants.isEmpty() ? null : Holds.oneOf(constants);
  }

  private List<String> constantsOf(ClassInfo instance) {
    ClassInfo parent = instance.getSuperclass();
    ClassInfo listing = parent != null && instance.isAnonymousInnerClass() ? parent : instance;
    if (isA(instance, "scala.runtime.EnumValue")) {
      return classes.casesOf(instance);
    }
    return instance.getName().endsWith("$")
        ? List.of(TypeNames.simpleName(instance.getName().replaceFirst("\\$\\d+\\$$", "")))
        : listing.getDeclaredFieldInfo().filter(FieldInfo::isEnum).getNames();
  }

  /** The class file does not say which enumeration a value is of, so any one's names will do. */
  private Holds ofEnumerations() {
    List<String> names = new ArrayList<>();
    classes
        .all()
        .filter(type -> !type.getName().startsWith("scala.") && isA(type, "scala.Enumeration"))
        .forEach(
            type -> {
              type.getDeclaredFieldInfo().getNames().stream()
                  .filter(name -> !name.equals("MODULE$"))
                  .forEach(names::add);
              classes.code(type).texts().forEach(names::add);
            });
    return names.isEmpty() ? Holds.ANYTHING : Holds.oneOf(names);
  }

  private static boolean isA(@Nullable ClassInfo type, String ancestor) {
    return type != null && ClassIndex.supertypes(type).anyMatch(ancestor::equals);
  }

  private Members membersOf(ClassInfo type) {
    return members.computeIfAbsent(type, unknown -> new Members(unknown, classes));
  }
}
