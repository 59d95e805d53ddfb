package io.causeline.rules.classes;

import io.causeline.wire.HarmlessMethods;
import io.causeline.wire.OwnClasses;
import io.causeline.wire.TypeNames;
import io.github.classgraph.ClassGraph;
import io.github.classgraph.ClassInfo;
import io.github.classgraph.FieldInfo;
import io.github.classgraph.ScanResult;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/** An application's classes, read from their files. None is loaded, so none of its code runs. */
public final class ClassIndex implements AutoCloseable {
  private final ScanResult scan;
  private final List<ClassInfo> all;
  private final Map<String, List<ClassInfo>> bySimpleName;
  private final Map<String, Set<String>> ownBySimpleName = new HashMap<>();
  private final Map<ClassInfo, Code> code = new HashMap<>();
  private @Nullable OwnClasses ownClasses;

  public ClassIndex(String classpath) {
    scan =
        new ClassGraph()
            .overrideClasspath(classpath)
            .enableFieldInfo()
            .enableMethodInfo()
            .ignoreClassVisibility()
            .ignoreFieldVisibility()
            .ignoreMethodVisibility()
            .scan();
    all = List.copyOf(scan.getAllClasses());
    bySimpleName = all().collect(Collectors.groupingBy(ClassIndex::simpleName));
  }

  public Stream<ClassInfo> all() {
    return all.stream();
  }

  public Set<String> simpleNames() {
    return bySimpleName.keySet();
  }

  /**
   * The classes that a rule could mean by this name. The application's own hide the framework's.
   */
  public List<ClassInfo> named(String written) {
    String lookUp = written.endsWith(TypeNames.FAILED_REPLY) ? "StatusReply" : written;
    List<ClassInfo> named =
        bySimpleName.getOrDefault(TypeNames.simpleName(lookUp), List.of()).stream()
            .filter(type -> TypeNames.matches(written, nameOf(type)))
            .toList();
    if (named.isEmpty()) {
      return classesOfCase(written);
    } else if (named.stream().allMatch(type -> TypeNames.isFrameworks(type.getName()))
        || named.stream().noneMatch(type -> TypeNames.isFrameworks(type.getName()))) {
      return named;
    }
    Set<String> own = ownBySimpleName.computeIfAbsent(TypeNames.simpleName(lookUp), this::findOwn);
    return named.stream().filter(type -> TypeNames.matches(written, nameOf(type), own)).toList();
  }

  private List<ClassInfo> classesOfCase(String written) {
    return scan.getClassesImplementing("scala.runtime.EnumValue").stream()
        .filter(
            type ->
                casesOf(type).stream()
                    .anyMatch(
                        it ->
                            TypeNames.matches(written, type.getSuperclass().getName() + "$" + it)))
        .toList();
  }

  /** The names of a Scala 3 enum's cases with no parameters, which may share this class. */
  List<String> casesOf(ClassInfo type) {
    ClassInfo parent = type.getSuperclass();
    ClassInfo companion = parent == null ? null : companion(parent);
    return companion == null
        ? List.of()
        : companion.getDeclaredFieldInfo().stream()
            .filter(field -> Type.of(field.getTypeDescriptor()).name().equals(parent.getName()))
            .map(FieldInfo::getName)
            .toList();
  }

  private Set<String> findOwn(String simpleName) {
    if (ownClasses == null) {
      ownClasses = new OwnClasses(scan.getClasspathFiles().stream().map(File::toPath).toList());
    }
    return ownClasses.named(Set.of(simpleName));
  }

  /** The classes whose instances this name matches, or else the abstract ones that it names. */
  public List<ClassInfo> instancesOf(String written) {
    List<ClassInfo> named = named(written);
    List<ClassInfo> concrete = named.stream().flatMap(this::concrete).distinct().toList();
    return concrete.isEmpty() ? named : concrete;
  }

  Stream<ClassInfo> concrete(ClassInfo type) {
    List<ClassInfo> family = new ArrayList<>(List.of(type));
    family.addAll(type.isInterface() ? type.getClassesImplementing() : type.getSubclasses());
    // A Scala class that mentions a nested Java enum describes it as abstract.
    return family.stream()
        .filter(it -> it.isEnum() || !(it.isAbstract() || it.isInterface() || isCompanion(it)));
  }

  /** Null if the class is not on the classpath. */
  @Nullable ClassInfo find(String binaryName) {
    ClassInfo type = scan.getClassInfo(binaryName);
    return type == null || type.isExternalClass() ? null : type;
  }

  @Nullable ClassInfo companion(ClassInfo type) {
    return find(type.getName() + "$");
  }

  Code code(ClassInfo type) {
    return code.computeIfAbsent(type, ClassIndex::read);
  }

  /** Whether a rule may always call this method on an object of this class. */
  boolean isHarmless(String className, String method) {
    return HarmlessMethods.include(className, method, this::open);
  }

  private @Nullable InputStream open(String binaryName) throws IOException {
    ClassInfo type = find(binaryName);
    return type != null
        ? new ByteArrayInputStream(type.getResource().load())
        : ClassLoader.getPlatformClassLoader()
            .getResourceAsStream(binaryName.replace('.', '/') + ".class");
  }

  @Override
  public void close() {
    scan.close();
  }

  /** Null unless the JDK has this class. */
  public static @Nullable Class<?> inJdk(String binaryName) {
    try {
      return Class.forName(binaryName, false, ClassLoader.getPlatformClassLoader());
    } catch (ClassNotFoundException notTheJdks) {
      return null;
    }
  }

  static String simpleName(ClassInfo type) {
    return TypeNames.simpleName(nameOf(type));
  }

  /** Java's {@code Outer$1} is an anonymous class. Scala's have {@code $anon} in their names. */
  private static String nameOf(ClassInfo type) {
    String name = type.getName();
    boolean scala = String.valueOf(type.getSourceFile()).endsWith(".scala");
    boolean anonymous = name.matches(scala ? ".*\\$anon.*" : ".*\\$\\d+");
    return anonymous ? name : TypeNames.ofLocal(name);
  }

  static boolean isApplication(ClassInfo type) {
    return TypeNames.belowRoot(type.getName()).isEmpty() && !type.getName().startsWith("scala.");
  }

  /** The class and its ancestors, which are known by name even if they are not on the classpath. */
  static Stream<String> supertypes(ClassInfo type) {
    return Stream.of(List.of(type), type.getSuperclasses(), type.getInterfaces())
        .flatMap(List::stream)
        .map(ClassInfo::getName);
  }

  /** A Scala class's companion shares its name, and is not the message. */
  private boolean isCompanion(ClassInfo type) {
    return bySimpleName.getOrDefault(simpleName(type), List.of()).stream()
        .filter(twin -> nameOf(type).equals(nameOf(twin) + "$"))
        .anyMatch(twin -> twin.isInterface() || !twin.getDeclaredConstructorInfo().isEmpty());
  }

  private static Code read(ClassInfo type) {
    try {
      byte[] file = type.getResource().load();
      // Only calls and constants are wanted, so a newer Java's class is read as this one's.
      file[7] = (byte) Math.min(file[7], Code.CLASS_VERSION);
      ClassNode node = new ClassNode();
      new ClassReader(file).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return Code.of(node);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
