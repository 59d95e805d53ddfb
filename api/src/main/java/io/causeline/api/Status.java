package io.causeline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.report.RuleCost;
import io.causeline.report.RuleCounts;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One monitor's view of the cluster.
 *
 * @param monitor the name of the monitor that answers
 * @param release the release that it runs
 * @param formats the versions of its "ledger", and of its protocols for "monitors" and "agents"
 * @param now cluster time
 * @param checkedThrough null until anything has been checked
 * @param problem why this monitor can have nothing acknowledged; null when it can
 * @param warning something that the operator should mend, though checking goes on
 * @param off what is switched off
 * @param neverRules the rules that say "never", which are healthy with no trigger
 * @param deletedThrough the latest time of any report or gap that has been deleted
 */
public record Status(
    String monitor,
    String release,
    Map<String, Integer> formats,
    Instant now,
    @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Instant checkedThrough,
    @Nullable String problem,
    @Nullable String warning,
    long reports,
    long gaps,
    long openGaps,
    long rulesVersion,
    List<Rule> rules,
    List<Monitor> monitors,
    List<Node> nodes,
    List<Switch> off,
    List<String> neverRules,
    @Nullable Instant deletedThrough) {

  public Status {
    neverRules = neverRules == null ? List.of() : neverRules;
  }

  /** Ends the warning that some partition has too few copies. */
  public static final String STOP_NO_MONITOR = "stop no further monitor";

  /**
   * How a rule has fared.
   *
   * @param since when its counts began. Switches do not change it, nor do edits that keep a clause
   * @param clausesSince for each clause, when it was last new or switched on
   * @param neverMatched the text of each of its patterns that no event has matched
   * @param deletedThrough the latest time of a deleted report or gap that may have been this rule's
   * @param hasTimeWindow whether each of its triggers is settled within a known time
   * @param cost the sum over the monitors that are up, each since it started
   * @param costHere the answering monitor's part of that
   */
  public record Rule(
      String name,
      Instant since,
      List<Instant> clausesSince,
      RuleCounts counts,
      List<String> neverMatched,
      @Nullable Instant deletedThrough,
      boolean hasTimeWindow,
      RuleCost cost,
      RuleCost costHere) {
    public Rule {
      cost = cost == null ? RuleCost.NONE : cost;
      costHere = costHere == null ? RuleCost.NONE : costHere;
    }
  }

  /**
   * A member of the cluster.
   *
   * @param release null if it has not connected to the answering monitor
   * @param up whether the answering monitor hears from it
   * @param state a word or two, such as "checking" or "catching up"
   * @param figures by camel-case name, such as lagMs or cpuSecondsTotal. Each is also a metric, and
   *     a name that ends in Total is a counter
   */
  public record Monitor(
      String name,
      @Nullable String release,
      boolean up,
      boolean leader,
      boolean voter,
      String state,
      Map<String, Number> figures) {
    /** The figure that is 0 while it runs and can do no work, as when it has left the ledger. */
    public static final String TAKES_PART = "takesPart";

    public boolean works() {
      return up && figures.getOrDefault(TAKES_PART, 1).intValue() != 0;
    }
  }

  /**
   * One run of an application JVM.
   *
   * @param state live, silent, exited or gone
   * @param since when it joined, if live; otherwise when it was last heard
   * @param intake the monitor that it sends to
   * @param watermark the time through which its records have come
   * @param problem what its agent cannot do, such as a hook that does not fire
   * @param origin its container, its machine's boot and a time, if its agent was told the first
   * @param service what its agent says that it is
   * @param version likewise
   */
  public record Node(
      int id,
      String name,
      String state,
      Instant since,
      @Nullable String intake,
      @Nullable Instant watermark,
      @Nullable String problem,
      @Nullable String origin,
      @Nullable String service,
      @Nullable String version) {}
}
