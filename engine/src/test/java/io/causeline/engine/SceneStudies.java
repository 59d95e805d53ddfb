package io.causeline.engine;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.StateMemory;
import io.causeline.engine.past.Keepers;
import io.causeline.engine.past.Window;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesWanted;
import io.causeline.engine.story.Respondent;
import io.causeline.engine.trial.Installed;
import io.causeline.engine.trial.Recorded;
import io.causeline.engine.trial.RuleTrial;
import io.causeline.engine.trial.Testimony;
import io.causeline.engine.trial.TrialRoom;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.report.UnheardJvms;
import io.causeline.report.study.Period;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleException;
import io.causeline.wire.ByteReader;
import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Studies of what a {@link Scene}'s monitors have kept. */
final class SceneStudies implements Keepers, Testimony {
  final Scene scene;
  final List<Sighting> catalog = new ArrayList<>();
  UnheardJvms unheardJvms = UnheardJvms.NONE;
  long heapBytes = 64 << 20;
  StateMemory spill = longs -> null;
  private final List<Installed.Text> texts = new ArrayList<>();

  SceneStudies(EngineConfig config, String rules) throws RuleException {
    this(new Scene(config, rules), rules);
  }

  /** The scene has just begun, with these rules. */
  SceneStudies(Scene scene, String rules) {
    this.scene = scene;
    texts.add(new Installed.Text("default", Times.micros(scene.now()) - 1, rules, 1));
  }

  void apply(String rules) throws RuleException {
    scene.apply(rules);
    scene.east.takePlan();
    scene.west.takePlan();
    int version = situation().rules().version();
    texts.add(new Installed.Text("default", Times.micros(scene.now()), rules, version));
  }

  /** Lists an event in the catalog, as its agent would have. */
  void sight(String kind, EventKind event, String type, String... supertypes) {
    catalog.add(new Sighting(kind, "", event, type, List.of(supertypes), List.of()));
  }

  Recorded recorded() {
    Situation now = situation();
    return new Recorded(new Installed(now.rules(), now.now(), texts, 0, this));
  }

  @Override
  public List<Sighting> catalog() {
    return List.copyOf(catalog);
  }

  @Override
  public Set<String> foundNames() {
    return Set.of();
  }

  @Override
  public UnheardJvms unheardJvms() {
    return unheardJvms;
  }

  TrialRoom room() {
    return new TrialRoom(
        heapBytes, spill, spill, spill, 1, task -> new Thread(task).start(), Report::rule);
  }

  Window last(String since) {
    return Window.of(Period.ofLast(since), situation());
  }

  Tried.OfRule tryRule(String text, String since) throws RuleException {
    return tryRules(text, since).get(0);
  }

  List<Tried.OfRule> tryRules(String text, String since) throws RuleException {
    Recorded recorded = recorded();
    var trial = new RuleTrial(recorded.compile("tried.rules", text), recorded, this, room());
    return trial.run(last(since)).rules();
  }

  @Override
  public Situation situation() {
    return scene.engine.situation();
  }

  @Override
  public CopiesGiven askSelf(CopiesWanted wanted) {
    return new CopiesGiven(Long.MAX_VALUE, wanted.slices().last(), List.of());
  }

  @Override
  public synchronized List<CopiesGiven> askAll(CopiesWanted wanted) {

    return scene.engine.askAll(Respondent.asking(wanted)).stream()
        .map(answer -> CopiesGiven.read(new ByteReader(answer)))
        .toList();
  }

  @Override
  public void awaitTurn() {}

  @Override
  public void pause() {
    throw new AssertionError("no further record will come");
  }

  @Override
  public void reached(long micros) {}
}
