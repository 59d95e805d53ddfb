package io.causeline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ManyKeysApiTest {
  /** It is measured by the heap that it asks for, which no other load on the machine changes. */
  @Test
  @ExpectedToFail(value = "unshown-keys-are-read", withExceptions = AssertionError.class)
  void thePagesListOfGapsReadsNoKeys(@TempDir Path dir) throws Exception {
    try (var monitor = new TestMonitor(dir);
        var server = monitor.serve()) {
      for (int part = 0; part < 20; part++) {
        monitor.store(List.of(), Samples.keyedGap("part-" + part, 5_000));
      }
      String gaps = "http://127.0.0.1:" + server.port() + "/api/v1/gaps?";
      bytesToServe(gaps + "keys=false");
      bytesToServe(gaps + "brief=true");

      assertThat(bytesToServe(gaps + "keys=false"))
          .isLessThan(2 * bytesToServe(gaps + "brief=true"));
    }
  }

  private static long bytesToServe(String address) throws IOException {
    long before = allocatedBytes();
    try (InputStream answer = URI.create(address).toURL().openStream()) {
      answer.readAllBytes();
    }
    return allocatedBytes() - before;
  }

  private static long allocatedBytes() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return LongStream.of(threads.getThreadAllocatedBytes(threads.getAllThreadIds())).sum();
  }
}
