package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.cli.cluster.Home;
import io.causeline.cli.terminal.Exit;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class GateIT {
  private static final String APPLICATION =
      """
      import org.apache.pekko.actor.*;

      public class Shop {
        public record Pay(int order) {}
        public record Ship(int order) {}

        public static class Till extends AbstractActor {
          public Receive createReceive() {
            return receiveBuilder()
                .match(Pay.class, pay -> self().tell(new Ship(pay.order()), self()))
                .match(Ship.class, ship -> context().system().terminate())
                .build();
          }
        }

        public static void main(String[] arguments) {
          var plain = com.typesafe.config.ConfigFactory.defaultReference();
          var system = ActorSystem.create("shop", plain);
          system.actorOf(Props.create(Till.class, Till::new)).tell(new Pay(7), ActorRef.noSender());
        }
      }
      """;

  private static final String HOLDS =
      """
      rule paid {
        when Till sends Ship(order: o) must be caused by Till receives Pay(order: o)
      }
      """;

  @TempDir Path dir;

  @Test
  void passesWhenEveryRuleWasTriggeredAndHeld() throws Exception {
    assertThat(gate(HOLDS + "rule lost { never dead letter Ship }").succeeded())
        .contains("PASSED", "tills 2.4.1")
        .doesNotContain("Warning");
  }

  @Test
  void failsOnAViolationAnIdleRuleAndUnseenNames() throws Exception {
    Packaged.Result result =
        gate(
            HOLDS.replace("must be caused", "must not be caused")
                + HOLDS.replace("paid", "idle").replace("Ship", "Refund")
                + "rule misspelt { never Tll fails }");

    assertThat(result.exit()).isEqualTo(Exit.FAILED);
    assertThat(result.out().lines().filter(line -> line.startsWith("FAILED")))
        .containsExactly(
            "FAILED: 1 violation",
            "FAILED: 1 gap",
            "FAILED: rule idle was never triggered",
            "FAILED: 2 names that no agent saw");
    assertThat(result.out()).contains("<== trigger", "[Shop.java:10]", "named Tll");
    assertThat(result.err()).contains("no agent has seen a message 'Refund'");
  }

  @Test
  void failsOnEachDeclaredKindThatFitsNoActor() throws Exception {
    Packaged.Result result =
        gate(
            """
            actor ByClass = class AbstractActor
            actor ByPath = path "/user/*"
            actor NoClass = class Tilll
            actor NoName = name "til-*"
            rule quiet { never ByClass fails or ByPath fails or NoClass fails or NoName fails }
            """);

    assertThat(result.out().lines().filter(line -> line.startsWith("FAILED")))
        .containsExactly("FAILED: 1 gap", "FAILED: 2 names that no agent saw");
    assertThat(result.out()).contains("named Tilll");
    assertThat(result.err()).contains("'NoClass'; did you mean 'Till'?", "'NoName'");
  }

  @Test
  void checksAJvmThatABackgroundJobStartsAfterTheCommand() throws Exception {
    String script = "(sleep 5; \"$0\" -cp \"$1\" \"$2\") &";

    assertThat(gateOfScript(60, APPLICATION, script).out()).contains("FAILED: 1 violation");
  }

  @Test
  void failsOnAJvmThatNeverReachesTheMonitor() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String elsewhere = "s/monitors=[0-9.:]*/monitors=127.0.0.1:" + silent.getLocalPort() + "/";
      String script =
          "JAVA_TOOL_OPTIONS=$(echo \"$JAVA_TOOL_OPTIONS\" | sed '%1$s') %2$s; %2$s"
              .formatted(elsewhere, "\"$0\" -cp \"$1\" \"$2\"");

      assertThat(gateOfScript(60, APPLICATION, script).out())
          .contains("FAILED: 1 JVM with an actor system never reached the monitor");
    }
  }

  @Test
  void failsOnAJvmWithNoAgentAndOnOneThatReachesNeitherMonitorNorFolder() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String sandbox =
          "s/monitors=[0-9.:]*/monitors=127.0.0.1:%d/; s#/roll#/absent/roll#"
              .formatted(silent.getLocalPort());
      String script =
          "echo \"$JAVA_TOOL_OPTIONS\" >\"$2.options\"; env -i \"$0\" \"@$2.options\" -cp \"$1\" \"$2\" &"
              .concat(" env -i JAVA_OPTS=\"$JAVA_TOOL_OPTIONS\" %2$s &")
              .concat(" JAVA_TOOL_OPTIONS=$(echo \"$JAVA_TOOL_OPTIONS\" | sed '%1$s') %2$s; wait")
              .formatted(sandbox, "\"$0\" -cp \"$1\" \"$2\"");

      assertThat(gateOfScript(60, APPLICATION, script).out())
          .containsOnlyOnce("was a JVM with Pekko or Akka and no agent")
          .contains("FAILED: 1 JVM with an actor system never reached the monitor");
    }
  }

  @Test
  void failsOnAJvmThatMayStillStartAnActorSystem() throws Exception {
    String waits =
        """
        public class Shop {
          public static void main(String[] arguments) throws Exception {
            new java.io.File(arguments[0] + ".begun").createNewFile();
            while (new java.io.File(arguments[0]).exists()) {
              Thread.sleep(50);
            }
          }
        }
        """;
    String script =
        "\"$0\" -cp \"%s\" \"$2\" \"$2\" >/dev/null 2>&1 &"
            + " until rm \"$2.begun\" 2>/dev/null; do sleep 0.1; done";

    assertThat(gateOfScript(1, waits, script.formatted("$1")).out())
        .contains("may yet start an actor system");
    assertThat(gateOfScript(1, waits, script.formatted("none")).out())
        .as("a build tool's daemon")
        .doesNotContain("may yet start an actor system");
  }

  @Test
  void optionsForTheCommandsJvmsReachThemAlone() throws Exception {
    Path rules = Files.writeString(dir.resolve("shop.rules"), HOLDS);
    String script = "echo \"<$JAVA_TOOL_OPTIONS|$_JAVA_OPTIONS>\"";
    ProcessBuilder command =
        Packaged.command("gate", "--wait=1", "--rules", rules, "--", "sh", "-c", script);
    command.environment().put("JAVA_TOOL_OPTIONS", "-XX:+UseSerialGC");
    command.environment().put("_JAVA_OPTIONS", "-javaagent:of-the-tests.jar");

    assertThat(Packaged.run(command).out())
        .contains("<-XX:+UseSerialGC \"-javaagent:", "|-javaagent:of-the-tests.jar>");
  }

  @Test
  void theCommandHasTheCallersEnvironment() throws Exception {
    Path rules = Files.writeString(dir.resolve("shop.rules"), HOLDS);
    ProcessBuilder command = Packaged.command("gate", "--wait=1", "--rules", rules, "--", "env");
    Path startUp = Files.writeString(dir.resolve("start-up"), "export home=overwritten");
    Map<String, String> own =
        Map.of(
            "shop.order", "7",
            "home", "a = b",
            "LC_ALL", "",
            "SHELLOPTS", "errexit:nounset",
            "BASH_ENV", startUp.toString());
    command.environment().putAll(own);
    // Even packed, these are more than Linux allows in one variable.
    Random random = new Random(1);
    for (int number = 0; number < 4; number++) {
      command.environment().put("large" + number, new BigInteger(400_000, random).toString(32));
    }

    Packaged.Result result = Packaged.run(command);
    assertThat(result.err()).doesNotContain("gzip");
    assertThat(result.out().lines())
        .containsAll(own.entrySet().stream().map(Object::toString).toList())
        .contains("large3=" + command.environment().get("large3"))
        .noneMatch(line -> line.startsWith("CAUSELINE_CALLER"));
  }

  @Test
  void withNoLocaleTextIsKeptAndTheCommandStillHasNone() throws Exception {
    String script =
        "\"$0\" gate --wait 1 --rules \"$1\" -- sh -c 'echo \"<$0|${LC_ALL-none}>\"' \"$(printf 'Z\\303\\274rich')\"";
    Path rules = Files.writeString(dir.resolve("shop.rules"), HOLDS);
    ProcessBuilder command = Packaged.command();
    command.command("sh", "-c", script, command.command().get(0), rules.toString());
    command.environment().keySet().removeIf(name -> name.matches("LC_.*|LANG.*"));

    assertThat(Packaged.run(command).out()).contains("<Zürich|none>");
  }

  /** The script gets the program {@code java}, a class path with Pekko, and the source file. */
  private Packaged.Result gateOfScript(int wait, String source, String script) throws Exception {
    String broken = HOLDS.replace("must be caused", "must not be caused");
    return Packaged.run(
        "gate",
        "--wait=" + wait,
        "--rules",
        Files.writeString(dir.resolve("shop.rules"), broken),
        "--",
        "sh",
        "-c",
        script,
        Home.java(),
        "target/causeline/demo/causeline-dispatch.jar",
        Files.writeString(dir.resolve("Shop.java"), source));
  }

  private Packaged.Result gate(String rules) throws Exception {
    return Packaged.run(
        "gate",
        "--strict",
        "--rules",
        Files.writeString(dir.resolve("shop.rules"), rules),
        "--",
        Home.java(),
        "-Dotel.resource.attributes=service.name=tills,service.version=2.4.1",
        "-cp",
        "target/causeline/demo/causeline-dispatch.jar",
        Files.writeString(dir.resolve("Shop.java"), APPLICATION));
  }
}
