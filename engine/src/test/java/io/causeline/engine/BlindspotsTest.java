package io.causeline.engine;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Confirm;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.judge.Blindspot;
import io.causeline.engine.plan.Slot;
import io.causeline.report.RuleCounts;
import io.causeline.report.study.Tried;
import io.causeline.rules.Relation;
import io.causeline.rules.RuleException;
import io.causeline.wire.EventKind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Crosses each reason for which an event can go unseen with each form of rule, installed and tried.
 * One flow has Book, Ack, Release, Confirm and Done, and between them passes a {@link Hideout}.
 * Each rule's verdict would change with a Secret there, or with steps there.
 */
class BlindspotsTest {
  private static final String WHEN = "when Dock sends Release(shipment: s) ";
  private static final String ACK = "any sends Ack(shipment: s)";
  private static final String CONFIRM = "Dock(s) sends Confirm(shipment: s)";
  private static final String SECRET = "SECRET";

  record Book(long shipment) {}

  record Done(long shipment) {}

  /** Where the hidden thing would lie. */
  enum Place {
    BEFORE,
    AMONG_CAUSES,
    AFTER,
    AMONG_EFFECTS,
    BETWEEN,
    ANYWHERE,
    STEPS_BETWEEN,
    STEPS_AFTER
  }

  /** {@code part} is null for steps. */
  record Form(String text, Slot.@Nullable Part part, Place place) {}

  private static List<Form> forms() {
    List<Form> forms = new ArrayList<>();
    for (Relation relation : Relation.values()) {
      for (String must : List.of("must ", "must not ")) {
        if (relation != Relation.CONCURRENT_WITH || must.contains("not")) {
          addForms(WHEN + must + wordsOf(relation), relation, forms);
        }
      }
    }
    String release = " then Dock sends Release(shipment: s) within 2s";
    for (String rule :
        List.of(
            "never SECRET" + release,
            "never " + ACK + " then SECRET within 2s" + release,
            "when SECRET" + release + " must not be followed by " + CONFIRM + " within 2s")) {
      forms.add(new Form(rule, Slot.Part.EARLIER, Place.BEFORE));
    }
    return forms;
  }

  private static void addForms(String clause, Relation relation, List<Form> forms) {
    Place side =
        switch (relation) {
          case PRECEDED_BY -> Place.BEFORE;
          case CAUSED_BY -> Place.AMONG_CAUSES;
          case FOLLOWED_BY -> Place.AFTER;
          case CAUSES -> Place.AMONG_EFFECTS;
          case CONCURRENT_WITH -> Place.ANYWHERE;
        };
    String done = history("any sends Done(shipment: s)");
    forms.add(new Form(clause + "SECRET within 2s", Slot.Part.TARGET, side));
    forms.add(new Form(done + clause + SECRET, Slot.Part.TARGET, side));
    if (!relation.backward() && clause.contains("not")) {
      forms.add(new Form(clause + "SECRET within 1h", Slot.Part.TARGET, side));
    }
    if (!relation.backward()) {
      String none = "any sends Book(shipment: s)";
      String seen = relation == Relation.FOLLOWED_BY ? CONFIRM : none;
      if (relation == Relation.FOLLOWED_BY || !clause.contains("not")) {
        forms.add(
            new Form(history(SECRET) + clause + seen, Slot.Part.HISTORY_UNTIL, Place.ANYWHERE));
      }
    }
    if (relation == Relation.PRECEDED_BY || relation == Relation.FOLLOWED_BY) {
      String seen = relation.backward() ? ACK : CONFIRM;
      forms.add(
          new Form(
              clause + seen + " within 2s unless SECRET between", Slot.Part.UNLESS, Place.BETWEEN));
    }
    if (relation == Relation.FOLLOWED_BY) {
      forms.add(new Form(clause + CONFIRM + " within 5 steps or 2s", null, Place.STEPS_BETWEEN));
    }
    if (relation.forward() && !clause.contains("not")) {
      String never = "Dock(s) sends Book(shipment: s) within 50 steps";
      forms.add(new Form(clause + never, null, Place.STEPS_AFTER));
    }
  }

  private static String history(String end) {
    return "history from any receives Book(shipment: s) until " + end + " ";
  }

  private static String wordsOf(Relation relation) {
    return switch (relation) {
      case PRECEDED_BY -> "be preceded by ";
      case CAUSED_BY -> "be caused by ";
      case FOLLOWED_BY -> "be followed by ";
      case CAUSES -> "cause ";
      case CONCURRENT_WITH -> "be concurrent with ";
    };
  }

