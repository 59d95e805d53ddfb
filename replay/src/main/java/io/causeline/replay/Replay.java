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
    Consumer<BatchSink> player =
        sink -> TruthPlayer.play(truth, rules.capturePlan(LoneEngine.PLAN_VERSION), sink);
    return run(names, TruthPlayer.startMicros(truth), player, rules, config, onReport);
  }

  /** The same for any batches of these nodes, made under the rules' first plan. */
  public static Outcome run(
      List<String> nodeNames,
      long startMicros,
      Consumer<BatchSink> player,
      RuleSet rules,
      EngineConfig config,
      Consumer<Report> onReport) {
    LoneEngine engine = new LoneEngine(rules, nodeNames, startMicros, config, onReport);
    player.accept(engine);
    return engine.finish();
  }
}
