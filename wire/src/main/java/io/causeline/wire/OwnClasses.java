package io.causeline.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;

/**
 * Finds the application's own classes on a class path, as against a library's. They are those under
 * a root package, such as {@code com.acme} or {@code freight}, in which some class uses the
 * framework.
 */
public final class OwnClasses {
  private static final String SUFFIX = ".class";

  /** Where an executable jar and a WAR keep the application's classes. */
  private static final List<String> INNER_FOLDERS =
      List.of("BOOT-INF/classes/", "WEB-INF/classes/");

  /** The agent's jar can be on the class path too. */
  private static final String CAUSELINES = "io/causeline/";

  private static final String AGENTS = CAUSELINES + "agent/shaded/";

  /** The first parts of packages that belong to nobody, beside the countries'. */
  private static final Set<String> DOMAINS = Set.of("com", "org", "net", "edu", "gov", "dev");

  /** A folder on the class path may be ".", with a whole disk below it. */
  private static final int FILES_MAX = 50_000;

  private interface Contents {
    InputStream open() throws IOException;
  }

  private interface Visitor {
    /** Returns whether to go on. The name is the file's, as in {@code com/acme/Dock.class}. */
    boolean visit(String name, Contents contents) throws IOException;
  }

  private interface Listing {
    /** Returns whether it came to the end of the classes. */
    boolean visit(Visitor visitor) throws IOException;
  }

  /**
   * A jar or folder, with the hashes of its classes' simple names, and how many each root package
   * has.
   *
   * @param companions the hashes of the files that may be those of Scala 3 enums' companions
   * @param frameworks those of the names that classes of the framework or the platform have
   */
  private record Place(
      Listing listing,
      int[] names,
      int[] companions,
      int[] frameworks,
      Map<String, Integer> roots) {
    boolean mayHave(String simpleName) {
      return Arrays.binarySearch(names, simpleName.hashCode()) >= 0;
    }
  }

  private final List<Path> paths;
  private final List<Place> places = new ArrayList<>();
  private boolean hasScala3;
  private boolean cutShort;

  public OwnClasses(List<Path> classPath) {
    this(classPath, List.of());
  }

  /**
   * Lists the whole class path, so that a later search need open little of it.
   *
   * @param innerJars the {@code jar:} addresses by which a launcher loads jars inside a jar
   */
  public OwnClasses(List<Path> classPath, List<URL> innerJars) {
    paths = new ArrayList<>(classPath);
    // A jar's manifest may add paths meanwhile.
    for (int at = 0; at < paths.size(); at++) {
      Path path = paths.get(at);
      add(
          visitor ->
              Files.isDirectory(path) ? visitFolder(path, visitor) : visitJar(path, visitor));
    }
    innerJars.forEach(address -> add(visitor -> visitInnerJar(address, visitor)));
  }

  private void add(Listing listing) {
    IntStream.Builder names = IntStream.builder();
    IntStream.Builder companions = IntStream.builder();
    IntStream.Builder frameworks = IntStream.builder();
    Map<String, Integer> roots = new HashMap<>();
    visitAll(
        listing,
        (name, contents) -> {
          if (name.startsWith(AGENTS)) {
            return true;
          }
          int hash = simpleName(name).hashCode();
          names.add(hash);
          if (isFrameworks(name)) {
            frameworks.add(hash);
          } else {
            roots.merge(rootOf(name), 1, Integer::sum);
            int anonymous = name.lastIndexOf("$anon$");
            if (anonymous > 0) {
              companions.add((name.substring(0, anonymous) + SUFFIX).hashCode());
            }
          }
          hasScala3 |= name.equals("scala/reflect/Enum.class");
          return true;
        });
    places.add(
        new Place(
            listing,
            names.build().sorted().toArray(),
            companions.build().distinct().sorted().toArray(),
            frameworks.build().toArray(),
            roots));
  }

  /** Whether a listed class of the framework or the platform may have this simple name. */
  public boolean mayBeFrameworks(String simpleName) {
    return places.stream()
        .flatMapToInt(place -> IntStream.of(place.frameworks))
        .anyMatch(hash -> hash == simpleName.hashCode());
  }

