package io.causeline.ledger;

import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.report.coverage.Reviews;
import io.causeline.wire.Keys;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins the store's state with the monitor's health, and tells listeners. One thread updates. */
public final class Views {
  private static final Logger LOG = LoggerFactory.getLogger(Views.class);

  public static final String CATCHING_UP = "this monitor is catching up";
  public static final String STARTING_FROM = "the monitors are starting from the data of ";

  public static final View.Health STARTING =
      new View.Health(null, List.of(), "this monitor is starting", null);

  /** A recovery can set the ledger's time back. The feed can grow while that stands still. */
  private static final Comparator<View> ORDER =
      Comparator.<View>comparingLong(view -> view.lineage().generation())
          .thenComparingLong(View::rosterTime)
          .thenComparingLong(View::sequence);

  private final List<Consumer<View>> listeners = new CopyOnWriteArrayList<>();
  private volatile View shown;

  public Views(List<Member> founders) {
    shown =
        new View(
            0,
            0,
            StoredRules.NONE,
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            Collections.nCopies(Keys.PARTITIONS, 0L),
            OpenSince.UNKNOWN,
            Reviews.NONE,
            Overdue.NONE,
            Map.of(),
            Map.of(),
            false,
            Set.of(),
            0,
            0,
            0,
            0,
            Set.of(),
            Map.of(),
            founders,
            List.of(),
            View.Storage.ROOMY,
            STARTING);
  }

  public View current() {
    return shown;
  }

  public Runnable listen(Consumer<View> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** What an old disk holds stays hidden until the monitor has caught up once. */
  public void onStored(View state, boolean caughtUp) {
    if (caughtUp || shown.clusterId() != 0) {
      show(ORDER.compare(state, shown) >= 0 ? state : shown, shown.health());
    }
  }

  public void onHealth(View.Health health) {
    show(shown, health);
  }

  private void show(View state, View.Health health) {
    View old = shown;

    if (ORDER.compare(state, old) == 0
        && state.members().equals(old.members())
        && health.equals(old.health())) {
      return;
    }
    boolean sameMonitors =
        state.members().equals(old.members()) && state.workers().equals(old.workers());
    shown = join(state, state, state, sameMonitors ? old : state, health);
    for (Consumer<View> listener : listeners) {
      try {
        listener.accept(shown);
      } catch (RuntimeException e) {
        LOG.error("a listener to the ledger failed", e);
      }
    }
  }

  /**
   * A view with its rules and webhooks, its roster, and its members and workers each from another.
   */
  public static View join(View state, View rules, View roster, View monitors, View.Health health) {
    return join(state, rules, roster.roster(), roster.nodeByRun(), monitors, health);
  }

  public static View join(
      View state,
      View rules,
      List<NodeState> roster,
      Map<String, Integer> nodeByRun,
      View monitors,
      View.Health health) {
    return new View(
        state.clusterId(),
        state.rosterTime(),
        rules.rules(),
        rules.earlierRules(),
        rules.webhooks(),
        roster,
        nodeByRun,
        state.checkedThrough(),
        state.openSince(),
        state.reviews(),
        state.overdue(),
        state.counts(),
        state.meters(),
        state.fleetOff(),
        state.nodesOff(),
        state.sequence(),
        state.reports(),
        state.gaps(),
        state.openGaps(),
        state.openLosses(),
        state.cursors(),
        monitors.members(),
        monitors.workers(),
        state.storage(),
        health);
  }
}
