package io.causeline.rules;

import io.causeline.recorder.ActorState;
import io.causeline.recorder.Context;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.rules.classes.ClassIndex;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The test resources' application, as one of Scala's compilers builds it. */
final class ScalaApplication {
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final Path SOURCES = Path.of("src/test/resources/application");

  private final ClassIndex classes;
  private final Map<String, Object> samples = new HashMap<>();

  /** By names that begin with the path which is to be hashed. */
  final Map<String, Object> withCards = new HashMap<>();

  ScalaApplication(int version, Path folder) throws IOException, ReflectiveOperationException {
    Files.createDirectories(folder);
    List<String> arguments = new ArrayList<>(List.of("-nowarn", "-classpath", CLASS_PATH));
    arguments.addAll(List.of("-d", folder.toString()));
    Stream.of("Messages.scala", "Hashed.scala", version == 2 ? "Actors.scala" : "Enums.scala")
        .forEach(file -> arguments.add(SOURCES.resolve(file).toString()));
    String[] line = arguments.toArray(String[]::new);
    boolean compiled =
        version == 2
            ? new scala.tools.nsc.MainClass().process(line)
            : !new dotty.tools.dotc.Driver().process(line).hasErrors();
    if (!compiled) {
      throw new IllegalStateException("Scala " + version + " refused the application");
    }
    String libraries =
        Stream.of(CLASS_PATH.split(File.pathSeparator))
            .filter(
                jar ->
                    jar.matches(
                        ".*(scala3?-library|pekko-(actor|cluster|persist)|protobuf-java|scalapb-r).*"))
            .collect(Collectors.joining(File.pathSeparator));
    classes = new ClassIndex(folder + File.pathSeparator + libraries);
    ClassLoader loader = new URLClassLoader(new URL[] {folder.toUri().toURL()});
    for (String holder : version == 2 ? List.of("Samples") : List.of("Samples", "EnumSamples")) {
      Object found = loader.loadClass("shop." + holder).getMethod("samples").invoke(null);
      ((Map<?, ?>) found).forEach((name, message) -> samples.put((String) name, message));
    }
    Object found = loader.loadClass("shop.HashedSamples").getMethod("samples").invoke(null);
    ((Map<?, ?>) found).forEach((name, message) -> withCards.put((String) name, message));
  }

  /** What the check says of a file: its warnings, or else it throws. */
  List<RuleException.Problem> check(String text) throws RuleException {
    return ClasspathCheck.check("test.rules", text, classes);
  }

  /** What an agent records when an actor receives this sample. */
  Transcript.Entry record(String text, String sample) throws RuleException {
    Transcript transcript = new Transcript();
    var plan = RuleCompiler.compile("test.rules", text).capturePlan(1);
    MemoryNode node = new MemoryNode(1, plan, 64, System::nanoTime, transcript::add);
    ActorState actor = new ActorState("Dock", "d", null, () -> "");
    node.recorder().step(new Context(), actor, Objects.requireNonNull(samples.get(sample)), 0, 0);
    node.flush();
    return transcript.entries().get(0);
  }
}
