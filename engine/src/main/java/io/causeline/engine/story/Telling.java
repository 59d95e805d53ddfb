package io.causeline.engine.story;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.engine.chain.Flow;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Scan;
import io.causeline.engine.protocol.Span;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Event;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.Times;
import io.causeline.rules.Durations;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.Slices;
import io.causeline.wire.Values;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes one {@link Story}. One thread uses it, and waits for the other monitors. */
public final class Telling {
  /** So many events lead to each match of a key, which joins the messages that do not carry it. */
  private static final int CAUSES_OF_A_KEYS_EVENT = 24;

  /** An event's effects are sought for this long after the story's end. */
  private static final long EFFECTS_PAST_THE_END = 60_000_000;

  /** The time that is searched, in microseconds of cluster time. */
  public final long from;

  public final long to;

  private final StoryQuery query;
  private final Scan.Place before;
  private final Plan plan = new Plan();
  private final NodesById roster = new NodesById();
  private final StoryCaveats caveats;
  private final RuleEdition rules;
  private final long lastSlice;

  /**
   * {@code reported} is when the latest report was settled, which {@code checkedThrough} can trail.
   */
  public Telling(StoryQuery query, Situation situation, CapturePlan captured, long reported) {
    this.query = query;
    caveats = new StoryCaveats(query, captured);
    rules = situation.rules();
    plan.install(rules);
    roster.set(situation.roster());
    roster.setForgotten(situation.forgottenNodes());
    long sealed = Math.min(situation.rosterTime(), Slices.lastMicro(Slices.of(reported)));
    lastSlice = Math.max(situation.lastWholeSlice(), Slices.endedBy(sealed));
    long latest = Slices.lastMicro(lastSlice);
    StoryQuery.Page page = query.page();
    to = Math.min(latest, page != null ? page.to() : micros(query.to(), latest));
    long since = lengthOf(Objects.requireNonNullElse(query.since(), StoryQuery.SINCE_USUAL));
    from =
        Math.max(0, page != null ? page.from() : micros(query.from(), to - Math.max(0, since - 1)));
    if (from > to) {
      throw new BadQuery(
          "records have come only up to " + Times.instant(latest) + ", and from is later");
    }
    before =
        page == null ? Scan.Place.LAST : new Scan.Place(page.slice(), page.clock(), page.record());
  }

  private static long lengthOf(String since) {
    try {
      return Durations.micros(since);
    } catch (IllegalArgumentException e) {
      throw new BadQuery("since: " + e.getMessage());
    }
  }

  private static long micros(@Nullable Instant time, long otherwise) {
    return time == null ? otherwise : Times.micros(time);
  }

  /** {@code slash} is the place in the query's actor after which its own id or name begins. */
  private Scan scanFor(int slash) {
    String actor = query.actor();
    return new Scan(
        Objects.requireNonNull(
            Values.normalize(actor == null ? query.key() : actor.substring(slash + 1))),
        Objects.requireNonNullElse(query.field(), ""),
        actor == null ? "" : actor.substring(0, slash),
        from,
        to,
        new Span(Slices.of(from), Slices.of(to)),
        before,
        query.limit());
  }

  /** An entity's id may have slashes. Only if none has this one is it the path of a descendant. */
  public Story tell(Sources sources) {
    String actor = Objects.requireNonNullElse(query.actor(), "");
    Story story = tell(scanFor(actor.indexOf('/')), sources);
    return story.matches().isEmpty() && actor.indexOf('/') != actor.lastIndexOf('/')
        ? tell(scanFor(actor.lastIndexOf('/')), sources)
        : story;
  }

  private Story tell(Scan scan, Sources sources) {
    Asker asker = new Asker(sources);
    Missing missing = new Missing(roster);
    Matches found = new Matches(asker, scan, missing, plan);
    Verdicts verdicts = new Verdicts(plan, roster, asker, sources);
    found.find(sources::searchedBackTo, verdicts::expect);
    sources.searchedBackTo(from);

    var flow = new Flow(scan.value(), StoryCaveats.carriers(found.records(), scan));
    Linking linking = new Linking(asker, roster, lastSlice, flow);
    List<Vertex> matches = new ArrayList<>(linking.withOutcomes(found.records()));
    List<String> notes = new ArrayList<>();
    if (matches.removeIf(it -> it.type.isTentative())) {
      notes.add("A message is left out whose handler has not ended, and may yet stash it.");
    }
    var former = new FormerRules(rules, matches, sources);
    notes.addAll(
        matches.isEmpty()
            ? caveats.onNoMatch()
            : caveats.onMatches(matches, scan, plan, former.names()));
    StoryQuery.Page next = found.next();
    if (next == null && found.recordsFrom() < from) {
      notes.add("Older records were not searched.");
    }

    verdicts.expect(matches);
    ChainBuilder chain = linking.around(matches, query.key() == null ? 1 : CAUSES_OF_A_KEYS_EVENT);
    Focus focus = matches.isEmpty() ? null : focus(chain, linking, notes);
    if (found.endsEarly()) {
      notes.add("This page ends early, since its events are large.");
    }
    if (linking.isCutShort()) {
      notes.add(
          "Some causes or receives are left out, since they are too many or too large. A smaller page has more of them.");
    } else if (focus == null && chain.lacksEvents()) {
      notes.add("Some causes are lost, or no longer kept.");
    }
    List<Event> events = focus == null ? chain.events() : focus.events();
    Set<String> shown = events.stream().map(Event::id).collect(Collectors.toSet());

    long begins = next == null ? from : Math.max(from, next.clock());
    long ends = endOfPage(matches, begins);
    return new Story(
        Times.instant(begins),
        Times.instant(ends),
        found.recordsFrom() == Long.MAX_VALUE ? null : Times.instant(found.recordsFrom()),
        events,
        focus == null ? chain.links() : focus.links(),
        matches.stream().map(it -> ChainBuilder.idOf(it.id, 0)).filter(shown::contains).toList(),
        focus == null ? null : focus.event(),
        former.addTo(verdicts.of(matches)).stream()
            .filter(it -> shown.contains(it.trigger()))
            .toList(),
        missing.between(begins, ends, sources),
        notes,
        caveats.hashed(),
        matches.isEmpty() && !caveats.hashed().isEmpty(),
        next == null ? null : next.toString(),
        null);
  }

  /** Matches go by slice before clock, so one may be a little later than the newer page's first. */
  private long endOfPage(List<Vertex> matches, long begins) {
    StoryQuery.Page page = query.page();
    long latest = matches.stream().mapToLong(it -> it.clock).reduce(begins, Math::max);
    return page == null ? to : Math.min(to, Math.max(page.clock(), latest));
  }

  private @Nullable Focus focus(ChainBuilder chain, Linking linking, List<String> notes) {
    String why = query.why();
    String after = query.after();
    long latest = Slices.lastMicro(lastSlice);
    long until = Math.min(latest, to + EFFECTS_PAST_THE_END);
    Focus focus =
        why != null
            ? Focus.onCauses(why, chain, linking)
            : after != null ? Focus.onEffects(after, chain, linking, until) : null;
    if (focus != null && !focus.complete()) {
      notes.add(
          why != null
              ? "The earliest causes are not known."
              : "There may be more effects than these.");
    } else if (after != null && until < latest) {
      notes.add("Effects after " + Times.instant(until) + " were not sought.");
    }
    return focus;
  }
}
