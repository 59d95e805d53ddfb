package io.causeline.cli.cluster;

import io.causeline.api.ApiClient;
import io.causeline.monitor.net.MonitorAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes clients of a cluster's API. */
public final class Clients {
  private Clients() {}

  public static String apiAddress(MonitorAddress monitor) {
    return monitor.host() + ":" + monitor.httpPort();
  }

  public static ApiClient of(List<MonitorAddress> monitors, @Nullable Path credentials)
      throws IOException {
    return new ApiClient(
        monitors.stream().map(Clients::apiAddress).toList(),
        credentials == null ? null : RoleFolder.load(credentials));
  }
}