  /**
   * Whether a rule's name fits any class, a library's too. The framework's count only for a
   * qualified name, since its internals have most common words as names.
   */
  public boolean hasAnyNamed(String written) {
    String simple = TypeNames.simpleName(written);
    Visitor untilFound =
        (name, contents) ->
            !(simpleName(name).equals(simple)
                && !name.startsWith(CAUSELINES)
                && TypeNames.matches(written, binaryName(name))
                && (written.contains(".") || !isFrameworks(name)));
    return places.stream().anyMatch(it -> it.mayHave(simple) && !visitAll(it.listing, untilFound));
  }

  /** The same for any name, with the framework's classes. A simple one goes by its hash alone. */
  public boolean hasAny(String written) {
    String simple = TypeNames.simpleName(written);
    Visitor untilFound =
        (name, contents) ->
            !(simpleName(name).equals(simple) && TypeNames.matches(written, binaryName(name)));
    return places.stream()
            .anyMatch(
                it ->
                    it.mayHave(simple)
                        && (simple.equals(written) || !visitAll(it.listing, untilFound)))
        || (hasScala3
            && enumCases(Set.of(simple)).stream()
                .anyMatch(file -> TypeNames.matches(written, binaryName(file))));
  }

  /** The binary names of those that have one of these simple names. */
  public Set<String> named(Set<String> simpleNames) {
    Map<String, List<String>> byRoot = new HashMap<>();
    for (Place place : places) {
      if (simpleNames.stream().anyMatch(place::mayHave)) {
        visit(
            place.listing,
            (name, contents) -> {
              if (simpleNames.contains(simpleName(name))) {
                byRoot
                    .computeIfAbsent(rootOf(name), root -> new ArrayList<>())
                    .add(binaryName(name));
              }
              return true;
            });
      }
    }
    for (String file : hasScala3 ? enumCases(simpleNames) : List.<String>of()) {
      byRoot.computeIfAbsent(rootOf(file), root -> new ArrayList<>()).add(binaryName(file));
    }
    Set<String> own = new HashSet<>();
    byRoot.forEach((root, names) -> own.addAll(isApplications(root) ? names : List.of()));
    return own;
  }

  /**
   * The files that the cases of Scala 3 enums would have. Those with no parameters share an
   * anonymous class, and are named only among their companion's constants.
   */
  private List<String> enumCases(Set<String> simpleNames) {
    List<String> files = new ArrayList<>();
    for (Place place : places.stream().filter(it -> it.companions.length > 0).toList()) {
      visit(
          place.listing,
          (name, contents) -> {
            if (Arrays.binarySearch(place.companions, name.hashCode()) >= 0) {
              String text = new String(read(contents), ISO_8859_1);
              simpleNames.stream()
                  .filter(
                      it ->
                          text.contains("fromOrdinal")
                              && text.contains("\1\0" + (char) it.length() + it))
                  .forEach(it -> files.add(name.replace(SUFFIX, it + SUFFIX)));
            }
            return true;
          });
    }
    return files;
  }

  /** Whether a folder has too many files to list, so that any class may be among the rest. */
  public boolean isCutShort() {
    return cutShort;
  }

  /** Whether the file of any class under this one's root package passes a test. */
  public boolean anyBeside(String binaryName, Predicate<byte[]> test) {
    return anyUnder(rootOf(binaryName.replace('.', '/')), test);
  }

  /** How many files {@link #anyBeside} may have to read. */
  public int countBeside(String binaryName) {
    String root = rootOf(binaryName.replace('.', '/'));
    return places.stream().mapToInt(place -> place.roots.getOrDefault(root, 0)).sum();
  }

  private boolean isApplications(String root) {
    return anyUnder(root, OwnClasses::usesFramework);
  }

  private boolean anyUnder(String root, Predicate<byte[]> test) {
    Visitor untilFound =
        (name, contents) -> !(rootOf(name).equals(root) && test.test(read(contents)));
    return places.stream()
        .anyMatch(it -> it.roots.containsKey(root) && !visit(it.listing, untilFound));
  }

