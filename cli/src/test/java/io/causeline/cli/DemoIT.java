package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.cli.cluster.Ports;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  @Timeout(240)
  void printsAChainAcrossJvmsFromAnyFolderAndLeavesNothing(
      @TempDir Path elsewhere, @TempDir Path temporary) throws Exception {
    int port = Ports.findFree(Ports.BLOCK);
    ProcessBuilder demo = Packaged.command("demo", "--seconds", 5, "--port", port);
    demo.environment().put("TMPDIR", temporary.toString());
    String out = Packaged.run(demo.directory(elsewhere.toFile())).succeeded();
    Pattern node = Pattern.compile("dispatch-\\d");

    assertThat(out.split("\n\n"))
        .filteredOn(paragraph -> paragraph.contains("<== trigger"))
        .anyMatch(
            chain ->
                node.matcher(chain).results().map(found -> found.group()).distinct().count() > 1);
    assertThat(out).contains("VIOLATION paid-release", "Web page: http://127.0.0.1:");
    assertThat(out).contains("127.0.0.1:" + port + " ");
    Matcher dir = Pattern.compile("--dir (\\S+)").matcher(out);
    assertThat(dir.find()).isTrue();
    assertThat(Path.of(dir.group(1))).doesNotExist().hasParentRaw(temporary.toRealPath());
    assertThat(ProcessHandle.allProcesses())
        .noneMatch(it -> it.info().commandLine().orElse("").contains(dir.group(1)));
    assertThat(elsewhere).isEmptyDirectory();
  }
}