  /** Null where the other tests of that reason are left to say. */
  private static @Nullable Boolean couldChange(Hideout hideout, Place place) {
    boolean byJournal =
        hideout.blindspot == Blindspot.JOURNAL_WRITER || hideout == Hideout.DECLARED_JOURNAL;
    return switch (Objects.requireNonNull(hideout.blindspot)) {
      // The trigger's causes are all known.
      case MISSING_RECORDS -> place != Place.AMONG_CAUSES;
      case JOURNAL_WRITER, DECLARED_CROSSING, LOST_BEYOND_CROSSING ->
          switch (place) {
            // A journal passes on no cause, and no actor goes on by a topic or a call.
            case AMONG_CAUSES -> !byJournal;
            case AMONG_EFFECTS -> byJournal ? null : true;
            case STEPS_BETWEEN -> byJournal;
            case BEFORE, AFTER, BETWEEN, ANYWHERE, STEPS_AFTER -> true;
          };
      case UNCONFIRMED_WRITE -> place == Place.BEFORE || place == Place.BETWEEN ? true : null;
    };
  }

  @Test
  void everyReasonAndEveryPartOfARuleIsCrossed() {
    assertThat(Stream.of(Hideout.values()).map(it -> it.blindspot)).contains(Blindspot.values());
    // A start of history that is not seen decides nothing.
    assertThat(forms().stream().map(Form::part))
        .containsAll(EnumSet.complementOf(EnumSet.of(Slot.Part.TRIGGER, Slot.Part.HISTORY_FROM)));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void onlyWhatTheHiddenEventCannotChangeIsDecided(Hideout hideout) throws RuleException {
    List<Form> forms = forms();
    List<Verdicts> healthy = play(forms, Hideout.NONE);
    List<Verdicts> beside = play(forms, hideout);
    List<String> wrong = new ArrayList<>();
    for (int at = 0; at < forms.size(); at++) {
      Boolean couldChange = couldChange(hideout, forms.get(at).place);
      Verdicts got = beside.get(at);
      assertThat(healthy.get(at).installed.isFlagged).as(forms.get(at).text).isFalse();
      assertThat(healthy.get(at).tried.decided).isEqualTo(healthy.get(at).installed.decided);
      boolean isRight =
          couldChange == null
              || (couldChange
                  ? got.installed.isUnchecked() && got.tried.isUnchecked()
                  : got.installed.decided.equals(healthy.get(at).installed.decided));
      if (!isRight) {
        wrong.add(forms.get(at).text + ": " + got);
      }
    }
    assertThat(wrong).as(hideout.name()).isEmpty();
  }

  private record Verdict(List<Long> decided, boolean isFlagged) {
    boolean isUnchecked() {
      return isFlagged && decided.equals(List.of(0L, 0L));
    }
  }

  private record Verdicts(Verdict installed, Verdict tried) {}

  private static List<Verdicts> play(List<Form> forms, Hideout hideout) throws RuleException {
    StringBuilder file = new StringBuilder(hideout.declaration());
    for (int at = 0; at < forms.size(); at++) {
      String text = forms.get(at).text.replace(SECRET, hideout.event());
      file.append("\nrule r%d { %s }".formatted(at, text));
    }
    var studies = new SceneStudies(new EngineConfig(256 << 20), file.toString());
    studies.sight("Dock", EventKind.SEND, "Secret");
    Scene scene = studies.scene;
    scene.pass(ofSeconds(6));
    hideout.prepare(scene);
    scene.pass(ofSeconds(3));
    Instant released = playFlow(scene, hideout);
    scene.pass(ofSeconds(10));
    List<Verdict> installed =
        IntStream.range(0, forms.size())
            .mapToObj(at -> verdictOf("r" + at, scene, released))
            .toList();
    scene.pass(ofSeconds(10));
    List<Tried.OfRule> tried = studies.tryRules(file.toString(), "22s");
    List<Verdicts> verdicts = new ArrayList<>();
    for (int at = 0; at < forms.size(); at++) {

      Tried.OfRule trial = tried.get(at);
      RuleCounts counts = trial.counts();
      assertThat(trial.cannotBeJudged()).isNull();
      verdicts.add(
          new Verdicts(
              installed.get(at),
              new Verdict(List.of(counts.held(), counts.violated()), counts.unchecked() > 0)));
    }
    return verdicts;
  }

  private static Verdict verdictOf(String rule, Scene scene, Instant released) {
    RuleCounts counts = scene.counts(rule);
    return new Verdict(
        List.of(counts.held(), counts.violated()), scene.isUnderGap(rule, 7, released));
  }

  /** Returns the trigger's time. The dock is started anew after it, as after a passivation. */
  private static Instant playFlow(Scene scene, Hideout hideout) {
    Entity dock = scene.east.start("Dock", 7).receives(scene.fromOutside(new Book(7)));
    dock.sends(new Ack(7));
    hideout.leave(dock, 1);
    scene.pass(ofMillis(300));
    hideout.enter(dock.wakes(), 1);
    dock.sends(new Release(7));
    Instant released = scene.now();
    hideout.leave(dock, 2);
    dock.stops();
    scene.pass(ofMillis(300));
    dock = scene.east.start("Dock", 7);
    hideout.enter(dock.wakes(), 2);
    dock.sends(new Confirm(7));
    scene.pass(ofMillis(300));
    dock.wakes().sends(new Done(7));
    return released;
  }
}