  private static boolean isFrameworks(String file) {
    return TypeNames.isFrameworks(file.replace('/', '.'));
  }

  private static byte[] read(Contents contents) throws IOException {
    try (InputStream in = contents.open()) {
      return in.readAllBytes();
    }
  }

  private static boolean usesFramework(byte[] file) {
    String text = new String(file, ISO_8859_1);
    return text.contains("org/apache/pekko/")
        || text.contains("Lakka/")
        || text.contains("akka/actor/");
  }

  private static String binaryName(String file) {
    return TypeNames.ofLocal(file.substring(0, file.length() - SUFFIX.length()).replace('/', '.'));
  }

  /** As {@link TypeNames#simpleName} of the binary name, but quick enough for every class. */
  private static String simpleName(String file) {
    int end = file.length() - SUFFIX.length();
    while (true) {
      int start = end;
      while (start > 0 && file.charAt(start - 1) != '$' && file.charAt(start - 1) != '/') {
        start--;
      }
      boolean nested = start > 0 && file.charAt(start - 1) == '$';
      int first = start;
      while (first < end && Character.isDigit(file.charAt(first))) {
        first++;
      }
      if (first < end || !nested) {
        return file.substring(first, end);
      }
      end = start - 1;
    }
  }

  public static String rootOf(String file) {
    int first = Math.max(0, file.indexOf('/'));
    int second = file.indexOf('/', first + 1);
    boolean domain = first == 2 || DOMAINS.contains(file.substring(0, first));
    return file.substring(0, domain && second > 0 ? second : first);
  }

  /** Visits the classes that are not the framework's. Returns whether it came to their end. */
  private static boolean visit(Listing listing, Visitor visitor) {
    return visitAll(
        listing, (name, contents) -> isFrameworks(name) || visitor.visit(name, contents));
  }

  private static boolean visitAll(Listing listing, Visitor visitor) {
    try {
      return listing.visit(visitor);
    } catch (IOException | UncheckedIOException | IllegalArgumentException unreadable) {
      // The JVM passes over such a place too.
      return true;
    }
  }

  private boolean visitFolder(Path folder, Visitor visitor) throws IOException {
    Path real = folder.toRealPath();
    try (Stream<Path> files = Files.walk(real)) {
      var each = files.iterator();
      for (int left = FILES_MAX; left > 0 && each.hasNext(); left--) {
        Path file = each.next();
        if (file.toString().endsWith(SUFFIX)) {
          String name = real.relativize(file).toString().replace(File.separatorChar, '/');
          if (!visitor.visit(name, () -> Files.newInputStream(file))) {
            return false;
          }
        }
      }
      cutShort |= each.hasNext();
    }
    return true;
  }

  private boolean visitJar(Path file, Visitor visitor) throws IOException {
    try (JarFile jar = new JarFile(file.toFile(), false)) {
      addNamedBy(file, jar.getManifest());
      return visitEntries(jar, visitor);
    }
  }

  /** The launcher shares the open jar with its class loader, so this must not close it. */
  private static boolean visitInnerJar(URL address, Visitor visitor) throws IOException {
    return !(address.openConnection() instanceof JarURLConnection inner)
        || visitEntries(inner.getJarFile(), visitor);
  }

  private static boolean visitEntries(JarFile jar, Visitor visitor) throws IOException {
    for (var each = jar.entries().asIterator(); each.hasNext(); ) {
      ZipEntry entry = each.next();
      String name = entry.getName();
      String below = name;
      for (String folder : INNER_FOLDERS) {
        below = name.startsWith(folder) ? name.substring(folder.length()) : below;
      }
      if (name.endsWith(SUFFIX) && !visitor.visit(below, () -> jar.getInputStream(entry))) {
        return false;
      }
    }
    return true;
  }

  private void addNamedBy(Path jar, @Nullable Manifest manifest) {
    String named =
        manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
    for (String address : named == null ? new String[0] : named.trim().split(" +", -1)) {
      URI place = jar.toUri().resolve(address);
      if ("file".equals(place.getScheme()) && !paths.contains(Path.of(place))) {
        paths.add(Path.of(place));
      }
    }
  }
}
