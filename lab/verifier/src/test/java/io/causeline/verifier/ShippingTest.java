package io.causeline.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShippingTest {
  @TempDir Path machine;
  @TempDir Path collector;

  @Test
  void movesOnlyTruthFilesAndNeverReplacesOne() throws IOException {
    Files.writeString(machine.resolve("node-3.truth"), "three");
    Files.writeString(machine.resolve("notes.txt"), "private");
    new SightingLog(machine).close();

    assertThat(ship()).isEqualTo(2);
    assertThat(ship()).isEqualTo(2);
    assertThat(Sighting.readAll(collector, new Compactor())).hasSize(1);
    try (Stream<Path> files = Files.list(collector)) {
      assertThat(files).hasSize(2);
    }

    Files.writeString(machine.resolve("node-3.truth"), "another three");
    assertThatThrownBy(this::ship).hasMessageContaining("its own number");
    assertThat(collector.resolve("node-3.truth")).hasContent("three");
  }

  @Test
  void readsTheSightingsOfAWatcherThatWasKilled() throws IOException {
    try (var log = new SightingLog(machine)) {
      log.compareClocks(() -> Instant.now().plusSeconds(3_600));
    }
    try (Stream<Path> files = Files.list(machine)) {
      Path seen = files.filter(f -> f.toString().endsWith(".jsonl")).findAny().orElseThrow();
      Files.writeString(seen, "{\"at\":12,\"rep", StandardOpenOption.APPEND);
    }
    assertThat(Sighting.readAll(machine, new Compactor())).hasSize(2);
    assertThat(Sighting.medianClusterAhead(Sighting.readAll(machine, new Compactor())) / 1e6)
        .isBetween(3590., 3610.);
  }

  @Test
  void readsEachLineOfALargeFileOnceAndInOrder() throws IOException {
    int count = 3 * Sighting.PART_BYTES / 1_000;
    String lines =
        LongStream.range(0, count)
            .mapToObj(at -> "{\"at\":" + at + " ".repeat(at == 7 ? 2 * Sighting.PART_BYTES : 999))
            .collect(Collectors.joining("}\n", "", "}\n"));
    Path file = Files.writeString(machine.resolve("seen-1" + Sighting.SUFFIX), lines);

    assertThat(Sighting.readAll(machine, new Compactor()).stream().map(Sighting::at))
        .containsExactlyElementsOf(LongStream.range(0, count).boxed().toList());

    Files.writeString(file, lines.replace(":100 ", ":x "));
    assertThatThrownBy(() -> Sighting.readAll(machine, new Compactor()))
        .isInstanceOf(IOException.class);
  }

  private int ship() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Thread(
              new FutureTask<>(
                  () -> {
                    try (Socket sender = server.accept()) {
                      return Shipping.receive(sender, collector);
                    }
                  }))
          .start();
      return Shipping.send(machine, (InetSocketAddress) server.getLocalSocketAddress());
    }
  }
}
