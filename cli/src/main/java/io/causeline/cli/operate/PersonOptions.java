package io.causeline.cli.operate;

import io.causeline.api.Refusal;
import io.causeline.api.SetFile;
import io.causeline.cli.cluster.Authority;
import io.causeline.cli.terminal.Text;
import io.causeline.wire.protocol.Credentials;
import io.causeline.wire.protocol.Credentials.Access;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@code credentials} that issue one person's. */
final class PersonOptions {
  private static final int DAYS_MOST = 3650;

  @Option(
      names = "--person",
      required = true,
      paramLabel = "NAME",
      description = "Issue credentials to one person or job, as a reader, in FOLDER/people/NAME.")
  String name;

  @Option(names = "--admin", description = "They may change everything.")
  boolean admin;

  @Option(
      names = "--set",
      paramLabel = "NAME",
      split = ",",
      description = "They may change this set.")
  List<String> sets = new ArrayList<>();

  @Option(names = "--days", paramLabel = "N", description = "How long they last. Default: 7.")
  int days = 7;

  /** Returns what to tell the operator. */
  String issue(Path root) throws IOException {
    if (!name.matches("[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N} @._'+-]{0,63}")) {
      throw Refusal.badInput(
          "--person takes up to 64 letters, digits, spaces and @._'+-, the first a letter or digit");
    } else if (List.of(Access.READER.toolsName(), Access.ADMIN.toolsName()).contains(name)) {
      throw Refusal.badInput(name + " is the name of the tools' certificate");
    } else if (admin && !sets.isEmpty()) {
      throw Refusal.badInput("give either --admin or --set");
    } else if (days < 1 || days > DAYS_MOST) {
      throw Refusal.badInput("--days must be from 1 to " + DAYS_MOST);
    } else if (!Files.exists(root.resolve("authority").resolve(Credentials.KEY_FILE))) {
      throw Refusal.badInput(root + " has no folder 'authority' with its key");
    }
    sets.forEach(SetFile::checkedName);
    Access role = admin ? Access.ADMIN : Access.READER;
    Path folder = Authority.issueTo(name, role, sets, Duration.ofDays(days), root);
    String changes = admin ? "everything" : sets.isEmpty() ? "nothing" : String.join(", ", sets);
    return "Made %s for %s. It reads everything, and changes %s\n"
        .formatted(folder, Text.count(days, "day"), changes);
  }
}
