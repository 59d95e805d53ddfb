package io.causeline.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Deploy;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class DeploySettingsTest {
  private static final Map<String, String> RESOURCE =
      Map.of("OTEL_RESOURCE_ATTRIBUTES", "a, service.name = my%20shop ,service.version=1.2+b7,");

  private final Properties properties = new Properties();

  @Test
  void theDefaultsAreOpenTelemetrysInItsOrder() {
    assertThat(DeploySettings.of(Map.of(), properties, Map.of())).isEqualTo(Deploy.UNKNOWN);
    assertThat(DeploySettings.of(Map.of(), properties, RESOURCE))
        .isEqualTo(new Deploy("my shop", "1.2+b7"));

    var named = Map.of("OTEL_SERVICE_NAME", "till", "OTEL_RESOURCE_ATTRIBUTES", "service.name=x");
    assertThat(DeploySettings.of(Map.of(), properties, named)).isEqualTo(new Deploy("till", null));

    properties.setProperty("otel.service.name", "docks");
    properties.setProperty("otel.resource.attributes", "service.version=100%");
    assertThat(DeploySettings.of(Map.of(), properties, named))
        .isEqualTo(new Deploy("docks", "100%"));
  }

  @Test
  void anOptionComesFirstUnlessItIsEmpty() {
    assertThat(DeploySettings.of(Map.of("service", "", "version", "2"), properties, RESOURCE))
        .isEqualTo(new Deploy("my shop", "2"));
  }

  @Test
  void aLongTextIsCut() {
    assertThat(
            RecorderConfig.parse("monitors=a:1,version=" + "v".repeat(70_000)).deploy().version())
        .hasSize(Deploy.LENGTH_MAX);
  }
}
