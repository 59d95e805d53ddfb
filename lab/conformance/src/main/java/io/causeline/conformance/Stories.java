package io.causeline.conformance;

import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Story;
import io.causeline.report.Story.Outcome;
import io.causeline.report.StoryQuery;
import io.causeline.report.Times;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.truth.EventKind;
import io.causeline.truth.Truth;
import io.causeline.truth.TruthEvent;
import io.causeline.verifier.StoryAudit;
import io.causeline.verifier.Verifier;
import io.causeline.wire.Elements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Asks for the stories of a case's keys and actors, during its run and after it. Each link must be
 * in the log, an actor's steps must all be there, and no verdict may be taken back.
 */
final class Stories {
  private static final String WHOLE_RUN = "30d";
  private static final int ASKED_EVERY_TURNS = 16;
  private static final int ACTORS = 3;
  private static final int COLLECTIONS = 3;
  private static final int SMALL_PAGE = 7;

  final AtomicLong links = new AtomicLong();
  final AtomicLong elementsFound = new AtomicLong();
  final Set<Outcome> outcomes = ConcurrentHashMap.newKeySet();

  Case.Result run(Case drawn) {
    var session = new Session(drawn);
    Case.Result result = drawn.run(true, session::afterRun, session::afterTurn);
    return new Case.Result(
        result.outcome(),
        Stream.concat(result.faults().stream(), session.faults.stream()).toList(),
        result.claims());
  }

  private final class Session {
    final List<String> faults = new ArrayList<>();
    private final Case drawn;
    private final Dice dice;
    private final Truth truth;
    private final RuleSet rules;
    private final StoryAudit audit;

    /** The triggers that were ever said to hold, by their rule, clause and event. */
    private final Set<List<Object>> held = new HashSet<>();

    Session(Case drawn) {
      this.drawn = drawn;
      dice = new Dice(drawn.seed(), "stories");
      truth = drawn.truth();
      try {
        rules = RandomRules.compile(drawn.rules(), drawn.twists());
      } catch (RuleException e) {
        throw new IllegalStateException("Seed " + drawn.seed() + " has bad rules", e);
      }
      audit = new Verifier(truth, Verifier.DEFAULT_TOLERANCE).auditOfStories(rules, Disguise.key());
    }

    void afterTurn(Monitors monitors) {
      if (dice.below(ASKED_EVERY_TURNS) == 0) {
        tell(monitors, StoryQuery.ofKey(someKey(), WHOLE_RUN));
      }
    }

    private String someKey() {
      return String.valueOf(Vocabulary.of(drawn.twists()).key().value(dice.below(3)));
    }

    void afterRun(Monitors monitors) {
      StoryQuery ofKey = StoryQuery.ofKey(someKey(), WHOLE_RUN);
      List<Event> events = tell(monitors, ofKey).events();
      if (!events.isEmpty()) {
        tell(monitors, ofKey.focusedOn(events.get(dice.below(events.size())).id(), null));
        tell(monitors, ofKey.focusedOn(null, events.get(dice.below(events.size())).id()));
      }
      stepsByActor().entrySet().stream()
          .limit(ACTORS)
          .forEach(actor -> checkActor(monitors, actor.getKey(), actor.getValue()));
      monitors.ledger.reports.values().stream()
          .flatMap(report -> report.events().stream())
          .filter(event -> event.fields().keySet().stream().anyMatch(Elements::areReadBy))
          .filter(event -> !event.id().contains("."))
          .limit(COLLECTIONS)
          .forEach(event -> checkElements(monitors, event));
      if (!Edits.areIn(drawn.twists())) {
        monitors.ledger.reports.values().stream()
            .filter(this::wasSaidToHold)
            .forEach(report -> faults.add("a story said held: of report " + report.id()));
      }
    }

    /** The event must be in the story of each element that a report shows of it. */
    private void checkElements(Monitors monitors, Event event) {
      event.fields().entrySet().stream()
          .filter(field -> Elements.areReadBy(field.getKey()))
          .flatMap(field -> Stream.of(String.valueOf(field.getValue()).split("\\[|, |]")))
          .filter(element -> element.matches("\\d+"))
          .distinct()
          .forEach(
              element -> {
                var query = StoryQuery.ofKey(element, WHOLE_RUN);
                Story story = tell(monitors, query.inPagesOf(StoryQuery.LIMIT_MOST, null));
                if (story.matches().contains(event.id())) {
                  elementsFound.incrementAndGet();
                } else if (hasAllRecords(story)) {
                  faults.add("a story lacks an element: " + element + " of " + event);
                }
              });
    }

    private static boolean hasAllRecords(Story story) {
      return story.recordsFrom() != null
          && Times.micros(story.recordsFrom()) <= RandomRun.START_MICROS
          && story.losses().isEmpty()
          && story.next() == null;
    }

    private boolean wasSaidToHold(Report report) {
      boolean ofPair = report.clauseText().contains("concurrent with");
      return Stream.concat(
              Stream.of(report.trigger()), report.matches().stream().filter(any -> ofPair))
          .anyMatch(event -> held.contains(List.of(report.rule(), report.clause(), event)));
    }

    private Map<String, Integer> stepsByActor() {
      Map<String, Integer> steps = new HashMap<>();
      truth.forEachInCausalOrder(
          event -> {
            TruthEvent.Incarnation actor = event.actor();
            if (actor != null && event.kind() == EventKind.RECEIVE) {
              steps.merge(actor.kind().name() + "/" + actor.id(), 1, Integer::sum);
            }
          });
      return steps;
    }

    private void checkActor(Monitors monitors, String actor, int steps) {
      StoryQuery query = StoryQuery.ofActor(actor, WHOLE_RUN);
      Story whole = tell(monitors, query.inPagesOf(StoryQuery.LIMIT_MOST, null));
      long receives =
          whole.events().stream()
              .filter(
                  it ->
                      it.kind() == Event.Kind.RECEIVE
                          && !it.continuation()
                          && whole.matches().contains(it.id()))
              .count();
      if (receives < steps && hasAllRecords(whole) && whole.notes().isEmpty() && !hidesIds()) {
        faults.add("a story lacks steps: %s has %d, not %d".formatted(actor, steps, receives));
      }
      List<String> paged = new ArrayList<>();
      Story page = null;
      while ((page == null || page.next() != null) && whole.matches().size() <= 8 * SMALL_PAGE) {
        page = tell(monitors, query.inPagesOf(SMALL_PAGE, page == null ? null : page.next()));
        paged.addAll(page.matches());
      }
      if (page != null
          && !(paged.size() == whole.matches().size() && paged.containsAll(whole.matches()))) {
        faults.add("pages differ from the whole: of " + actor);
      }
    }

    private boolean hidesIds() {
      return !rules.hashing().actorKinds().isEmpty();
    }

    private Story tell(Monitors monitors, StoryQuery query) {
      Story story =
          monitors.engine.story(
              query,
              rules.capturePlan(Agents.PLAN_VERSION),
              all -> new LedgerSources(monitors.ledger, all));
      audit
          .falsehoods(story)
          .forEach(it -> faults.add("false link in a story: " + it + " for " + query));
      links.addAndGet(story.links().size());
      for (Story.Verdict verdict : story.verdicts()) {
        outcomes.add(verdict.outcome());

        if (verdict.outcome() == Outcome.HELD || verdict.outcome() == Outcome.NOT_VIOLATED) {
          held.add(List.of(verdict.rule(), verdict.clause(), verdict.trigger()));
        }
      }
      return story;
    }
  }
}
