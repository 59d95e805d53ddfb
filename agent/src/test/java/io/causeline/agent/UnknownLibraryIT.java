package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@DisabledIfSystemProperty(named = "framework", matches = ".+")
class UnknownLibraryIT {
  @Test
  void aLibraryOfCallsThatLacksAHookedMethodIsALoss(@TempDir Path patches) throws Exception {
    String type = "io.grpc.internal.ServerCallImpl";
    // Its hook has another method in that class, which stays.
    Patches.renameMethod(patches, type.replace('.', '/'), "sendMessage");
    String classPath = patches + File.pathSeparator + App.classPath();
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS);
        App app = new App(List.of(App.agent(monitor, "calls")), classPath, "LoadingApp", type)) {
      String errors = app.finish().errors();

      assertThat(monitor.records().losses().toString()).contains("grpc-java");
      assertThat(errors).contains("this node is unchecked: grpc-java");
    }
  }

  /** OpenCensus brings a release of gRPC's contexts whose listeners lack this field. */
  @Test
  void anOldContextOfGrpcIsNoLoss(@TempDir Path patches) throws Exception {
    String type = "io.grpc.Context$ExecutableListener";
    Patches.renameField(patches, type.replace('.', '/'), "context");
    String classPath = patches + File.pathSeparator + App.classPath();
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS);
        App app = new App(List.of(App.agent(monitor, "calls")), classPath, "LoadingApp", type)) {
      assertThat(app.finish().errors()).doesNotContain("causeline");
      assertThat(monitor.records().losses()).isEmpty();
    }
  }
}
