package io.causeline.cli.cluster;

import io.causeline.api.Refusal;
import io.causeline.monitor.net.MonitorAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JVM argument that attaches an application to a cluster. */
public final class AgentFlag {
  private final String text;

  public AgentFlag(Path jar, List<MonitorAddress> monitors) {
    this(
        monitors.stream()
            .map(MonitorAddress::toString)
            .collect(
                Collectors.joining("+", "-javaagent:" + without("=", jar) + "=monitors=", "")));
  }

  private AgentFlag(String text) {
    this.text = text;
  }

  /** Adds an option, if it has a value. */
  public AgentFlag with(String option, @Nullable Object value) {
    return value == null ? this : new AgentFlag(text + "," + option + "=" + without(",", value));
  }

  private static String without(String separator, Object value) {
    if (value.toString().contains(separator)) {
      throw Refusal.badInput(value + ": the agent's flag cannot hold a '" + separator + "' here");
    }
    return value.toString();
  }

  @Override
  public String toString() {
    return text;
  }
}
