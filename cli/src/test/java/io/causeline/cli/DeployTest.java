package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the shipped manifests must say. No test here runs them. */
class DeployTest {
  private static final Path DEPLOY = Path.of("../deploy");

  @Test
  void anApplicationStartsWithoutTheSecret() throws IOException {
    assertThat(pod("agent-patch.yaml").findValues("secret"))
        .isNotEmpty()
        .allMatch(secret -> secret.path("optional").asBoolean());
  }

  @Test
  void noZoneTakesThreeMonitors() throws IOException {
    JsonNode spread = pod("monitors.yaml").at("/topologySpreadConstraints/0");

    assertThat(spread.path("topologyKey").asText()).isEqualTo("topology.kubernetes.io/zone");
    assertThat(spread.path("whenUnsatisfiable").asText()).isEqualTo("DoNotSchedule");
    assertThat(spread.path("maxSkew").asInt()).isBetween(1, 2);
    // Otherwise the scheduler measures from the emptiest zone that exists, and allows three and
    // two.
    assertThat(spread.path("minDomains").asInt()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aMonitorKnowsItsMemoryLimitAndIsReadyOnlyOnceSteady() throws IOException {
    JsonNode monitor = pod("monitors.yaml").at("/containers/0");

    assertThat(monitor.path("env").toString()).contains("limits.memory", "-XX:MaxRAM=");
    assertThat(monitor.path("readinessProbe").toString()).contains("/api/v1/steady");
  }

  @Test
  void theUnitWaitsForTheClock() throws IOException {
    assertThat(Files.readString(DEPLOY.resolve("systemd/causeline-monitor.service")))
        .containsPattern("After=.*time-sync.target")
        .containsPattern("Wants=.*time-sync.target");
  }

  private static JsonNode pod(String file) throws IOException {
    List<JsonNode> documents =
        new YAMLMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(DEPLOY.resolve("kubernetes").resolve(file).toFile())
            .readAll();
    return documents.get(documents.size() - 1).at("/spec/template/spec");
  }
}
