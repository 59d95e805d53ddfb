package io.causeline.cli;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.MonitorCommand;
import io.causeline.cli.cluster.WarmUpCommand;
import io.causeline.cli.gate.GateCommand;
import io.causeline.cli.lab.BenchCommand;
import io.causeline.cli.lab.CollectCommand;
import io.causeline.cli.lab.ReplayCommand;
import io.causeline.cli.lab.ShipCommand;
import io.causeline.cli.lab.SimCommand;
import io.causeline.cli.lab.TapeCommand;
import io.causeline.cli.lab.VerifyCommand;
import io.causeline.cli.lab.WatchCommand;
import io.causeline.cli.operate.AgentCheckCommand;
import io.causeline.cli.operate.AgentFlagCommand;
import io.causeline.cli.operate.AuditCommand;
import io.causeline.cli.operate.CredentialsCommand;
import io.causeline.cli.operate.DemoCommand;
import io.causeline.cli.operate.DownCommand;
import io.causeline.cli.operate.MonitorsCommand;
import io.causeline.cli.operate.NodesCommand;
import io.causeline.cli.operate.RetentionCommand;
import io.causeline.cli.operate.RevokeCommand;
import io.causeline.cli.operate.SizeCommand;
import io.causeline.cli.operate.SpoolCommand;
import io.causeline.cli.operate.StatusCommand;
import io.causeline.cli.operate.SwitchCommand;
import io.causeline.cli.operate.UpCommand;
import io.causeline.cli.reports.GapsCommand;
import io.causeline.cli.reports.GroupsCommand;
import io.causeline.cli.reports.LinksCommand;
import io.causeline.cli.reports.ReportsCommand;
import io.causeline.cli.reports.SuspectsCommand;
import io.causeline.cli.reports.TraceCommand;
import io.causeline.cli.reports.WebCommand;
import io.causeline.cli.reports.WebhooksCommand;
import io.causeline.cli.rules.CatalogCommand;
import io.causeline.cli.rules.MapCommand;
import io.causeline.cli.rules.RulesCommand;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.cli.terminal.Text;
import io.causeline.cli.witness.WitnessCommand;
import io.causeline.rules.RuleException;
import io.causeline.wire.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The {@code causeline} command. Each subcommand is a class that returns an {@link Exit} code. */
@Command(
    name = "causeline",
    description = "Checks rules across the actors of a live Pekko or Akka system.",
    version = "causeline " + Release.NAME,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      DemoCommand.class,
      UpCommand.class,
      DownCommand.class,
      AgentFlagCommand.class,
      AgentCheckCommand.class,
      CatalogCommand.class,
      MapCommand.class,
      RulesCommand.class,
      WebhooksCommand.class,
      LinksCommand.class,
      GateCommand.class,
      ReportsCommand.class,
      GroupsCommand.class,
      GapsCommand.class,
      SuspectsCommand.class,
      TraceCommand.class,
      StatusCommand.class,
      WebCommand.class,
      SwitchCommand.Off.class,
      SwitchCommand.On.class,
      NodesCommand.class,
      SpoolCommand.class,
      WitnessCommand.class,
      RetentionCommand.class,
      MonitorCommand.class,
      MonitorsCommand.class,
      CredentialsCommand.class,
      RevokeCommand.class,
      AuditCommand.class,
      SizeCommand.class,
      SimCommand.class,
      TapeCommand.class,
      BenchCommand.class,
      WarmUpCommand.class,
      VerifyCommand.class,
      ReplayCommand.class,
      WatchCommand.class,
      CollectCommand.class,
      ShipCommand.class,
      HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    int exit = commandLine().execute(args);
    stopHttpClients();
    System.exit(exit);
  }

  /** JDK 17 cannot close one, and at exit waits 0.3 s for a thread that sits in a selector. */
  private static void stopHttpClients() {
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("HttpClient-\\d+-SelectorManager"))
        .forEach(Thread::interrupt);
  }

  static CommandLine commandLine() {
    var line = new CommandLine(new Main());
    line.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, CommandList::render);
    return Arguments.configure(line)
        .setParameterExceptionHandler((mistake, args) -> explainUsage(mistake))
        .setExecutionExceptionHandler((failure, command, parsed) -> explain(failure, command));
  }

  private static int explainUsage(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    command.getErr().println(Text.safeLines(String.valueOf(mistake.getMessage())));
    if (command.getSubcommands().isEmpty() || command.getCommand() instanceof Callable) {
      command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    } else {
      command.usage(command.getErr());
    }
    return Exit.BAD_INPUT;
  }

  private static int explain(Exception thrown, CommandLine command) throws Exception {
    Exception failure = thrown instanceof UncheckedIOException io ? io.getCause() : thrown;
    if (failure instanceof Out.Closed) {
      return Exit.FAILED;
    }
    if (!(failure instanceof Refusal
        || failure instanceof RuleException
        || failure instanceof IOException)) {
      throw thrown;
    }
    command.getErr().println(Text.safeLines(cause(failure)));
    return failure instanceof Refusal refusal && refusal.isUnavailable()
        ? Exit.FAILED
        : Exit.BAD_INPUT;
  }

  private static String cause(Exception failure) {
    if (failure instanceof NoSuchFileException) {
      return failure.getMessage() + ": no such file";
    } else if (failure instanceof AccessDeniedException) {
      return failure.getMessage() + ": permission denied";
    } else if (failure instanceof FileAlreadyExistsException) {
      return failure.getMessage() + ": a file of this name is in the way";
    } else if (failure instanceof CharacterCodingException) {
      return "the file is not UTF-8 text";
    }
    return String.valueOf(failure.getMessage());
  }
}
