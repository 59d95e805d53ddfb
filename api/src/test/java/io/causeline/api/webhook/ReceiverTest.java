package io.causeline.api.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ReceiverTest {
  @ParameterizedTest(name = "answer {index}")
  @ValueSource(
      strings = {
        "200 OK\r\nTransfer-Encoding: chunked",
        "204 No Content\r\nContent-Length: 2",
        "204 No Content\r\nTransfer-Encoding: chunked"
      })
  void aSuccessCountsWhateverBecomesOfItsBody(String head) throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var receiver = new Receiver(URI.create("http://127.0.0.1:" + server.getLocalPort()));
      var answer = new FutureTask<>(() -> receiver.post(Notification.ofRefused("a gap", 400)));
      new Thread(answer).start();
      try (Socket call = server.accept()) {
        assertThat(call.getInputStream().read()).isEqualTo('P');
        call.getOutputStream().write(("HTTP/1.1 " + head + "\r\n\r\n").getBytes(UTF_8));

        assertThat(answer.get().accepted()).isTrue();
      }
    }
  }

  @Test
  void aHostThatCannotBeCalledIsBlamed() {
    assertThatThrownBy(() -> new Receiver(URI.create("http://chat_bridge:8080/hook")))
        .hasMessageContaining("host");
  }
}
