package io.causeline.cli.rules;

import picocli.CommandLine.Command;

@Command(
    name = "rules",
    description = "Check, test and install rules.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      RulesCheckCommand.class,
      RulesTestCommand.class,
      RulesTryCommand.class,
      RulesSuggestCommand.class,
      RulesApplyCommand.class,
      RulesShowCommand.class,
      RulesListCommand.class,
      RulesHistoryCommand.class,
      RulesRevertCommand.class,
      RulesClearCommand.class,
    })
public final class RulesCommand {}
