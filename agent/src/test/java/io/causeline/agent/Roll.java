package io.causeline.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.agent.weave.Rebrand;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.RecordKind;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;

/**
 * The log of {@code rollcall.RollCall}, and its comparison with the agent's records. Each of the
 * application's messages that one of its actors has taken must be a step under the right kind.
 */
public final class Roll {
  private static final String FRAMEWORKS = "(org\\.apache\\.pekko|akka)\\..*";

  /**
   * The actors that records cannot tell apart, and a class of message.
   *
   * @param entity the type and id of the entity that they are or lie below, or else nothing
   * @param code the classes that have run in them
   */
  private record Turns(String name, List<String> entity, Set<String> code, String message) {
    static Turns of(String path, Set<String> code, String messageClass) {
      List<String> parts = List.of(path.split("/"));
      List<String> entity =
          path.startsWith("/system/sharding/") && parts.size() > 5
              ? Stream.of(3, 5).map(at -> URLDecoder.decode(parts.get(at), UTF_8)).toList()
              : List.of();
      String message = messageClass.replaceAll("\\$\\d*$", "").replaceAll(".*[.$]", "");
      return new Turns(parts.get(parts.size() - 1), entity, code, message);
    }

    /** A shard's own child must be the entity. One below it may be, under a supervisor. */
    long among(Map<String, List<Entry>> stepsById) {
      Stream<Entry> asEntity =
          entity.isEmpty()
              ? Stream.of()
              : stepsById.getOrDefault(entity.get(1), List.of()).stream()
                  .filter(step -> step.role().kind().equals(entity.get(0)));
      Stream<Entry> byClass =
          !entity.isEmpty() && URLDecoder.decode(name, UTF_8).equals(entity.get(1))
              ? Stream.of()
              : stepsById.getOrDefault(name, List.of()).stream()
                  .filter(
                      step -> code.stream().anyMatch(it -> isWithin(it, step.role().className())));
      return Stream.concat(asEntity, byClass).filter(it -> it.message().equals(message)).count();
    }
  }

  private final Path folder;
  private final String applications;
  private int compared;

  /** {@code applications} is a pattern for the names of the application's classes. */
  Roll(Path folder, String applications) {
    this.folder = folder;
    this.applications = applications;
  }

  /**
   * Runs a command, with the JVM options for both recorders in {@code ROLL_CALL}. The first
   * argument is the pattern. See {@code agent/roll-call}.
   */
  public static void main(String[] arguments) throws Exception {
    Roll roll = new Roll(Files.createTempDirectory(Path.of("target"), "roll"), arguments[0]);
    CapturePlan plan = FakeMonitor.PLAIN;
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      ProcessBuilder command =
          new ProcessBuilder(List.of(arguments).subList(1, arguments.length))
              .directory(Path.of(System.getProperty("from")).toFile())
              .inheritIO();
      command.environment().put("ROLL_CALL", App.agent(monitor, "called") + " " + roll.option());
      int status = command.start().waitFor();
      Records records = monitor.records();
      List<String> absent = roll.absentFrom(records);
      absent.forEach(System.out::println);
      records.losses().forEach(loss -> System.out.println("gap: " + loss));
      System.out.println(
          roll.compared + " messages; " + absent.size() + " kinds of them lack their steps");
      System.exit(status != 0 || roll.compared == 0 ? 2 : absent.isEmpty() ? 0 : 1);
    }
  }

  /** The JVM option that starts the second recorder. */
  String option() throws Exception {
    Path jar = folder.resolve("roll-call.jar").toAbsolutePath();
    Manifest manifest = new Manifest();
    Attributes main = manifest.getMainAttributes();
    main.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    main.putValue("Premain-Class", "rollcall.RollCall");
    main.putValue("Boot-Class-Path", jar.getFileName().toString());
    URI asm = ClassReader.class.getProtectionDomain().getCodeSource().getLocation().toURI();
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest);
        FileSystem library = FileSystems.newFileSystem(Path.of(asm))) {
      copy(App.TEST_CLASSES.resolve("rollcall"), "rollcall/", out);
      copy(library.getPath("org/objectweb/asm"), "rollcall/asm/", out);
    }
    return "-javaagent:" + jar + "=" + folder.toAbsolutePath() + "," + applications;
  }

  /** ASM gets another package, since the application may have an older one. */
  private static void copy(Path classes, String to, JarOutputStream out) throws IOException {
    try (Stream<Path> files = Files.list(classes)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        out.putNextEntry(new JarEntry(to + file.getFileName()));
        byte[] original = Files.readAllBytes(file);
        out.write(Rebrand.move(original, "org.objectweb.asm", "rollcall.asm", text -> text));
      }
    }
  }

  /** How many messages the last comparison has looked for. */
  int compared() {
    return compared;
  }

  /** A line for each actor and class of message that has too few steps of a fitting kind. */
  List<String> absentFrom(Records records) throws IOException {
    List<String[]> lines = lines();
    Map<String, Set<String>> code = new HashMap<>();
    for (String[] line : lines) {
      String classes = line[2].matches(applications) ? line[2] : line[5];
      if (!classes.isEmpty()) {
        code.computeIfAbsent(line[1], path -> new HashSet<>()).addAll(List.of(classes.split(",")));
      }
    }
    Map<Turns, Set<String>> taken = new HashMap<>();
    for (String[] line : lines) {
      if (code.containsKey(line[1]) && !line[3].matches(FRAMEWORKS)) {
        // A message that is stashed comes twice.
        taken
            .computeIfAbsent(Turns.of(line[1], code.get(line[1]), line[3]), it -> new HashSet<>())
            .add(line[1] + " " + line[4]);
      }
    }
    Map<String, List<Entry>> steps =
        records.of(RecordKind.STEP).stream().collect(Collectors.groupingBy(Entry::actorId));
    compared = taken.values().stream().mapToInt(Set::size).sum();
    List<String> absent = new ArrayList<>();
    taken.forEach(
        (turns, messages) -> {
          long found = turns.among(steps);
          if (found < messages.size()) {
            absent.add(turns + " has " + found + " steps for " + messages.size() + " messages");
          }
        });
    return absent.stream().sorted().toList();
  }

  /** A lambda's or an anonymous class's code counts as that of the class around it. */
  private static boolean isWithin(String type, String outer) {
    return !outer.isEmpty()
        && type.startsWith(outer)
        && type.substring(outer.length()).matches("(\\$+(anon.*|\\d+))?");
  }

  private List<String[]> lines() throws IOException {
    List<String[]> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path log : files.filter(file -> file.toString().endsWith(".tsv")).toList()) {
        Files.readAllLines(log).forEach(line -> lines.add(line.split("\t", -1)));
      }
    }
    return lines;
  }
}
