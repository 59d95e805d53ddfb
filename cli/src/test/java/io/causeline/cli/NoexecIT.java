package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.cli.cluster.Home;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** A hardened machine, on which nothing in the temporary folder or in shared memory may be run. */
@Timeout(120)
@EnabledIf(value = "canMount", disabledReason = "this user may not make a mount namespace")
class NoexecIT {
  /** The mounts are private to the script and its children, and end with them. */
  private static final String SCRIPT =
      """
      set -eu
      causeline=$PWD/target/causeline/causeline temporary=$1/temporary cluster=$1/cluster
      mount -t tmpfs -o noexec tmpfs "$temporary"
      mount -t tmpfs -o noexec tmpfs /dev/shm
      export JAVA_TOOL_OPTIONS="-Djava.io.tmpdir=$temporary -XX:TieredStopAtLevel=1"
      trap 'kill ${application:-}; "$causeline" down --dir "$cluster"' EXIT
      "$causeline" up --dir "$cluster"
      "$2" "$("$causeline" agent-flag --dir "$cluster"),name=hardened" \\
        -jar target/causeline/demo/causeline-dispatch.jar --members "127.0.0.1:$3" --index 0 &
      application=$!
      until "$causeline" status --dir "$cluster" --json | grep -q hardened; do kill -0 $application; done
      ls /dev/shm
      """;

  static boolean canMount() throws IOException, InterruptedException {
    String mount = "unshare --mount mount -t tmpfs -o noexec tmpfs /dev/shm";
    return Packaged.run(new ProcessBuilder("sh", "-c", mount)).exit() == 0;
  }

  @Test
  void aMonitorAndTheAgentsProcessStart(@TempDir Path scratch) throws Exception {
    Files.createDirectory(scratch.resolve("temporary"));
    int port = Ports.findFree(Ports.BLOCK);
    LocalCluster.save(
        Files.createDirectory(scratch.resolve("cluster")),
        new LocalCluster.Layout(LocalCluster.FORMAT, 1, port, 256, false, List.of()));
    String member = "" + (port + Ports.BLOCK - 1);
    Packaged.Result result =
        Packaged.run(
            new ProcessBuilder(
                "unshare",
                "--mount",
                "bash",
                "-c",
                SCRIPT,
                "-",
                "" + scratch,
                Home.java(),
                member));

    assertThat(result.succeeded()).contains(".ring");
    assertThat(result.err()).doesNotContain("unchecked");
  }
}
