package io.causeline.engine.story;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.rules.classes.Spelling;
import io.causeline.wire.Stamp;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** One event of a story, with only its causes or only its effects. */
record Focus(String event, List<Event> events, List<Link> links, boolean complete) {

  /** {@code wanted} is an event's id, or a message's name for its latest send. */
  static Focus onCauses(String wanted, ChainBuilder story, Linking linking) {
    List<Event> named = named(wanted, story);
    String event = named.get(named.size() - 1).id();
    ChainBuilder causes = linking.causesOf(recordsOf(event, story).get(0));
    causes.explainCuts(event);
    return of(event, causes, Link::to, Link::from, causes.isComplete());
  }

  /** Here a message's name stands for its earliest send. */
  static Focus onEffects(String wanted, ChainBuilder story, Linking linking, long until) {
    String event = named(wanted, story).get(0).id();
    ChainBuilder effects = linking.effectsOf(recordsOf(event, story), until);
    return of(event, effects, Link::from, Link::to, !linking.lacksEffects());
  }

  private static List<Event> named(String wanted, ChainBuilder story) {
    List<Event> named =
        story.events().stream()
            .filter(it -> wanted.equals(it.id()) || wanted.equals(it.message()))
            .toList();
    if (named.isEmpty()) {
      Set<String> names = new TreeSet<>();
      story.events().stream().map(Event::message).filter(Objects::nonNull).forEach(names::add);
      throw new BadQuery(
          "no event of this story has the id or message '"
              + wanted
              + "'"
              + Spelling.hint(wanted, names));
    }
    List<Event> sends = named.stream().filter(it -> it.kind() == Event.Kind.SEND).toList();
    return sends.isEmpty() ? named : sends;
  }

  /** A send that no rule names has no record, so its receives stand in for it. */
  private static List<Long> recordsOf(String event, ChainBuilder story) {
    Stream<String> recorded =
        ChainBuilder.recordOf(event) != Stamp.NONE
            ? Stream.of(event)
            : story.links().stream().filter(link -> link.from().equals(event)).map(Link::to);
    return recorded.map(ChainBuilder::recordOf).toList();
  }

  private static Focus of(
      String event,
      ChainBuilder chain,
      Function<Link, String> near,
      Function<Link, String> far,
      boolean complete) {
    Set<String> kept = Link.reached(chain.links(), List.of(event), near, far);
    return new Focus(
        event,
        chain.events().stream().filter(it -> kept.contains(it.id())).toList(),
        chain.links().stream().filter(it -> kept.contains(near.apply(it))).toList(),
        complete);
  }
}
