package io.causeline.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.recorder.CallStamps.Stamped;
import io.causeline.recorder.base.KeyedHash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CallStampsTest {
  private static final Stamped STAMP = new Stamped(77, 123_456, true);

  private final CallStamps stamps = withKey("the key that the agents share");
  private final String header = stamps.write(STAMP, 5, 9);

  private static CallStamps withKey(String key) {
    return new CallStamps(LinkHosts.parse("*"), new KeyedHash(key.getBytes(UTF_8)));
  }

  @Test
  void aStampCountsOnlyUnderItsKeyClusterAndRequest() {
    assertThat(stamps.read(header, 5, 9)).isEqualTo(STAMP);
    assertThat(stamps.read(header, 7, 9)).isNull();
    assertThat(stamps.read(header, 5, 0)).isNull();
    assertThat(withKey("the key of some other agents").read(header, 5, 9)).isNull();
    assertThat(CallStamps.NONE.read(header, 5, 9)).isNull();
  }

  @Test
  void noCharacterCanBeChangedOrLeftOut() {
    for (int at = 0; at < header.length(); at++) {
      assertThat(stamps.read(header.substring(0, at), 5, 9)).isNull();
      for (char other = 0; other < 300; other++) {
        String changed = header.substring(0, at) + other + header.substring(at + 1);
        assertThat(stamps.read(changed, 5, 9)).isEqualTo(changed.equals(header) ? STAMP : null);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Payments, true",
    "payments.example.com, false",
    "docks.shop.svc.local, true",
    "svc.local, false",
    "evilsvc.local, false",
    "a.svc.local.example.com, false",
    "[::1], true"
  })
  void aHostIsListedByNameOrDomain(String host, boolean listed) {
    assertThat(LinkHosts.parse("payments+*.svc.local+[::1]").has(host)).isEqualTo(listed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.*", "*example.com", "payments:8080", "http://payments", "a+"})
  void anyOtherPatternIsRefused(String pattern) {
    assertThatThrownBy(() -> RecorderConfig.parse("monitors=m:1,link-hosts=" + pattern))
        .hasMessageContaining("must be a host with no port");
  }
}
