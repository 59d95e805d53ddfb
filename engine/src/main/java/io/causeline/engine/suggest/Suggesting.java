package io.causeline.engine.suggest;

import io.causeline.engine.past.Keepers;
import io.causeline.engine.past.PastRecords;
import io.causeline.engine.past.RecentRecords;
import io.causeline.engine.past.Window;
import io.causeline.engine.story.BadQuery;
import io.causeline.engine.trial.Recorded;
import io.causeline.engine.trial.RuleTrial;
import io.causeline.engine.trial.TrialRoom;
import io.causeline.report.Times;
import io.causeline.report.study.Suggested;
import io.causeline.report.study.Suggested.Kind;
import io.causeline.report.study.Suggested.Proposal;
import io.causeline.report.study.Tried;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.classes.Spelling;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Makes one {@link Suggested}. One thread uses it, and waits. */
public final class Suggesting {
  /** Of a busier window, only the beginning is mined, and a third as much after it is judged. */
  private static final long RECORDS_MINED_MOST = 24_000_000;

  /** With fewer flows on either side, the time is not divided. */
  private static final int FLOWS_OF_A_PART_LEAST = 4;

  private final String field;
  private final int limit;
  private final Recorded recorded;
  private final Keepers keepers;
  private final TrialRoom room;
  private final String declarations;
  private final long shownSince;
  private final List<String> notes = new ArrayList<>();

  /** Whether something that may be a race has not been judged. */
  private boolean mayLackRace;

  private record Reading(List<Flow> flows, long through) {}

  /** Throws {@link BadQuery} unless a {@code show} records the field. */
  public Suggesting(String field, int limit, Recorded recorded, Keepers keepers, TrialRoom room) {
    this.field = field;
    this.limit = limit;
    this.recorded = recorded;
    this.keepers = keepers;
    this.room = room;
    shownSince = recorded.shownSince(field).orElseThrow(() -> notShown(field, recorded));
    declarations = Drafts.declarations(field, recorded.declared());
  }

  private static BadQuery notShown(String field, Recorded recorded) {
    if (!isPath(field, recorded)) {
      return new BadQuery("a key is a field as a rule writes it, such as order.id or getId()");
    }
    Set<String> known = new TreeSet<>(recorded.declared().shown());
    recorded.catalog().forEach(seen -> seen.fields().forEach(it -> known.add(it.path())));
    String hint = known.contains(field) ? "" : Spelling.hint(field, known);
    return new BadQuery(
        "the field '%s' is not recorded%s"
            .formatted(
                field,
                hint.isEmpty()
                    ? ". Install a file with `show " + field + "`, and let some traffic pass"
                    : hint));
  }

  private static boolean isPath(String field, Recorded recorded) {
    try {
      return recorded.compile("key", "show " + field).shown().equals(List.of(field));
    } catch (RuleException malformed) {
      return false;
    }
  }

  /** The answer where no key is given. */
  public static Suggested keys(Recorded recorded) {
    return new Suggested(
        0,
        "",
        List.of(),
        LikelyKeys.in(recorded.catalog(), recorded.declared().shown()),
        List.of());
  }

  public Suggested run(Window asked) {
    var source = new PastRecords(keepers, room.heapBytes());
    Window window = asked.notBefore(Math.max(shownSince, source.earliest(source.keptFrom())));
    Reading reading = read(source, window);
    boolean isBusy = reading.through < window.to() - (reading.through - window.from()) / 3;
    long split = isBusy ? reading.through : split(reading);
    var mined = new Window(window.from(), split);
    var later = new Window(split + 1, isBusy ? split + mined.micros() / 3 : window.to());
    var table = new FlowTable(reading.flows, split);
    long flows = table.flows.size();
    List<Drafts.Draft> drafts = drafts(table, reading.flows);
    reading.flows.forEach(flow -> flow.events.clear());

    notes.add(
        "Mined from %d flows of %s, from %s to %s."
            .formatted(flows, field, Times.instant(mined.from()), Times.instant(mined.to())));
    if (flows < Candidates.TRIGGERS_LEAST) {
      mayLackRace = true;
      notes.add("That is too few. Let more traffic pass, or read further back.");
    } else if (later.micros() <= 0) {
      notes.add("There was too little traffic to keep some of it back for scoring.");
    }
    Map<String, Tried.OfRule> onMined = isBusy ? Map.of() : judge(drafts, mined, 0);
    Map<String, Tried.OfRule> onLater = judge(drafts, later, mined.micros());
    List<Proposal> proposals = new ArrayList<>();
    for (Drafts.Draft draft : drafts) {
      var grounds = new Grounds(draft, onMined.get(draft.name()), onLater.get(draft.name()));
      Optional<Proposal> proposal = grounds.proposal();
      proposal.ifPresentOrElse(
          proposals::add, () -> grounds.whyUnjudged().ifPresent(why -> leaveOut(draft, why)));
    }
    if (!mayLackRace && proposals.stream().noneMatch(it -> it.kind() == Kind.RACE)) {
      notes.add("No race was found.");
    }
    return new Suggested(
        flows, declarations, best(proposals, Proposal::kind, limit), List.of(), notes);
  }

