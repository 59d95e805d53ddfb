package io.causeline.recorder;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A recorder's settings. */
public record RecorderConfig(
    String name,
    List<String> monitors,
    @Nullable Path credentials,
    @Nullable Path hashKey,
    @Nullable Path spoolFolder,
    int ringRecords,
    int spoolBytes,
    long clockSkewMicros) {

  public static RecorderConfig of(String name, List<String> monitors) {
    return new RecorderConfig(name, monitors, null, null, null, 1 << 17, 16 << 20, 0);
  }

  /** Reads the agent's options. Throws IllegalArgumentException with a message for the user. */
  public static RecorderConfig parse(String options) {
    return of(options, List.of());
  }

  public RecorderConfig withSizes(int ringRecords, int spoolBytes) {
    return this;
  }

  public RecorderConfig withCredentials(@Nullable Path credentials) {
    return this;
  }

  public RecorderConfig withClockSkew(long micros) {
    return this;
  }
}
