package io.causeline.cli;

import io.causeline.monitor.net.MonitorAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.TypeConversionException;

/** How every command reads its values, from the command line or the environment. */
final class Arguments {
  private static final Map<String, String> VARIABLES =
      Map.of("--cluster", "CAUSELINE_CLUSTER", "--credentials", "CAUSELINE_CREDENTIALS");

  private Arguments() {}

  static CommandLine configure(CommandLine command) {
    return command
        .registerConverter(String.class, Arguments::text)
        .registerConverter(Path.class, given -> Path.of(text(given)))
        .registerConverter(Instant.class, Arguments::time)
        .registerConverter(MonitorAddress.class, Arguments::address)
        .setDefaultValueProvider(Arguments::fromEnvironment)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true);
  }

  private static @Nullable String fromEnvironment(ArgSpec argument) {
    String name =
        argument instanceof OptionSpec option ? VARIABLES.get(option.longestName()) : null;
    String value = name == null ? null : System.getenv(name);
    return value == null || value.isEmpty() ? null : value;
  }

  /** An unset shell variable must not come to mean every report, or the present folder. */
  private static String text(String given) {
    if (given.isEmpty()) {
      throw new TypeConversionException("it cannot be empty");
    } else if (given.indexOf('\uFFFD') >= 0) {
      throw new TypeConversionException("it is not text in this locale; set LANG to fit it");
    }
    return given;
  }

  private static Instant time(String given) {
    try {
      return Instant.parse(given);
    } catch (DateTimeParseException e) {
      throw new TypeConversionException(
          "'" + given + "' is not a time with its zone, such as 2027-01-04T10:00:00Z");
    }
  }

  private static MonitorAddress address(String given) {
    try {
      MonitorAddress address = MonitorAddress.parse(given);
      if (new URI("//" + address).parseServerAuthority().getPort() == address.port()) {
        return address;
      }
      throw notAnAddress(given);
    } catch (URISyntaxException e) {
      throw notAnAddress(given);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static TypeConversionException notAnAddress(String given) {
    return new TypeConversionException(
        "'" + given + "' is not one host:port, such as m0:7400. Put commas between several");
  }
}