  private void leaveOut(Drafts.Draft draft, String why) {
    mayLackRace |= draft.candidate().kind() == Kind.RACE;
    notes.add("The proposal %s is left out: %s.".formatted(draft.name(), why));
  }

  private Reading read(PastRecords source, Window window) {
    var recent = new RecentRecords(source, keepers, room.executor(), room.heapBytes() / 2);
    var reader = new FlowReader(field, recent, room.heapBytes() / 4);
    long through = recent.read(window, RECORDS_MINED_MOST, reader::read);
    if (recent.lacksSome()) {
      notes.add("Some records of this time are missing.");
    }
    if (reader.unreadable > 0) {
      notes.add(
          "In %d events %s is unreadable, so they are left out.%s"
              .formatted(
                  reader.unreadable,
                  field,
                  field.contains("()")
                      ? " A method that is no plain getter needs the agent's option `methods`."
                      : ""));
    }
    return new Reading(reader.flows(), through);
  }

  /** The start of the last third of the flows, if enough have ended by then. */
  private static long split(Reading reading) {
    List<Flow> flows = reading.flows;
    long split =
        flows.size() < 3 * FLOWS_OF_A_PART_LEAST
            ? 0
            : flows.get(flows.size() * 2 / 3).get(0).clock();
    long end = Slices.firstMicro(Slices.of(split)) - 1;
    long ended = flows.stream().filter(it -> it.get(it.events.size() - 1).clock() <= end).count();
    return ended < FLOWS_OF_A_PART_LEAST ? reading.through : end;
  }

  /** More are tried than are wanted, since the engine refutes some. */
  private List<Drafts.Draft> drafts(FlowTable table, List<Flow> allFlows) {
    List<Candidates.Candidate> all =
        new Candidates(table, keepers::awaitTurn)
            .byKind().values().stream().flatMap(List::stream).toList();
    var drafts = new Drafts(field, table);
    List<Drafts.Draft> written = new ArrayList<>();
    for (var candidate : best(all, Candidates.Candidate::kind, limit + limit / 2 + 2)) {
      candidate.pair().measure(allFlows);
      Drafts.Draft draft = drafts.of(candidate);
      if (compile(List.of(draft)).isPresent()) {
        written.add(draft);
      } else {
        leaveOut(draft, "no rule can write one of its names");
      }
    }
    return written;
  }

  /** Each kind is sure of a third of the places, and those that are left go by rank. */
  private static <T> List<T> best(List<T> all, Function<T, Kind> kindOf, int places) {
    List<T> ranked = all.stream().sorted(Comparator.comparing(kindOf)).toList();
    Set<T> chosen = new HashSet<>();
    for (Kind kind : Kind.values()) {
      ranked.stream().filter(it -> kindOf.apply(it) == kind).limit(places / 3).forEach(chosen::add);
    }
    ranked.stream().takeWhile(it -> chosen.size() < places).forEach(chosen::add);
    return ranked.stream().filter(chosen::contains).toList();
  }

  /** Empty if a class or a kind has a name that no rule can write. */
  private Optional<RuleSet> compile(List<Drafts.Draft> drafts) {
    try {
      String rules = drafts.stream().map(Drafts.Draft::text).collect(Collectors.joining());
      return Optional.of(recorded.compile("suggested.rules", declarations + rules));
    } catch (RuleException unwritable) {
      return Optional.empty();
    }
  }

  private Map<String, Tried.OfRule> judge(
      List<Drafts.Draft> drafts, Window window, long marginMost) {
    if (drafts.isEmpty() || window.micros() <= 0) {
      return Map.of();
    }
    var trial =
        new RuleTrial(compile(drafts).orElseThrow(), recorded, keepers, room).withFewChains();
    return (marginMost == 0 ? trial.run(window) : trial.run(window, marginMost))
        .rules().stream().collect(Collectors.toMap(Tried.OfRule::rule, it -> it));
  }
}
