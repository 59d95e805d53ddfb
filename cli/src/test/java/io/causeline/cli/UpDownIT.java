package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.ApiClient;
import io.causeline.cli.cluster.LocalCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts and stops a local cluster while its ports, folder or members change. */
@Timeout(150)
class UpDownIT {
  @TempDir Path scratch;
  private Path dir;

  @BeforeEach
  void name() {
    dir = scratch.resolve("cluster");
  }

  @AfterEach
  void down() throws Exception {
    Packaged.run("down", "--dir", dir);
  }

  @Test
  void aNewClusterMovesFromAPortThatIsTakenWhileItStarts() throws Exception {
    // A monitor is started through nohup, and this one holds it back until the port is taken.
    Path nohup = scratch.resolve("nohup");
    Files.writeString(
        nohup, "#!/bin/sh\nuntil [ -e \"$0.go\" ]; do sleep 0.1; done\nexec \"$@\"\n");
    Files.setPosixFilePermissions(nohup, PosixFilePermissions.fromString("rwx------"));
    ProcessBuilder command = Packaged.command("up", "--dir", dir, "--monitors=1", "--memory=256m");
    command.environment().merge("PATH", scratch.toString(), (rest, own) -> own + ":" + rest);
    FutureTask<Packaged.Result> up = new FutureTask<>(() -> Packaged.run(command));
    new Thread(up).start();
    Packaged.await(() -> Files.exists(dir.resolve("monitor-0/pid")));
    int chosen = LocalCluster.open(dir).layout().port();

    try (ServerSocket unused = new ServerSocket(chosen, 1, InetAddress.getLoopbackAddress())) {
      Files.createFile(scratch.resolve("nohup.go"));
      assertThat(up.get().succeeded()).contains("1 monitor ready");
    }
    assertThat(LocalCluster.open(dir).layout().port()).isNotEqualTo(chosen);
  }

  @Test
  void downStopsAClusterWhoseFolderWasRenamed() throws Exception {
    ProcessBuilder up = Packaged.command("up", "--dir", dir, "--monitors=1", "--memory=256m");
    up.environment().put("JAVA_TOOL_OPTIONS", "-XX:+UseSerialGC");
    Packaged.run(up).succeeded();
    long pid = Long.parseLong(Files.readString(dir.resolve("monitor-0/pid")).strip());
    ProcessHandle monitor = ProcessHandle.of(pid).orElseThrow();
    dir = Files.move(dir, scratch.resolve("renamed"));

    try {
      Packaged.run("down", "--dir", dir).succeeded();
      assertThat(monitor.info().command()).isEmpty();
    } finally {
      monitor.destroyForcibly();
    }
  }

  @Test
  void upKeepsTheMonitorsOfARenamedFolderOutOfItsOldPlace() throws Exception {
    Packaged.run("up", "--dir", dir, "--monitors=1", "--memory=256m").succeeded();
    Path old = dir;
    dir = Files.move(dir, scratch.resolve("renamed"));

    Packaged.Result second = Packaged.run("up", "--dir", old, "--monitors=1", "--memory=256m");
    Packaged.run("down", "--dir", old);

    assertThat(second.err()).contains("causeline down --dir " + dir.toRealPath());
    assertThat(Packaged.run("up", "--dir", dir).succeeded()).contains("1 monitor ready");
    Packaged.run("up", "--dir", old, "--monitors=1", "--memory=256m").succeeded();
    Packaged.run("down", "--dir", old).succeeded();
  }

  @Test
  void upDoesNotWaitForAMonitorThatWasRemoved() throws Exception {
    Packaged.run("up", "--dir", dir, "--monitors=3", "--memory=256m").succeeded();
    LocalCluster cluster = LocalCluster.open(dir);
    Packaged.run("monitors", "remove", cluster.monitors().get(2), "--dir", dir).succeeded();
    ApiClient client = cluster.client();
    Packaged.await(() -> cluster.members(client).size() == 2);

    assertThat(Packaged.run("up", "--dir", dir).succeeded()).contains("2 monitors ready");
  }
}
