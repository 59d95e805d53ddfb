package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.causeline.agent.start.AllHooks;
import io.causeline.agent.weave.Weaver;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import testapp.MockBroker;

/**
 * Weaving breaks nothing: on each release of a library, a program does with the agent what it does
 * with none. The build fetches a few of {@code releases.txt}, and {@code agent/releases} all.
 */
@DisabledIfSystemProperty(named = "framework", matches = ".+")
class ReleasesIT {
  private static final Path JARS = Path.of(System.getProperty("releases", "target/releases"));
  private static final String GAP = "gap: ";
  private static final String DRY_RUN = "-javaagent:" + App.AGENT + "=" + DryRun.OPTION;

  @TempDir Path folder;

  private record Release(
      String name, List<String> scenes, String skipped, String verdict, String artifacts) {
    static Release parse(String line) {
      String[] parts = line.split(" \\| ", -1);
      String[] scenes = (parts[1] + " but ").split(" but ", -1);
      return new Release(parts[0], List.of(scenes[0].split(" ")), scenes[1], parts[2], parts[3]);
    }

    boolean fits() {
      return !verdict.startsWith(GAP);
    }

    boolean replaces(String jar) {
      return Stream.of(artifacts.replace("com.typesafe.akka", "org.apache.pekko").split(" "))
          .map(artifact -> artifact.substring(0, artifact.indexOf(':')).replace('.', '/'))
          .anyMatch(group -> jar.contains("/" + group + "/"));
    }
  }

  @TestFactory
  List<DynamicTest> weavingBreaksNothing() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("src/test/releases.txt"))) {
      if (line.matches("[a-z].*") && Files.exists(JARS.resolve(Release.parse(line).name))) {
        Release release = Release.parse(line);
        String path = classPath(release);
        tests.add(dynamicTest(release.name + ": agent-check", () -> check(release, path)));
        tests.add(dynamicTest(release.name + ": linking", () -> link(path)));
        if (release.fits() && release.name.startsWith("guava")) {
          // Class paths often have two, of which the first hides the second.
          String both = path + File.pathSeparator + App.buildJar("/guava-");
          tests.add(dynamicTest(release.name + ": before another", () -> check(release, both)));
        }
        for (String scenes : release.scenes) {
          tests.add(dynamicTest(release.name + ": " + scenes, () -> play(release, path, scenes)));
        }
      }
    }
    assertThat(tests).as("the releases in " + JARS).isNotEmpty();
    return tests;
  }

  private String classPath(Release release) throws IOException {
    List<String> jars = new ArrayList<>();
    try (Stream<Path> own = Files.list(JARS.resolve(release.name))) {
      own.map(Path::toString).sorted().forEach(jars::add);
    }
    if (release.artifacts.startsWith("org.asynchttpclient:")) {
      jars.add(Patches.unshade(folder, "testapp/PlayClientScenes", "play/shaded/ahc/").toString());
    }
    // A library that only depends on the framework leaves the build's in place.
    if (!release.replaces("/org/apache/pekko/")) {
      jars.removeIf(jar -> jar.matches(".*/(pekko-|scala-library|jackson-)[^/]*"));
    }
    App.buildJars().stream().filter(jar -> !release.replaces(jar)).forEach(jars::add);
    return App.classPathWith(jars);
  }

  private static void check(Release release, String classPath) throws Exception {
    Process check =
        new ProcessBuilder(
                App.java(),
                DRY_RUN,
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                DryRun.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String said = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(said).contains(release.verdict.replace(GAP, ""));
    assertThat(check.waitFor() == 0).as("whether it would be recorded").isEqualTo(release.fits());
  }

  private static void link(String classPath) throws Exception {
    String[] classes =
        new Weaver(AllHooks.list())
            .classNames().stream().map(name -> name.replace('/', '.')).toArray(String[]::new);
    assertSame(
        run(List.of(DRY_RUN), classPath, "LinkingApp", classes).output(),
        run(List.of(), classPath, "LinkingApp", classes).output());
  }

  private static void play(Release release, String classPath, String scenes) throws Exception {
    // Some scenes hold a thread of a library's pool up.
    List<String> options = new ArrayList<>(List.of("-XX:ActiveProcessorCount=4"));
    options.add("-Dskip=" + release.skipped);
    if (scenes.equals("kafka")) {
      options.add("-Dbroker=" + new MockBroker("releases").address());
    }
    App.Result plain = run(options, classPath, "ReleaseApp", scenes);
    var plan = scenes.equals("kafka") ? FakeMonitor.PLAIN : FakeMonitor.NAMED;
    try (FakeMonitor monitor = new FakeMonitor(plan, FakeMonitor.Manner.KEEPS)) {
      options.add(App.agent(monitor, "release"));
      App.Result watched = run(options, classPath, "ReleaseApp", scenes);
      assertSame(deeds(watched), deeds(plain));
      assertThat(failures(watched)).isEqualTo(failures(plain));

      Records records = monitor.records();
      if (!release.fits()) {
        assertThat(records.losses().toString()).contains(release.verdict.replace(GAP, ""));
        assertThat(watched.errors()).doesNotContain("a hook failed");
        return;
      }
      assertThat(records.losses()).isEmpty();
      switch (scenes) {
        case "kafka" -> checkReads(new Positions(records));
        case "calls", "grpc", "client" -> new CallsIT().checkAll(records, watched);
        default -> new OrderIT().checkAll(records, watched);
      }
    }
  }

  /** How often a scene prints a line may depend on how a stream has batched its elements. */
  private static void assertSame(List<String> watched, List<String> plain) {
    assertThat(watched.stream().filter(line -> !plain.contains(line)))
        .as("only with the agent")
        .isEmpty();
    assertThat(plain.stream().filter(line -> !watched.contains(line)))
        .as("only with none")
        .isEmpty();
    assertThat(watched).isNotEmpty();
  }

  private static void checkReads(Positions run) {
    for (String how : List.of("iterated", "listed")) {
      assertThat(KafkaIT.writesBefore(run, how + " 0")).containsExactly("write 0");
      assertThat(KafkaIT.writesBefore(run, how + " 1")).containsExactly("write 0", "write 1");
    }
  }

  /** What the program has printed, less the numbers that each run gives its messages and actors. */
  private static List<String> deeds(App.Result result) {
    return result.output().stream()
        .filter(line -> !line.isEmpty() && !line.startsWith("LOG\t"))
        .map(line -> line.replaceAll("#\\w+-\\d+|(?<=\t)\\$[a-zA-Z0-9+~]+$", ""))
        .sorted()
        .toList();
  }

  /** The scenes that have failed, as those do that need a later release. */
  private static List<String> failures(App.Result result) {
    return result
        .errors()
        .lines()
        .filter(line -> line.startsWith("Exception in"))
        .map(line -> line.replaceAll("-\\d+", ""))
        .toList();
  }

  private static App.Result run(
      List<String> options, String classPath, String main, String... arguments) throws Exception {
    try (App app = new App(options, classPath, main, arguments)) {
      return app.finish();
    }
  }
}
