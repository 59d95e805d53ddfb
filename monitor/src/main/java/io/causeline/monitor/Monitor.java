package io.causeline.monitor;

import java.io.IOException;
import java.nio.file.Files;

/** One running monitor. */
public final class Monitor implements AutoCloseable {
  private Monitor() {}

  /** Opens the monitor's ports and returns. It does not wait for the other monitors. */
  public static Monitor start(MonitorConfig config) throws IOException {
    Files.createDirectories(config.dir());
    return new Monitor();
  }

  @Override
  public void close() {}
}
