package io.causeline.cli;

import java.net.URI;
import picocli.CommandLine.TypeConversionException;

/** A monitor's address: its host and the first of its ports, which serves the API. */
record Address(String host, int port) {
  static final int DEFAULT_PORT = 7400;

  static Address parse(String text) {
    try {
      URI uri = URI.create(text.contains("://") ? text.strip() : "//" + text.strip());
      if (uri.getHost() != null && uri.getPort() != 0 && uri.getPort() <= 65_532) {
        return new Address(uri.getHost(), uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort());
      }
    } catch (IllegalArgumentException e) {
      // Refused below, in the same words as any other malformed address.
    }
    throw new TypeConversionException("'" + text + "' is not HOST:PORT");
  }

  String forAgents() {
    return host + ":" + (port + 1);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
