package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The exit codes that a user's CI relies on. */
class RuleCommandsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rules check $D/a.rules --explain            | 0 | ''
          rules check $D/typo.rules                   | 2 | typo.rules:1:1: unexpected 'rul'
          rules check $D/a.rules --classpath target/classes | 2 | a.rules:1:23: no class is named 'Ping'
          rules apply $D/a.rules --classpath target/classes --dir $D | 2 | no class is named 'Ping'
          rules test $D/a.rules                       | 0 | ''
          rules test $D/a.tests                       | 0 | ''
          rules test $D/a.rules $D/wrong.tests        | 1 | ''
          rules test $D                               | 2 | wrong.rules:1:1: no such file
          rules test $D/capitals                      | 1 | ''
          rules test $D/empty                         | 2 | found no file
          replay --truth $D/empty --rules $D/a.rules  | 2 | holds no ground-truth log
          """)
  void exitsWith(String line, int code, String cause) throws IOException {
    Files.writeString(
        dir.resolve("a.rules"), "rule r { when A sends Ping must cause B stops within 1s }");
    Files.writeString(dir.resolve("typo.rules"), "rul r");
    Files.writeString(dir.resolve("a.tests"), "test \"t\" { A sends Ping expect r violated }");
    Files.writeString(dir.resolve("wrong.tests"), "test \"t\" { A sends Ping expect r held }");
    Files.createDirectory(dir.resolve("empty"));
    Path capitals = Files.createDirectory(dir.resolve("capitals"));
    Files.copy(dir.resolve("a.rules"), capitals.resolve("b.RULES"));
    Files.copy(dir.resolve("wrong.tests"), capitals.resolve("b.TESTS"));
    StringWriter err = new StringWriter();

    int exit =
        Main.commandLine()
            .setErr(new PrintWriter(err))
            .execute(line.replace("$D", dir.toString()).split(" "));

    assertThat(err.toString()).contains(cause);
    assertThat(exit).isEqualTo(code);
  }
}
