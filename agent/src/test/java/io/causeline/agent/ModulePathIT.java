package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.RecordKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ModulePathIT {
  @Test
  void aClosedPackageIsOpenedToTheAgentAlone(@TempDir Path dir) throws Exception {
    Path module =
        Files.writeString(dir.resolve("module-info.java"), "module shop { exports shop; }");
    Path parcel =
        Files.writeString(
            dir.resolve("Parcel.java"), "package shop; public record Parcel(String id) {}");
    String classes = dir.resolve("shop").toString();
    String[] line = {"-d", classes, module.toString(), parcel.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, line)).isZero();

    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS)) {
      List<String> options =
          List.of(App.agent(monitor, "node"), "-p", classes, "--add-modules", "shop");
      assertThat(App.run(options, "ModuleApp").value("open")).isEqualTo("false");
      assertThat(monitor.records().of(RecordKind.STEP))
          .anyMatch(step -> "P1".equals(step.fields().get("id")));
    }
  }
}
