package io.causeline.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.wire.Deploy;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;

/** Finds this JVM's service and version: in the agent's options, or else in OpenTelemetry's. */
final class DeploySettings {
  private DeploySettings() {}

  static Deploy of(
      Map<String, String> options, Properties properties, Map<String, String> environment) {
    Map<String, String> resource =
        attributes(setting("otel.resource.attributes", properties, environment));
    return new Deploy(
        firstSet(
            options.getOrDefault("service", ""),
            firstSet(
                setting("otel.service.name", properties, environment),
                resource.getOrDefault("service.name", ""))),
        firstSet(
            options.getOrDefault("version", ""), resource.getOrDefault("service.version", "")));
  }

  private static String setting(
      String name, Properties properties, Map<String, String> environment) {
    String variable = name.toUpperCase(Locale.ROOT).replace('.', '_');
    return firstSet(properties.getProperty(name, ""), environment.getOrDefault(variable, ""));
  }

  private static String firstSet(String first, String second) {
    return first.isBlank() ? second : first;
  }

  /** Reads {@code key=value,key=value}. */
  private static Map<String, String> attributes(String text) {
    Map<String, String> attributes = new HashMap<>();
    for (String pair : text.split(",", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2) {
        attributes.put(parts[0].strip(), decoded(parts[1]));
      }
    }
    return attributes;
  }

  /** A value is percent-encoded. A plus sign is itself, as in the version 1.2.0+build7. */
  private static String decoded(String value) {
    try {
      return URLDecoder.decode(value.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException notEncoded) {
      return value;
    }
  }
}
