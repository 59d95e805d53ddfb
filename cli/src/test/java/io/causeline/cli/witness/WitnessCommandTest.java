package io.causeline.cli.witness;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.Authority;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.monitor.net.MonitorAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessCommandTest {
  @Test
  void afterARefusalItReadsItsCredentialsAgain(@TempDir Path root) throws IOException {
    Authority.issueMissing(root, List.of());
    var witness = new Witness(new KubernetesEnds(), Duration.ZERO);
    var starts = new KubernetesStarts(null, Duration.ZERO, InstantSource.system(), any -> null);
    var command = new WitnessCommand();
    command.cluster = new ClusterOptions();
    command.cluster.credentials = root.resolve("witness");
    try (Socket deaf = new Socket()) {
      deaf.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      int firstPort = deaf.getLocalPort() + 1 - new MonitorAddress("127.0.0.1", 1).httpPort();
      command.cluster.addresses = List.of(new MonitorAddress("127.0.0.1", firstPort));
      assertThatThrownBy(() -> command.testify(witness, starts)).isInstanceOf(Refusal.class);

      Files.writeString(root.resolve("witness/cert.pem"), "");

      assertThatThrownBy(() -> command.testify(witness, starts))
          .hasMessageContaining("holds no certificate");
    }
  }
}
