package io.causeline.cli.lab;

import picocli.CommandLine.Command;

@Command(
    name = "tape",
    description = "Record a run, and play it at rates that it could not reach.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      TapeRecordCommand.class,
      TapeTapCommand.class,
      TapeCopyCommand.class,
      TapePlayCommand.class,
      TapeVerifyCommand.class
    })
public final class TapeCommand {}
