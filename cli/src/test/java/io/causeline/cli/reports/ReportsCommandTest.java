package io.causeline.cli.reports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.api.Change;
import io.causeline.report.Gap;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportsCommandTest {
  @Test
  void aNoticeOfOneKeysGapDoesNotReadAsAGapOfTheWholeRule() {
    var notice =
        new Gap(
            "g",
            List.of("paid"),
            Instant.EPOCH,
            Instant.EPOCH,
            "lost",
            null,
            null,
            null,
            List.of());
    var command = new ReportsCommand();

    assertThat(printed(command, Change.of(0, notice))).contains("perhaps only some");
    assertThat(printed(command, Change.of(9, notice.withKeys(List.of(Map.of("s", 7L))))))
        .contains("(s: 7)")
        .doesNotContain("perhaps");
  }

  private static String printed(ReportsCommand command, Change change) {
    PrintStream usual = System.out;
    var text = new ByteArrayOutputStream();
    System.setOut(new PrintStream(text, true, UTF_8));
    try {
      command.printChange(change);
    } finally {
      System.setOut(usual);
    }
    return text.toString(UTF_8);
  }
}
