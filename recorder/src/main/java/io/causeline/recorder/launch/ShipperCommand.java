package io.causeline.recorder.launch;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.MemoryLimit;
import io.causeline.recorder.shipper.Shipper;
import io.causeline.recorder.shipper.spool.SegmentFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a {@link Shipper} is started, and whether there is room for one. */
public final class ShipperCommand {
  /** What the process takes beside its spool and the segment, with its heap full. */
  private static final long PROCESS_BYTES = 72 << 20;

  /** A JVM with an actor system takes about this much beside its heap. */
  private static final long BESIDE_HEAP_BYTES = 128 << 20;

  private static final List<String> OPTIONS =
      List.of(
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:+UseSerialGC",
          "-Xms12m",
          "-Xmx32m",
          // The collector cannot yield its core, and with this much it runs about once a second in
          // a
          // burst.
          "-Xmn8m",
          // The optimizing compiler would take one of the application's cores for long spells.
          "-XX:TieredStopAtLevel=1",
          "-XX:CICompilerCount=1",
          // By default that compiler inlines next to nothing, and leaves it to the other.
          "-XX:C1InlineStackLimit=40",
          "-XX:C1MaxInlineSize=70",
          // Most of the code runs ten times a second, and would stay interpreted for a long time.
          "-XX:Tier3InvocationThreshold=20",
          "-XX:Tier3MinInvocationThreshold=10",
          "-XX:Tier3CompileThreshold=200",
          "-XX:Tier3BackEdgeThreshold=5000",
          // Without that compiler AES has no help from the processor, and costs far more than
          // ChaCha.
          "-Djdk.tls.client.cipherSuites=TLS_CHACHA20_POLY1305_SHA256,TLS_AES_128_GCM_SHA256,TLS_AES_256_GCM_SHA384",
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError");

  /** These would give the process the application's agents, this one included, and its heap. */
  private static final List<String> OPTION_VARIABLES =
      List.of(
          "JAVA_TOOL_OPTIONS",
          "JDK_JAVA_OPTIONS",
          "_JAVA_OPTIONS",
          "OPENJ9_JAVA_OPTIONS",
          "IBM_JAVA_OPTIONS");

  /** The application's settings that say how names are found and connections made. */
  private static final List<String> NETWORK_PROPERTIES =
      List.of(
          "java.net.preferIPv4Stack",
          "java.net.preferIPv6Addresses",
          "jdk.net.hosts.file",
          "java.security.properties");

  private ShipperCommand() {}

  static ProcessBuilder of(String classPath, Path segmentFile, RecorderConfig config) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(OPTIONS);
    // The spool of a killed neighbour may be larger than this node's own.
    command.add("-XX:MaxDirectMemorySize=" + (3L * config.spoolBytes() + (256 << 20)));
    for (String property : NETWORK_PROPERTIES) {
      if (System.getProperty(property) != null) {
        command.add("-D" + property + "=" + System.getProperty(property));
      }
    }
    command.addAll(List.of("-cp", classPath, Shipper.class.getName(), segmentFile.toString()));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeAll(OPTION_VARIABLES);
    return builder;
  }

  /**
   * Refuses unless the container holds the process both now and with the application's heap full.
   * Kubernetes kills all of a container's processes when one of them takes too much.
   */
  public static void requireRoom(@Nullable MemoryLimit limit, long heapBytes, RecorderConfig config)
      throws IOException {
    if (limit == null) {
      return;
    }
    // The saved node's 3 MB come out of the margins.
    long needed =
        PROCESS_BYTES + config.spoolBytes() + SegmentFile.segmentBytes(config.ringRecords());
    long spare =
        Math.min(
            limit.free() - Shipper.FREE_BYTES_MIN, limit.bytes() - heapBytes - BESIDE_HEAP_BYTES);
    if (spare < needed) {
      throw new IOException(
          "it needs %d MB, and the container's limit of %d MB leaves %d MB beside the application with its heap of %d MB"
              .formatted(
                  needed >> 20, limit.bytes() >> 20, Math.max(0, spare) >> 20, heapBytes >> 20));
    }
  }
}
