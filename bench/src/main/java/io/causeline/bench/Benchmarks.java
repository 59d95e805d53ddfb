package io.causeline.bench;

import io.causeline.bench.agent.CostCommand;
import io.causeline.bench.agent.TrafficCommand;
import io.causeline.bench.engine.ArchiveCommand;
import io.causeline.bench.engine.MatcherCommand;
import io.causeline.bench.engine.OpenMatchesCommand;
import io.causeline.bench.engine.ReferenceCommand;
import io.causeline.bench.engine.SteadyCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** What {@code bench/run} starts. */
@Command(
    name = "bench/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      CostCommand.class,
      TrafficCommand.class,
      MatcherCommand.class,
      OpenMatchesCommand.class,
      ReferenceCommand.class,
      SteadyCommand.class,
      ArchiveCommand.class
    })
public final class Benchmarks {
  private Benchmarks() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new Benchmarks()).execute(args));
  }
}
