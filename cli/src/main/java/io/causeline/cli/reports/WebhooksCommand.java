package io.causeline.cli.reports;

import io.causeline.api.WebhookInfo;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "webhooks",
    description = "Add, list and remove the receivers of reports and gaps, with no restart.",
    synopsisSubcommandLabel = "COMMAND")
public final class WebhooksCommand {
  @Command(name = "add", description = "Post to a URL what is stored, and all that comes.")
  int add(
      @Mixin ChangeOptions cluster,
      @Option(
              names = "--set",
              paramLabel = "NAME",
              description = "Only for this set of rules. Default: for all sets.")
          @Nullable String set,
      @Parameters(
              paramLabel = "URL",
              description = "'-' reads it from standard input, which other users cannot see.")
          String url)
      throws IOException {
    String given =
        url.equals("-")
            ? new String(System.in.readNBytes(1 << 16), StandardCharsets.UTF_8).strip()
            : url;
    WebhookInfo added = cluster.client().sets().addWebhook(given, set);
    String news = set == null ? "all sets" : "the set " + set;
    Out.line("Added the webhook %s on %s, for %s".formatted(added.id(), added.host(), news));
    return Exit.OK;
  }

  @Command(name = "list", description = "List those that were added. Their URLs are not shown.")
  int list(
      @Mixin ClusterOptions cluster,
      @Option(names = "--json", description = "Print one JSON object a line.") boolean json)
      throws IOException {
    List<WebhookInfo> all = cluster.client().sets().webhooks();
    if (json) {
      all.forEach(Out::json);
      return Exit.OK;
    }
    Table table = new Table("id", "set", "host", "values");
    for (WebhookInfo it : all) {
      table.row(
          it.id(), Objects.toString(it.set(), "(all)"), it.host(), it.values() ? "yes" : "no");
    }
    Out.lines(all.isEmpty() ? "No webhook has been added" : table.toString());
    return Exit.OK;
  }

  @Command(name = "remove", description = "Stop posting to one, and forget its URL.")
  int remove(
      @Mixin ChangeOptions cluster,
      @Parameters(paramLabel = "ID", description = "From 'webhooks list'.") String id)
      throws IOException {
    cluster.client().sets().removeWebhook(id);
    Out.line("Removed the webhook " + id);
    return Exit.OK;
  }
}
