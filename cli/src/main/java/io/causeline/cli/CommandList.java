package io.causeline.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Help;

/** The help's list of commands, with the lab's tools under a heading of their own. */
final class CommandList {
  private static final Set<String> OF_LAB =
      Set.of("sim", "tape", "bench", "verify", "replay", "watch", "collect", "ship");

  private CommandList() {}

  static String render(Help help) {
    Map<String, Help> ofUsers = new LinkedHashMap<>(help.subcommands());
    Map<String, Help> ofLab = new LinkedHashMap<>(ofUsers);
    ofUsers.keySet().removeAll(OF_LAB);
    ofLab.keySet().retainAll(OF_LAB);
    return help.commandList(ofUsers)
        + help.createHeading("The lab's tools, for testing Causeline itself:%n")
        + help.commandList(ofLab);
  }
}
