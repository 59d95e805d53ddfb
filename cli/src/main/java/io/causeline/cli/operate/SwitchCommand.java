package io.causeline.cli.operate;

import io.causeline.api.Refusal;
import io.causeline.api.Switch;
import io.causeline.cli.cluster.ChangeOptions;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Switches checking off and on while the application runs. */
public abstract class SwitchCommand implements Callable<Integer> {
  @Mixin ChangeOptions cluster;

  @Parameters(index = "0", paramLabel = "rule|node|fleet", description = "What to switch.")
  Switch.Scope scope;

  @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = "The rule or node.")
  String name = "";

  final int set(boolean on) throws IOException {
    if (name.isEmpty() != (scope == Switch.Scope.FLEET)) {
      throw Refusal.badInput("say 'rule NAME', 'node NAME' or 'fleet'");
    }
    Switch target = new Switch(scope, name);
    cluster.client().setSwitch(target, on);
    Out.line("Switched " + (on ? "on " : "off ") + StatusText.name(target));
    return Exit.OK;
  }

  @Command(
      name = "off",
      description = "Stop checking a rule, a node or the fleet. This opens a gap.")
  public static final class Off extends SwitchCommand {
    @Override
    public Integer call() throws IOException {
      return set(false);
    }
  }

  @Command(name = "on", description = "Resume checking a rule, a node or the fleet.")
  public static final class On extends SwitchCommand {
    @Override
    public Integer call() throws IOException {
      return set(true);
    }
  }
}
