package io.causeline.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UtcTimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2028-02-29T23:59:58.000001Z",
        "2016-12-31T23:59:60.000001Z",
        "2027-01-05T10:00:00.120Z",
        "2027-01-05T10:00:00+02:00"
      })
  void itReadsWhatTheGeneralParserDoes(String time) throws IOException {
    assertThat(Json.MAPPER.readValue('"' + time + '"', Instant.class))
        .isEqualTo(Instant.parse(time));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2028-02-09T03:00:08.000001Z",
        "2027-12-31T23:59:59.999999Z",
        "2027-01-05T10:00:00.120Z",
        "2027-01-05T10:00:00Z",
        "1969-12-31T23:59:59.000001Z",
        "+12027-01-05T10:00:00.000001Z",
        "2027-01-05T10:00:00.000001001Z"
      })
  void itWritesWhatTheGeneralFormatterDoes(String time) throws IOException {
    assertThat(Json.MAPPER.writeValueAsString(Instant.parse(time))).isEqualTo('"' + time + '"');
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-02-29T10:00:00.000001Z", "2027-01-05T10:00:00.-00001Z"})
  void itRefusesWhatThatDoes(String time) {
    assertThatThrownBy(() -> Json.MAPPER.readValue('"' + time + '"', Instant.class))
        .isInstanceOf(IOException.class);
  }
}
