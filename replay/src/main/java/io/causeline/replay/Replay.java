package io.causeline.replay;

import io.causeline.engine.host.EngineConfig;
import io.causeline.report.Report;
import io.causeline.rules.RuleSet;
import io.causeline.truth.NodeLog;
import io.causeline.truth.Truth;
import java.util.List;
import java.util.function.Consumer;

/** Feeds a ground-truth log through the real engine. */
public final class Replay {
  private Replay() {}

  /** Gives each report to {@code onReport} once, fully grown, while the log is still being read. */
  public static Outcome run(
      Truth truth, RuleSet rules, EngineConfig config, Consumer<Report> onReport) {
    List<String> names = truth.nodes().stream().map(NodeLog::name).toList();
    LoneEngine engine =
        new LoneEngine(rules, names, TruthPlayer.startMicros(truth), config, onReport);
    TruthPlayer.play(truth, rules.capturePlan(LoneEngine.PLAN_VERSION), engine);
    return engine.finish();
  }
}
