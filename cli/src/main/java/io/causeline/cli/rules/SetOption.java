package io.causeline.cli.rules;

import io.causeline.ledger.NamedSet;
import picocli.CommandLine.Option;

/** Names the set of rules that a command is about. */
final class SetOption {
  @Option(
      names = "--set",
      paramLabel = "NAME",
      description = "One team's set of rules. Default: the set named 'default'.")
  String name = NamedSet.DEFAULT;

  /** How a message names a version of a set. */
  static String version(String set, long version) {
    return "version " + version + (set.equals(NamedSet.DEFAULT) ? "" : " of the set " + set);
  }

  /** For the commands that change a set. */
  static final class Restart {
    @Option(
        names = "--restart-others",
        description =
            "Go on even if a changed 'hash' makes rules of other sets forget what they have seen.")
    boolean others;
  }
}
