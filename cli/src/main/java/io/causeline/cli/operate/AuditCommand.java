package io.causeline.cli.operate;

import io.causeline.api.ApiClient;
import io.causeline.api.Refusal;
import io.causeline.cli.cluster.ClusterOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.AuditEntry;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "List who has changed what, oldest first.")
public final class AuditCommand implements Callable<Integer> {
  private static final int PAGE = 500;

  @Mixin ClusterOptions cluster;

  @Option(names = "--set", paramLabel = "NAME", description = "Only the changes of this set.")
  @Nullable String set;

  @Option(names = "--limit", paramLabel = "N", description = "Only the latest N. Default: all.")
  int limit = Integer.MAX_VALUE;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    if (limit < 1) {
      throw Refusal.badInput("--limit must be at least 1");
    }
    List<AuditEntry> entries = read(cluster.client());
    if (json) {
      entries.forEach(Out::json);
      return Exit.OK;
    }
    Table table = new Table("at", "by", "action", "set", "");
    for (AuditEntry it : entries) {
      table.row(
          it.at().truncatedTo(ChronoUnit.SECONDS),
          Text.author(it.by(), it.via()),
          it.action(),
          it.set(),
          Text.change(it.detail(), it.note(), it.reads()));
    }
    Out.lines(entries.isEmpty() ? "No change is recorded" : table.toString());
    return Exit.OK;
  }

  private List<AuditEntry> read(ApiClient client) {
    List<AuditEntry> entries = new ArrayList<>();
    for (long before = Long.MAX_VALUE; entries.size() < limit; ) {
      List<AuditEntry> page = client.audit(set, before, Math.min(PAGE, limit - entries.size()));
      entries.addAll(page);
      if (page.size() < PAGE) {
        break;
      }
      before = page.get(page.size() - 1).number();
    }
    Collections.reverse(entries);
    return entries;
  }
}
