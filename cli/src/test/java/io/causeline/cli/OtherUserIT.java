package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.cli.cluster.Home;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.Ports;
import io.causeline.cli.cluster.Processes;
import io.causeline.monitor.net.MonitorAddress;
import io.causeline.wire.protocol.LocalUser;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster without credentials, as its owner and another user find it. */
@Timeout(120)
@EnabledIf(value = "isRoot", disabledReason = "only root can act as another user")
class OtherUserIT {
  private static final int OTHER = 64_123;

  /** The start of HTTP/2, and empty settings. */
  private static final String PREFACE =
      "PRI * HTTP/2.0\\r\\n\\r\\nSM\\r\\n\\r\\n\\0\\0\\0\\4\\0\\0\\0\\0\\0";

  @TempDir static Path scratch;
  private static Path dir;
  private static MonitorAddress monitor;

  static boolean isRoot() throws IOException {
    return LocalUser.id() == 0;
  }

  @BeforeAll
  static void up() throws Exception {
    allowAll(scratch);
    dir = allowAll(Files.createDirectory(scratch.resolve("cluster")));
    allowAll(Files.createDirectory(dir.resolve("spool")));
    LocalCluster.save(
        dir,
        new LocalCluster.Layout(
            LocalCluster.FORMAT,
            1,
            Ports.findFree(MonitorAddress.PORTS),
            256,
            false,
            List.of(URI.create("http://127.0.0.1:1/"))));
    Packaged.run("up", "--dir", dir, "--no-webhook").succeeded();
    monitor = LocalCluster.open(dir).monitors().get(0);
  }

  @AfterAll
  static void down() throws Exception {
    Packaged.run("down", "--dir", dir).succeeded();
  }

  @Test
  void upRemovesAWebhook() throws IOException {
    assertThat(LocalCluster.open(dir).layout().webhooks()).isEmpty();
  }

  @Test
  void onlyTheOwnerReadsOrChangesAnything() throws Exception {
    for (String path : List.of("/", "/metrics", "/api/v1/status", "/api/v1/reports")) {
      assertThat(ask(0, "GET", path, "")).contains(" 200 ");
      assertThat(ask(OTHER, "GET", path, "")).contains(" 403 ", "another user");
    }
    String rules =
        "{\"name\": \"x\", \"text\": \"rule r { when A sends B must cause C stops within 1s }\"}";
    assertThat(ask(OTHER, "POST", "/api/v1/rules", rules)).contains(" 403 ");
    assertThat(LocalCluster.open(dir).client().rules().text()).isEmpty();
    assertThat(ask(0, "POST", "/api/v1/rules", rules)).contains(" 200 ");
  }

  @Test
  void theOtherPortsHangUpOnAnotherUser() throws Exception {
    for (int port : List.of(monitor.agentPort(), monitor.peerPort(), monitor.ledgerPort())) {
      String greeting = port == monitor.ledgerPort() ? PREFACE : "";
      assertThat(talk(OTHER, port, greeting, 10).exit()).as("another user on %d", port).isZero();
      assertThat(talk(0, port, greeting, 1).exit()).as("the owner on %d", port).isEqualTo(124);
    }
  }

  @Test
  void anOpenFolderIsClosed() throws Exception {
    for (Path folder : List.of(dir, dir.resolve("spool"), dir.resolve("monitor-0"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void anotherUsersFolderOrFileIsRefused() throws Exception {
    Path theirs = Files.createDirectory(scratch.resolve("theirs"));
    Files.copy(dir.resolve("cluster.json"), theirs.resolve("cluster.json"));
    Files.setAttribute(theirs, "unix:uid", OTHER);
    Path planted = Files.createDirectory(scratch.resolve("planted"));
    Files.copy(dir.resolve("cluster.json"), planted.resolve("cluster.json"));
    Files.setAttribute(Files.createDirectory(planted.resolve("spool")), "unix:uid", OTHER);

    for (Path folder : List.of(theirs, planted)) {
      for (String command : List.of("agent-flag", "up")) {
        assertThat(Packaged.run(command, "--dir", folder).err()).contains("another user");
      }
    }
  }

  @Test
  void neitherAgentNorCommandTalksToAnotherUsersPort() throws Exception {
    int port = Ports.findFree(MonitorAddress.PORTS);
    Path program =
        Files.writeString(
            scratch.resolve("Listen.java"),
            """
            class Listen {
              public static void main(String[] arguments) throws Exception {
                var host = java.net.InetAddress.getLoopbackAddress();
                try (var agents = new java.net.ServerSocket(%d, 99, host);
                    var http = new java.net.ServerSocket(%d, 99, host)) {
                  System.out.println();
                  System.out.println(agents.accept().getInputStream().read());
                  System.in.read();
                }
              }
            }
            """
                .formatted(port, port + 3));
    Process listener = as(OTHER, Home.java(), allowAll(program).toString()).start();
    try (var heard = listener.inputReader()) {
      assertThat(heard.readLine()).isEmpty();
      assertThat(Packaged.run("status", "--cluster", "127.0.0.1:" + port).err())
          .contains("another user");

      String agent = "-javaagent:target/causeline/causeline-agent.jar=monitors=127.0.0.1:" + port;
      Process application =
          Processes.logged(
                  List.of(
                      Home.java(),
                      agent,
                      "-jar",
                      "target/causeline/demo/causeline-dispatch.jar",
                      "--members",
                      "127.0.0.1:" + (port + 1),
                      "--index",
                      "0"),
                  scratch.resolve("application.log"))
              .start();
      try {
        assertThat(heard.readLine()).as("the first byte from the agent").isEqualTo("-1");
      } finally {
        application.destroyForcibly().waitFor();
      }
    } finally {
      listener.destroyForcibly().waitFor();
    }
  }

  private static long latestChange() throws Exception {
    String answer =
        talk(0, monitor.httpPort(), "GET /api/v1/basis HTTP/1.0\r\n\r\n", 20).succeeded();
    return Long.parseLong(answer.substring(answer.lastIndexOf(':')).replaceAll("\\D", ""));
  }

  private static String ask(int user, String method, String path, String body) throws Exception {
    String request =
        "%s %s HTTP/1.0\r\nCauseline-Basis: %d\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(method, path, latestChange(), body.length(), body);
    return talk(user, monitor.httpPort(), request, 20).succeeded();
  }

  /** Sends the text and reads to the end. It exits with 124 if the monitor does not hang up. */
  private static Packaged.Result talk(int user, int port, String text, int seconds)
      throws Exception {
    String script = "exec 3<>/dev/tcp/127.0.0.1/$0 && printf \"$1\" >&3 && timeout $2 cat -v <&3";
    return Packaged.run(as(user, "bash", "-c", script, "" + port, text, "" + seconds));
  }

  private static ProcessBuilder as(int user, String... command) {
    Stream<String> prefix =
        Stream.of("setpriv", "--reuid=" + user, "--regid=" + user, "--clear-groups");
    return new ProcessBuilder(Stream.concat(prefix, Stream.of(command)).toList())
        .directory(scratch.toFile());
  }

  private static Path allowAll(Path file) throws IOException {
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
  }
}
