package io.causeline.engine.chain;

import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Through;
import io.causeline.report.Event;
import io.causeline.report.Standing;
import io.causeline.report.Times;
import io.causeline.rules.Relation;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Marks how each match of a chain stands to its trigger, and whether its causes are cut short. */
public final class Matches {
  private final Graph graph;
  private final ChainBuilder chain;
  private final Placed trigger;
  private final ChainBuilder triggersCauses;
  private final Standings standings;

  /** Make it when the causes of the trigger and of all matches have been added. */
  public Matches(
      Graph graph,
      ChainBuilder chain,
      Event trigger,
      ChainBuilder triggersCauses,
      Standings standings) {
    this.graph = graph;
    this.chain = chain;
    this.trigger = chain.placed(trigger.id());
    this.triggersCauses = triggersCauses;
    this.standings = standings;
  }

  /** {@code refusing} is given if a path joins the two events, but none that it allows. */
  public void relate(Event shown, Relation relation, @Nullable Through refusing) {
    Placed match = chain.placed(shown.id());
    ChainBuilder own = chain.another();
    own.addCauses(match.record().id);
    Forks forks = new Forks(graph, chain, match, own);
    Placed parting = forks.link(causesOfTrigger(), true);
    forks.linkIfAfter(trigger);
    List<Event> refused = List.of();
    if (refusing != null) {
      boolean backward = relation.backward();
      var detour =
          new Detour(
              chain,
              refusing,
              backward ? match : trigger,
              backward ? trigger : match,
              relation.causal());
      refused = detour.refused();
      if (backward && parting != null && parting.id().equals(match.id())) {
        parting = partingBeside(detour, match, forks);
      }
    }
    Standing standing =
        standings.of(
            shown,
            parting == null ? null : parting.event(),
            parting == null ? null : forks.ownSendFrom(parting),
            refusing == null ? null : refused,
            chain.links());
    chain.require(!forks.mayLackLink, shown, Cuts.FORK);
    // A later match may be added to a report that was stored with all of the trigger's causes.
    boolean mayLackFork =
        forks.mayLackLink
            || (triggersCauses.lacksEvents()
                && standing.order() != Standing.Order.AFTER
                && Times.micros(shown.time()) > chain.clock);
    Event marked = shown.asMatch(standing);
    chain.replace(own.isComplete() && !mayLackFork ? marked : marked.cutShort());
  }

  /** The report may show a wait that the trigger's causes, taken alone, leave out. */
  private List<Placed> causesOfTrigger() {
    if (!triggersCauses.leavesWaitsOut()) {
      return triggersCauses.inOrder();
    }
    return Stream.concat(triggersCauses.inOrder().stream(), causesBy(any -> true).stream())
        .map(Placed::id)
        .distinct()
        .filter(chain::holds)
        .map(chain::placed)
        .sorted(Placed.BY_TIME)
        .toList();
  }

  /**
   * Where the match itself comes before the trigger. Its causes then part from those that reach the
   * trigger by allowed actors, or else from those that do not pass the match.
   */
  private @Nullable Placed partingBeside(Detour detour, Placed match, Forks forks) {
    Predicate<Placed> isOther = cause -> !cause.id().equals(match.id());
    Placed byAllowed = forks.link(causesBy(isOther.and(it -> !detour.isRefused(it))), false);
    return byAllowed != null ? byAllowed : forks.latestOf(causesBy(isOther));
  }

  private List<Placed> causesBy(Predicate<Placed> passable) {
    Set<String> ids =
        Forks.leadingTo(
            trigger.id(),
            chain.causeLinks().stream()
                .filter(link -> passable.test(chain.placed(link.from())))
                .toList());
    return ids.stream().map(chain::placed).sorted(Placed.BY_TIME).toList();
  }
}
