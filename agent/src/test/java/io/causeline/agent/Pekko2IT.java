package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;

/**
 * The start-up check on Pekko 2, which the build copies to {@code target/pekko-2}. The scenarios
 * must be compiled against it, so {@code agent/matrix} runs those.
 */
class Pekko2IT {
  private static final String JARS = "target/pekko-2";

  @TempDir Path patches;

  @Test
  void theProbePasses() throws Exception {
    assertThat(losses()).isEmpty();
  }

  @Test
  void aBuildThatGoesAroundAHookIsAGap() throws Exception {
    Sabotage.inlineHookedMethod(App.classPath(JARS), patches);

    assertThat(losses()).anyMatch(loss -> loss.contains("hooks that do not fire: [Unbuffer]"));
  }

  @Test
  void aJvmThatUsesAnUntestedModuleIsAGap() throws Exception {
    String name = "org/apache/pekko/cluster/sharding/ClusterShardingSettings";
    ClassWriter standIn = new ClassWriter(0);
    standIn.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, name, null, "java/lang/Object", null);
    Path file = patches.resolve(name + ".class");
    Files.createDirectories(file.getParent());
    Files.write(file, standIn.toByteArray());
    String loadsIt = "pekko.actor.serialization-bindings { \"%s\" = java }";

    assertThat(losses(loadsIt.formatted(name.replace('/', '.'))))
        .anyMatch(loss -> loss.contains("pekko-cluster-sharding is not supported with Pekko 2"));
  }

  private Set<String> losses(String... settings) throws Exception {
    String classPath = patches + File.pathSeparator + App.classPath(JARS);
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS);
        App app = new App(List.of(App.agent(monitor, "two")), classPath, "BareApp", settings)) {
      app.finish();
      assertThat(monitor.transcript("two").headers()).isNotEmpty();
      return monitor.records().losses();
    }
  }
}
