package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.cli.cluster.Authority;
import io.causeline.cli.cluster.LocalCluster;
import io.causeline.cli.cluster.RoleFolder;
import io.causeline.cli.reports.ReportText;
import io.causeline.cli.rules.CatalogCommand;
import io.causeline.cli.terminal.Exit;
import io.causeline.report.Event;
import io.causeline.report.Gap;
import io.causeline.report.Incident;
import io.causeline.report.Report;
import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What needs no running cluster. */
class CommandsTest {
  @TempDir Path dir;

  @Test
  void theHelpListsTheLabsToolsApart() {
    String[] parts = Main.commandLine().getUsageMessage().split("The lab's tools");
    assertThat(parts[0]).contains("\n  reports ").doesNotContain("\n  sim ");
    assertThat(parts[1]).contains("\n  sim ").doesNotContain("\n  reports ");
    assertThat(Main.commandLine().getSubcommands().values())
        .noneMatch(command -> command.getUsageMessage().contains("The lab's tools"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      status                                      | --dir D or --cluster
      status --dir $D                             | holds no cluster
      status --cluster nowhere                    | host:port
      up --dir $D --monitors 26                   | from 1 to 25
      up --dir $D --memory 512                    | such as 512m
      up --dir $D --memory 1m                     | at least
      up --dir $D --port 65530                    | --port must be
      up --dir $D --webhook ftp://localhost/x     | http or https
      up --dir $D --rules $D/none.rules           | none.rules
      up --dir $D --no-webhook --webhook http://localhost/x | either --webhook
      demo --port 65530                           | --port must be
      off rule --dir $D                           | 'rule NAME'
      reports abc --follow --dir $D               | only one of
      suspects --groups --follow --dir $D         | only one of
      reports delete --dir $D                     | give one of
      reports delete --dir $D --rule=             | cannot be empty
      reports --key 7 delete --all --dir $D       | after the word 'delete'
      reports --dir $D delete --all               | after the word 'delete'
      reports --actor Dock --dir $D               | a kind and an id
      reports --from 2027-01-04 --dir $D          | a time with its zone
      reports --groups --format otlp --dir $D     | the only --format is json
      up --dir=                                   | cannot be empty
      status --cluster http://localhost:7403      | not one host:port
      status --cluster localhost:1+localhost:5    | not one host:port
      status --dir $D --cluster localhost:1       | either --dir
      nodes gone a --dir $D --credentials $D      | either --dir
      agent-flag --cluster localhost:1 --credentials $D/none | none/cert.pem
      retention --reports 30m --dir $D            | not an age such as 12h
      credentials $D --host a/b                   | not a host name
      """)
  void badInputExitsWithTwoAndItsCause(String line, String cause) {
    StringWriter err = new StringWriter();
    int exit =
        Main.commandLine()
            .setErr(new PrintWriter(err))
            .execute(line.replace("$D", dir.toString()).split(" "));

    assertThat(exit).isEqualTo(Exit.BAD_INPUT);
    assertThat(err.toString()).contains(cause);
    assertThat(LocalCluster.existsIn(dir)).isFalse();
  }

  @Test
  void credentialsArePrivateAndARenewalKeepsTheHashKey() throws IOException {
    Authority.issueMissing(dir, List.of());
    String hashKey = Files.readString(dir.resolve("agent/hash.key"));
    Files.move(dir.resolve("agent"), dir.resolve("old-agent"));

    assertThat(Authority.issueMissing(dir, List.of())).containsExactly(Credentials.Access.AGENT);
    assertThat(dir.resolve("agent/hash.key")).hasContent(hashKey);
    assertThat(dir.resolve("monitor/hash.key")).doesNotExist();
    assertThat(Files.getPosixFilePermissions(dir.resolve("admin/key.pem")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aRenewalKeepsAHashKeyThatWasChanged() throws IOException {
    Path key = dir.resolve("agent/hash.key");
    Authority.issueMissing(dir, List.of());
    Files.writeString(key, "written over");
    Files.move(dir.resolve("agent"), dir.resolve("old-agent"));
    Authority.issueMissing(dir, List.of());
    assertThat(key).hasContent("written over");

    Files.delete(key);
    Files.writeString(key, "replaced");
    Files.delete(dir.resolve("agent/cert.pem"));
    Authority.issueMissing(dir, List.of());
    assertThat(key).hasContent("replaced");
    assertThat(dir.resolve("authority/hash.key")).hasContent("replaced");
  }

  @Test
  void aFolderOfTheWrongRoleIsNamed() throws IOException {
    Authority.issueMissing(dir, List.of());

    assertThat(RoleFolder.ofAgent(dir.resolve("admin"))).isEqualTo(dir.resolve("agent"));
    assertThatThrownBy(() -> RoleFolder.ofAgent(dir)).hasMessageContaining("one role's folder");
    assertThatThrownBy(() -> RoleFolder.require(Credentials.Access.MONITOR, dir.resolve("admin")))
        .hasMessageContaining("the monitor's are needed");
  }

  @Test
  void everyAuthorityOfABundleIsTrusted() throws IOException {
    Authority.issueMissing(dir.resolve("a"), List.of());
    Authority.issueMissing(dir.resolve("b"), List.of());
    byte[] second = Files.readAllBytes(dir.resolve("b/reader/ca.pem"));
    Files.write(dir.resolve("a/reader/ca.pem"), second, StandardOpenOption.APPEND);

    var trust = Credentials.load(dir.resolve("a/reader")).trust().getTrustManagers()[0];

    assertThat(((X509TrustManager) trust).getAcceptedIssuers()).hasSize(2);
  }

  @Test
  void aLocalClusterUnderTlsHasOnlyItsCredentialsHashKey() throws IOException {
    LocalCluster.save(
        dir, new LocalCluster.Layout(LocalCluster.FORMAT, 1, 1, 256, true, List.of()));

    assertThat(dir.resolve("credentials/agent/hash.key")).exists();
    assertThat(dir.resolve("hash.key")).doesNotExist();
  }

  @Test
  void anIncidentIsPrintedOnceWithWhatEachRuleLost() {
    List<String> rule = List.of("picked-up");
    Instant at = Instant.EPOCH;
    Gap node = new Gap("g", rule, at, at, "pod fell silent", List.of("pod"), null, null, List.of());
    List<Gap> parts = new ArrayList<>();
    for (long key = 0; key < 3; key++) {
      List<Map<String, Object>> keys = List.of(Map.of("s", key), Map.of("s", 9L));
      parts.add(
          new Gap(
              "p" + key, rule, at, at, "missing", null, keys, null, List.of(), "g", Map.of(), false,
              null, 0));
    }
    parts.add(node);

    assertThat(Incident.of(parts))
        .map(ReportText::of)
        .singleElement()
        .asString()
        .startsWith("GAP pod fell silent")
        .containsPattern("picked-up .* of 4 keys");
  }

  @Test
  void usersTextCannotActOnATerminal() {
    String hostile = "x\u001b[2J\n\u009b\u202e";
    Event event =
        new Event(
            "e",
            Event.Kind.SEND,
            hostile,
            hostile,
            hostile,
            null,
            1L,
            false,
            hostile,
            Map.of(hostile, hostile),
            Instant.EPOCH);
    Report report =
        new Report(
            "id",
            "rule",
            1,
            "must",
            hostile,
            Map.of("s", hostile),
            "e",
            List.of(),
            hostile,
            true,
            null,
            Instant.EPOCH,
            null,
            List.of(event.withoutSomeWaits()),
            List.of(),
            List.of(Report.HISTORY, Report.NO_OUTSIDE_ORDER),
            true,
            "rule as-it-was {}");

    assertThat(ReportText.withRule(report, false))
        .contains("history statement", "no outside order", "has ever matched", "rule as-it-was");
    assertThat(ReportText.of(report))
        .doesNotContain("\u001b", "\u009b", "\u202e", "[2J\n")
        .contains("x\\u001b[2J\\u000a", "(its waits for other work are not shown)  <== trigger");

    Gap head =
        new Gap("g", List.of("other"), Instant.EPOCH, null, "lost", null, null, null, List.of());
    assertThat(ReportText.of(head.withSuspects(List.of(report, report))))
        .as("an incident's suspects of another rule")
        .containsPattern("suspects +2 of ");
  }

  @Test
  void theCatalogIsPatternsWithNamesJustLongEnough() {
    List<Sighting.Field> id = List.of(new Sighting.Field("id", "long"));
    List<Sighting> all =
        List.of(
            new Sighting(
                "order-entity", "a.Order", EventKind.PERSIST, "a.Order$Done", List.of(), id),
            new Sighting("order-entity", "a.Order", EventKind.START, "", List.of(), List.of()),
            new Sighting("", "", EventKind.SEND, "a.Till$Done$", List.of(), List.of()),
            new Sighting("Idle", "a.Idle", EventKind.START, "", List.of(), List.of()));

    assertThat(CatalogCommand.text(all, ""))
        .isEqualTo(
            "any sends Till.Done\n\nIdle starts\n\n\"order-entity\" persists Order.Done(id: long)");
    assertThat(CatalogCommand.text(all, "TILL")).isEqualTo("any sends Till.Done");
  }

  @Test
  void theCatalogHasAFailuresClassAsAComment() {
    var failure = new Sighting("Till", "a.Till", EventKind.FAIL, "a.Jam", List.of(), List.of());

    assertThat(CatalogCommand.text(List.of(failure), "")).isEqualTo("Till fails  # with Jam");
  }
}
