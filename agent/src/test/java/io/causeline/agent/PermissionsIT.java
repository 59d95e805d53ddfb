package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a security manager, the common pool's threads have no permissions, and hooks run there. */
class PermissionsIT {
  @ParameterizedTest
  @ValueSource(strings = {"OrderApp", "NotesApp"})
  void noHookNeedsAPermissionOfItsThread(String main) throws Exception {
    String jdk = System.getProperty("jdk", System.getProperty("java.home"));
    assumeTrue(
        Files.exists(Path.of(jdk, "lib/security/default.policy")), "JDK 24 has no such manager");
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      var options =
          List.of(
              App.agent(monitor, "audited"),
              "-Djava.security.manager=testapp.Auditor",
              "-Djava.security.policy=" + App.TEST_CLASSES.resolve("mbeans.policy"));
      App.Result result = App.run(options, main);
      assertThat(result.output()).filteredOn(line -> line.startsWith("NEEDS ")).isEmpty();
      assertThat(result.errors()).doesNotContain("causeline");
    }
  }
}
