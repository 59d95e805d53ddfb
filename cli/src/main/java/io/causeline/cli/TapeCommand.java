package io.causeline.cli;

import picocli.CommandLine.Command;

@Command(
    name = "tape",
    description = "Record a simulated run, and play it at rates that sim cannot reach.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {TapeRecordCommand.class, TapePlayCommand.class})
final class TapeCommand {}
