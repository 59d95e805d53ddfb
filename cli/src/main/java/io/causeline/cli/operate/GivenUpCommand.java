package io.causeline.cli.operate;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.AuditEntry;
import io.causeline.ledger.GivenUpChange;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "given-up",
    description = "List the changes that a recovery gave up, or apply or discard some.")
final class GivenUpCommand implements Callable<Integer> {
  @Mixin ChangeOptions cluster;

  @Option(names = "--show", paramLabel = "ID", description = "Print this edit's text.")
  @Nullable String show;

  @Option(
      names = "--apply",
      paramLabel = "ID",
      split = ",",
      description = "Make these changes in one step, all or none.")
  @Nullable List<String> apply;

  @Option(names = "--discard", paramLabel = "ID", split = ",", description = "Forget these.")
  @Nullable List<String> discard;

  @Option(names = "--restart-others", description = "With --apply, as for 'rules apply'.")
  boolean restartOthers;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    if (Stream.of(show, apply, discard).filter(Objects::nonNull).count() > 1) {
      throw Refusal.badInput("give only one of --show, --apply and --discard");
    }
    ApiClient client = cluster.client();
    if (apply != null) {
      client.applyGivenUp(apply, restartOthers);
      Out.line("Applied " + Text.count(apply.size(), "change"));
    } else if (discard != null) {
      client.discardGivenUp(discard);
      Out.line("Discarded " + Text.count(discard.size(), "change"));
    } else if (show != null) {
      Out.lines(textOf(show, client.givenUp()));
    } else if (json) {
      client.givenUp().forEach(Out::json);
    } else {
      Out.lines(table(client.givenUp()));
    }
    return Exit.OK;
  }

  private static String textOf(String id, List<GivenUpChange> all) {
    return all.stream()
        .filter(it -> it.id().equals(id))
        .flatMap(it -> Stream.ofNullable(it.text()))
        .findAny()
        .orElseThrow(() -> Refusal.notFound("no given-up edit has the id " + id))
        .stripTrailing();
  }

  private static String table(List<GivenUpChange> all) {
    Table table = new Table("id", "at", "by", "action", "set", "", "not back, since");
    for (GivenUpChange it : all) {
      AuditEntry made = it.made();
      table.row(
          it.id(),
          made.at().truncatedTo(ChronoUnit.SECONDS),
          Text.author(made.by(), made.via()),
          made.action(),
          made.set(),
          Text.change(made.detail(), made.note(), made.reads()),
          it.appliable() ? it.why() : "it can only be repeated by hand");
    }
    return all.isEmpty() ? "No given-up change waits" : table.toString();
  }
}
