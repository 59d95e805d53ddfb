package io.causeline.wire;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that an agent knows of the rules: which events to record in full, and which fields to read.
 *
 * @param shown fields to read from every message that has them
 * @param hashedFields paths of fields that leave only as a keyed hash, whether or not they are read
 * @param hashedKinds kinds of actor whose ids leave only as a keyed hash
 * @param passedKinds kinds of actor that a {@code through} names
 */
public record CapturePlan(
    int version,
    List<String> shown,
    List<String> hashedFields,
    List<String> hashedKinds,
    List<Kind> kinds,
    List<Capture> captures,
    List<String> passedKinds) {

  public static final CapturePlan EMPTY =
      new CapturePlan(0, List.of(), List.of(), List.of(), List.of(), List.of());

  /** For rules with no {@code through}. */
  public CapturePlan(
      int version,
      List<String> shown,
      List<String> hashedFields,
      List<String> hashedKinds,
      List<Kind> kinds,
      List<Capture> captures) {
    this(version, shown, hashedFields, hashedKinds, kinds, captures, List.of());
  }

  /** A declared kind. {@code pattern} is a glob, or a type name where it goes by class. */
  public record Kind(String name, By by, String pattern) {
    private static final String SHARDING = "/system/sharding/";

    /** Whether an actor is of this kind, given the binary names of its class and supertypes. */
    public boolean fits(String actorName, Supplier<String> path, List<String> classNames) {
      return switch (by) {
        case NAME -> Glob.matches(pattern, actorName);
        case PATH -> fitsPath(path.get());
        case CLASS -> classNames.stream().anyMatch(type -> TypeNames.matches(pattern, type));
      };
    }

    /** An entity's shard follows from a hash, so a pattern may leave it out. */
    private boolean fitsPath(String path) {
      int type = path.startsWith(SHARDING) ? path.indexOf('/', SHARDING.length()) : -1;
      int shard = type < 0 ? -1 : path.indexOf('/', type + 1);
      return Glob.matches(pattern, path)
          || (shard >= 0 && Glob.matches(pattern, path.substring(0, type) + path.substring(shard)));
    }
  }

  /** What a kind's pattern is compared with. */
  public enum By {
    NAME,
    PATH,
    CLASS
  }

  /**
   * An event that some rule names.
   *
   * @param actorKind null for any actor, and for roots
   * @param type null for a lifecycle event
   */
  public record Capture(
      EventKind event, @Nullable String actorKind, @Nullable String type, List<String> fields) {
    /** In place of a type. It fits no class, so agents that do not know it pass it over. */
    private static final String STEPS = "(steps)";

    /** Says that a window counts such an actor's steps, so that each must be recorded promptly. */
    public static Capture ofSteps(@Nullable String actorKind) {
      return new Capture(EventKind.RECEIVE, actorKind, STEPS, List.of());
    }

    public boolean isOfSteps() {
      return STEPS.equals(type);
    }
  }

  /**
   * For each type and kind that the rules write, the names that some JVM must have, each as a class
   * or an entity type. A kind that is declared by name or path needs none.
   */
  public Map<String, Set<String>> namesNeeded() {
    Map<String, Set<String>> needed = new TreeMap<>();
    for (Capture capture : captures) {
      if (capture.type() != null && !capture.isOfSteps()) {
        needed.put(capture.type(), new TreeSet<>(Set.of(capture.type())));
      }
    }
    for (String kind : kindsWritten()) {
      Set<String> names = needed.computeIfAbsent(kind, unused -> new TreeSet<>());
      List<Kind> declared = kinds.stream().filter(it -> it.name().equals(kind)).toList();
      declared.stream().filter(it -> it.by() == By.CLASS).forEach(it -> names.add(it.pattern()));
      if (declared.isEmpty()) {
        names.add(kind);
      }
    }
    return needed;
  }

  private Set<String> kindsWritten() {
    Set<String> written = new HashSet<>(passedKinds);
    for (Capture capture : captures) {
      if (capture.actorKind() != null) {
        written.add(capture.actorKind());
      }
    }
    return written;
  }

  /** The kinds that the rules write, and that only an entity type or an actor's class can give. */
  public Set<String> undeclaredKinds() {
    Set<String> written = kindsWritten();
    kinds.forEach(declared -> written.remove(declared.name()));
    return written;
  }

  public Set<String> allNamesNeeded() {
    Set<String> all = new TreeSet<>();
    namesNeeded().values().forEach(all::addAll);
    return all;
  }

  /** See {@link Role#idScheme}. {@code keyPrint} tells hash keys apart. */
  public long idScheme(long keyPrint) {
    long scheme = 0;
    // Sums keep the order of the declarations from mattering.
    for (String hashed : hashedKinds) {
      scheme += Keys.combine(keyPrint, Keys.code(hashed));
    }
    for (Kind kind : kinds) {
      if (hashedKinds.contains(kind.name())) {
        scheme += Keys.combine(kind.by().ordinal(), Keys.code(kind.pattern()));
      }
    }
    return scheme;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    out.varint(version).texts(shown).texts(hashedFields).texts(hashedKinds).varint(kinds.size());
    for (Kind kind : kinds) {
      out.text(kind.name()).varint(kind.by().ordinal()).text(kind.pattern());
    }
    out.varint(captures.size());
    for (Capture capture : captures) {
      out.varint(capture.event().ordinal());
      out.text(capture.actorKind() == null ? "" : capture.actorKind());
      out.text(capture.type() == null ? "" : capture.type()).texts(capture.fields());
    }
    return out.texts(passedKinds).toArray();
  }

  public static CapturePlan decode(byte[] bytes) {
    return read(new ByteReader(bytes));
  }

  static CapturePlan read(ByteReader in) {
    return new CapturePlan(
        in.count(),
        in.texts(),
        in.texts(),
        in.texts(),
        in.list(at -> new Kind(at.text(), at.oneOf(By.values()), at.text())),
        in.list(
            at -> new Capture(at.oneOf(EventKind.values()), orNull(at), orNull(at), at.texts())),
        in.texts());
  }

  private static @Nullable String orNull(ByteReader in) {
    String text = in.text();
    return text.isEmpty() ? null : text;
  }
}
