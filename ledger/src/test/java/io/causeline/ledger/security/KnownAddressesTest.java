package io.causeline.ledger.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class KnownAddressesTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();
  private static final InetSocketAddress PORT = new InetSocketAddress(HERE, 7);

  private final Map<String, CompletableFuture<List<InetAddress>>> answers =
      new ConcurrentHashMap<>();
  private final KnownAddresses known = new KnownAddresses(host -> answerFor(host).join());

  private CompletableFuture<List<InetAddress>> answerFor(String host) {
    return answers.computeIfAbsent(host, none -> new CompletableFuture<>());
  }

  private void learnAndFallSilent() {
    answerFor("one").complete(List.of(HERE));
    assertThat(known.of("one", 7)).containsExactly(PORT);
    answers.clear();
  }

  @Test
  void aNameKeepsItsAddressWhileItsLookUpHangsOrFails() {
    learnAndFallSilent();

    assertThat(known.of("one", 7)).containsExactly(PORT);
    answerFor("one").complete(List.of());
    assertThat(known.of("one", 7)).containsExactly(PORT);
  }

  @Test
  void itLosesThatToAnotherMonitorWithTheSamePort() {
    learnAndFallSilent();
    answerFor("one").complete(List.of());
    answerFor("two").complete(List.of(HERE));

    assertThat(known.of("two", 8)).hasSize(1);
    assertThat(known.of("one", 7)).containsExactly(PORT);
    assertThat(known.of("two", 7)).containsExactly(PORT);
    assertThat(known.of("one", 7)).isEmpty();
  }
}
