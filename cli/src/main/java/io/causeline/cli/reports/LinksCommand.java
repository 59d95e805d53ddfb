package io.causeline.cli.reports;

import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.ledger.Changes;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "links",
    description = "Link alerts to their reports, and reports to their traces and logs.",
    synopsisSubcommandLabel = "COMMAND")
public final class LinksCommand {
  @Command(
      name = "set",
      description = {
        "Keep a URL under a name.",
        "'page' is where people open the web page, for the links in alerts and webhooks.",
        "Any other, such as 'logs', is a template that each report fills in."
      })
  int set(
      @Mixin ChangeOptions cluster,
      @Parameters(paramLabel = "NAME", description = "'page', or a template's name.") String name,
      @Parameters(
              paramLabel = "URL",
              description =
                  "A template may have {trace}, {span}, {node}, {service}, {version}, {actor},"
                      + " {key}, {rule}, {id}, {from}, {to}, {fromMs} and {toMs}.")
          String url)
      throws IOException {
    cluster.client().setLink(name, url);
    Out.line(
        name.equals(Changes.PAGE)
            ? "Alerts and webhooks now link to that address"
            : "Each report now has the link " + name + ", if it has the values for it");
    return Exit.OK;
  }

  @Command(name = "list", description = "List those that are set.")
  int list(
      @Mixin ClusterOptions cluster,
      @Option(names = "--json", description = "Print one JSON object.") boolean json)
      throws IOException {
    Map<String, String> all = cluster.client().links();
    if (json) {
      Out.json(all);
      return Exit.OK;
    }
    Table table = new Table("name", "url");
    all.forEach((name, url) -> table.row(name, url));
    Out.lines(all.isEmpty() ? "No link is set" : table.toString());
    return Exit.OK;
  }

  @Command(name = "remove", description = "Forget one.")
  int remove(
      @Mixin ChangeOptions cluster,
      @Parameters(paramLabel = "NAME", description = "From 'links list'.") String name)
      throws IOException {
    cluster.client().removeLink(name);
    Out.line("Removed the link " + name);
    return Exit.OK;
  }
}
