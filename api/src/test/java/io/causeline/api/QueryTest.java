package io.causeline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.server.ApiServer;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class QueryTest {
  @Test
  void aFilterThatCannotBeReadIsRefused(@TempDir Path dir) throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      for (String query : List.of("key=50%", "key=%zz", "ke%y=1", "key=Z%FCrich", "key=a&key=b")) {
        assertThat(get(server, "reports?" + query)).as(query).contains(" 400 ");
        assertThat(get(server, "groups?" + query)).as(query).contains(" 400 ");
      }
      assertThat(get(server, "reports?key=50%25&actor=Z%C3%BCrich+1&rule=")).contains(" 200 ");
    }
  }

  @Test
  void anEmptyFilterIsNotDropped(@TempDir Path dir) throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      monitor.store(List.of(Samples.withKey(1, ""), Samples.withKey(2, "other")));
      assertThat(get(server, "reports?key=")).contains(Samples.id(1)).doesNotContain(Samples.id(2));
      for (String filter : List.of("rule=", "actor=", "group=", "actor")) {
        assertThat(get(server, "reports?" + filter))
            .contains(" 200 ")
            .doesNotContain(Samples.id(1), Samples.id(2));
        assertThat(get(server, "groups?" + filter)).endsWith("[]");
      }
      assertThat(get(server, "reports?from=")).contains(" 400 ");
      assertThat(get(server, "reports?page=")).contains(Samples.id(1), Samples.id(2));
    }
  }

  @Test
  void aParameterThatItsPathDoesNotTakeIsRefusedByName(@TempDir Path dir) throws Exception {
    try (TestMonitor monitor = new TestMonitor(dir);
        ApiServer server = monitor.serve()) {
      for (String path : List.of("reports", "suspects/groups", "changes", "trace", "sets/a")) {
        assertThat(get(server, path + "?until=1")).as(path).contains(" 400 ", "until");
      }
      assertThat(get(server, "gaps?rule=paid")).contains(" 400 ", "rule");
      assertThat(get(server, "reports?chains=no")).contains(" 400 ", "chains");
      assertThat(get(server, "reports?_=17&")).contains(" 200 ");
    }
  }

  /** By hand, because the JDK's client sends no bad escape. */
  private static String get(ApiServer server, String path) throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write(("GET /api/v1/" + path + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
