package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/**
 * Pekko's builds for Scala 3, which the build copies to {@code target/scala-3}. The scenarios in
 * Scala need that compiler too, so {@code agent/scala-3} runs those.
 */
class Scala3IT {
  private static final String JARS = "target/scala-3";

  /** These need persistence, a cluster, HTTP or a test kit. */
  private static final String SKIPPED =
      "-Dskip=nestedThrow,classicPersistence,eventSourced,persistence,ownExtractor,pubSub";

  @ParameterizedTest
  @CsvSource({"LocalApp, deadLetters", "ArteryApp, remoteDeath"})
  void everyLinkIsTrue(String main, String oneScenario) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS);
        App app =
            new App(List.of(App.agent(monitor, "three"), SKIPPED), App.classPath(JARS), main)) {
      App.Result result = app.finish();
      List<App.Logged> log = result.log();
      Records records = monitor.records();

      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(records.losses()).isEmpty();
      assertThat(log.stream().map(App.Logged::scenario).distinct())
          .contains(oneScenario)
          .allSatisfy(scenario -> records.assertMatch(scenario, log));
    }
  }

  @Test
  void aJvmThatUsesAnotherModuleIsAGap(@TempDir Path folder) throws Exception {
    String name = "org/apache/pekko/cluster/Cluster";
    ClassWriter standIn = new ClassWriter(0);
    standIn.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, name, null, "java/lang/Object", null);
    standIn.newUTF8("TASTY");
    Path file = folder.resolve(name + ".class");
    Files.createDirectories(file.getParent());
    Files.write(file, standIn.toByteArray());
    Files.writeString(
        folder.resolve("application.conf"),
        "pekko.actor.serialization-bindings { \"org.apache.pekko.cluster.Cluster\" = java }");

    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS);
        App app =
            new App(
                List.of(App.agent(monitor, "three"), SKIPPED + ",remoteTraffic,remoteDeath"),
                folder + File.pathSeparator + App.classPath(JARS),
                "ArteryApp")) {
      app.finish();

      assertThat(monitor.records().losses())
          .anyMatch(loss -> loss.contains("pekko-cluster for Scala 3 is not supported"));
    }
  }
}
