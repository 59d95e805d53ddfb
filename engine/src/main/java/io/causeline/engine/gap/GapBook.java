package io.causeline.engine.gap;

import io.causeline.engine.host.EndedRule;
import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.loss.Loss;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Silences;
import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.report.NodeState;
import io.causeline.report.OpenSince;
import io.causeline.wire.LossCause;
import io.causeline.wire.Slices;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Takes everything that a monitor's partitions leave unchecked, and gives the gaps for it. */
public final class GapBook {
  private static final long SECOND = 1_000_000;

  private final Plan plan;
  private final NodesById roster;
  private final Progress progress = new Progress();
  private final Gaps gaps = new Gaps(progress);
  private final NodeGaps nodeGaps;
  private final Map<TriggerGaps.Subject, TriggerGaps> triggers = new LinkedHashMap<>();
  private final Incidents incidents = new Incidents();
  private final PassedTime passed = new PassedTime();
  private final Set<Gap> joins = new LinkedHashSet<>();

  /** These are filed once the turn's losses have their gaps. */
  private final List<Flagged> unchecked = new ArrayList<>();

  private record Flagged(Unchecked trigger, long lateCheck) {}

  public GapBook(Plan plan, NodesById roster) {
    this.plan = plan;
    this.roster = roster;
    nodeGaps = new NodeGaps(gaps, progress, roster, incidents);
  }

  public void rulesChanged() {
    nodeGaps.rules(plan.edition());
  }

  /** Call it before the outlines of a turn. */
  public void followRoster(long rosterTime) {
    nodeGaps.followRoster(rosterTime);
  }

  /** Takes an outline that a partition has taken. Taking one twice does no harm. */
  public void add(Outline outline) {
    long end = Slices.lastMicro(outline.extent().lastSlice());
    progress.clocks.add(Math.max(end, outline.extent().latest()), outline.clockErrors().worst());
    addSilences(outline);
    for (Announcement announcement : outline.announcements()) {
      addOfNode(announcement, outline);
      Slot slot =
          announcement.kind() == Announcement.Kind.UNREADABLE_KEY
              ? plan.named(announcement.subject())
              : null;
      if (slot != null && slot.part == Slot.Part.TRIGGER && slot.check != null && !slot.retired) {
        addUnreadableTriggers(slot.check, announcement);
      }
    }
    progress.reach(end);
  }

  /**
   * Takes an outline that a late pass has taken. That pass takes the first one's place, so what it
   * cannot read needs a gap. So does a loss that reaches back from a slice that the first lacked,
   * and a peer with no agent, whose triggers no other node's gap stands for.
   */
  public void addLate(Outline outline) {
    boolean whole = outline.extent().whole();
    addSilences(outline);
    for (Announcement announcement : outline.announcements()) {
      boolean isLoss =
          switch (announcement.kind()) {
            case MISSING_PIECES, LOST_EVENTS, LOST_OWED, UNMONITORED_PEER -> true;
            default -> false;
          };
      if (isLoss
          && (!whole || reachesBack(announcement, outline) || isOfKilledNode(announcement))) {
        addOfNode(announcement, outline);
      } else if (announcement.kind() == Announcement.Kind.UNMONITORED_PEER) {
        nodeGaps.addLateWordOfPeer(announcement);
      }
    }
  }

  /** Takes a time that is skipped, in which nodes may have joined. */
  public void addUnreadJoins(long from, long to) {
    for (NodeState node : roster.all()) {
      if (Joins.mayBeUnread(node, from) && node.joinedAt() <= to) {
        Map<String, Long> installedAt = plan.edition().concernedBy(node.begunAt(), node.joinedAt());
        plan.edition().sparedByJoinOf(node).forEach(installedAt::remove);
        Joins.gap(node, installedAt, progress.skewSince(node.begunAt())).ifPresent(joins::add);
      }
    }
  }

  private void addSilences(Outline outline) {
    Extent slice = outline.extent();
    outline
        .silences()
        .nodes()
        .ids()
        .filter(node -> !nodeGaps.knowsAllOfSilence(node, Slices.firstMicro(slice.slice())))
        .forEach(node -> addOfNode(Silences.holeOf(node, slice), outline));
  }

  private void addOfNode(Announcement announcement, Outline outline) {
    boolean mayBeNews =
        switch (announcement.kind()) {
          case LOST_EVENTS -> reachesBack(announcement, outline) || isOfKilledNode(announcement);
          case LOST_OWED, MISSING_PIECES -> isOfKilledNode(announcement);
          default -> false;
        };
    if (mayBeNews) {
      passed.hasNewsOf(roster.nameOf(announcement.node()));
    }
    nodeGaps.add(announcement);
  }

  /**
   * Its last moment always gets a gap of its own, so that others can say they were checked late.
   */
  private boolean isOfKilledNode(Announcement loss) {
    NodeState node = roster.get(loss.node());
    return loss.lossCause().equals(LossCause.KILLED)
        || (node != null && loss.to() >= LastMoment.from(node));
  }

  private static boolean reachesBack(Announcement announcement, Outline outline) {
    return announcement.from() < Slices.firstMicro(outline.extent().slice());
  }

  private void addUnreadableTriggers(Check check, Announcement announcement) {
    Map<String, Object> key = new LinkedHashMap<>();
    for (int place = 0; place < announcement.key().size(); place++) {
      Object value = announcement.key().get(place);
      if (value != null && value != Values.UNREADABLE) {
        key.put(check.rule.variables().get(check.trigger.key.get(place)), value);
      }
    }
    String id =
        Ids.of(
            announcement.reason(),
            check.rule.name(),
            key.isEmpty(),
            announcement.to() / (2 * SECOND));
    var extent = new Gaps.Extent(null, key.isEmpty() ? null : List.of(key), null);
    gaps.state(
        id,
        List.of(check.rule.name()),
        announcement.from(),
        announcement.to(),
        new Reason(Cause.UNREADABLE, announcement.reason()),
        extent,
        List.of());
  }

  /** {@code checkedAgainFrom} is a slice that names the late pass to follow, or else 0. */
  public void add(Unchecked trigger, long checkedAgainFrom) {
    // Partitions that began to lack something at about the same time share their gaps.
    unchecked.add(
        new Flagged(
            trigger,
            checkedAgainFrom == 0 ? 0 : 1 + Slices.firstMicro(checkedAgainFrom) / (2 * SECOND)));
  }

  private void file(Flagged flagged) {
    Unchecked trigger = flagged.trigger;
    Loss culprit = trigger.culprit();
    var subject =
        new TriggerGaps.Subject(
            trigger.rule(),
            trigger.doubt(),
            culprit == null ? null : incidents.of(culprit),
            culprit != null && culprit.node() == trigger.node()
                ? roster.nameOf(trigger.node())
                : null,
            flagged.lateCheck,
            trigger.doubt() == Doubt.UNKNOWN_CLASS ? plan.unknownNames(trigger.rule()) : List.of());
    triggers
        .computeIfAbsent(subject, it -> new TriggerGaps(it, progress, gaps, roster))
        .add(trigger);
  }

  /**
   * Flags a stretch's triggers, but for each rule only as far back as a violation that is not yet
   * covered can have its trigger.
   *
   * @param covered violations of the partition that were settled by then have a report or a gap
   */
  public void add(Unjudged stretch, int partition, long covered, OpenSince openSince) {
    Map<Long, List<String>> rulesByStart =
        uncovered(stretch.rules(), stretch.from(), stretch.to(), partition, covered, openSince);
    rulesByStart.forEach(
        (from, rules) -> {
          if (roster.anyRanBetween(from, stretch.to())) {
            String id = Ids.of(stretch.cause().text(), rules, stretch.to() / (2 * SECOND));
            Loss culprit = stretch.culprit();
            Incidents.Head incident = culprit == null ? null : incidents.of(culprit);
            gaps.state(
                id,
                incident == null ? null : incident.id(),
                rules,
                from,
                stretch.to(),
                Reason.of(stretch.cause()),
                Gaps.Extent.ofPartition(partition),
                List.of());
          }
        });
  }

  /** These rules, or all if there are none, by their first trigger that may be uncovered. */
  private Map<Long, List<String>> uncovered(
      List<String> rules, long start, long to, int partition, long covered, OpenSince openSince) {
    Map<Long, List<String>> rulesByStart = new TreeMap<>();
    for (InstalledRule rule : plan.edition().rules()) {
      String name = rule.rule().name();
      long from =
          Math.max(
              start,
              Math.max(rule.installedAt(), uncoveredFrom(rule, partition, covered, openSince)));
      if (from <= to && (rules.isEmpty() || rules.contains(name))) {
        rulesByStart.computeIfAbsent(from, unused -> new ArrayList<>()).add(name);
      }
    }
    return rulesByStart;
  }

  /** Whether any violation of a trigger was settled by {@code covered}, and so has been told. */
  public boolean isCovered(Unchecked trigger, long covered, OpenSince openSince) {
    // A match that has long been under a gap is still to be shown when it closes as a suspect.
    if (trigger.suspect() != null) {
      return trigger.judgedThrough() < covered - SECOND
          || (trigger.judgedThrough() <= covered
              && isSettled(trigger, covered - SECOND, openSince));
    }
    return isSettled(trigger, covered, openSince);
  }

  public boolean isSettled(Unchecked trigger, long covered, OpenSince openSince) {
    if (trigger.clock() > covered) {
      return false;
    } else if (trigger.doubt() == Doubt.REMOVED) {
      return reachOfEnded(trigger.rule(), Long.MAX_VALUE) < covered - trigger.clock();
    }
    for (InstalledRule rule : plan.edition().rules()) {
      if (rule.rule().name().equals(trigger.rule())) {
        long settledBy = trigger.clock() + Math.min(covered, rule.rule().reachMicros());
        return settledBy < covered
            || (!isOfThePresent(trigger, covered)
                && trigger.clock() + SECOND / 4
                    < openSince.get(trigger.rule(), trigger.partition()));
      }
    }
    return false;
  }

  /** A clause that has been removed may have reached further than its rule now does. */
  private long reachOfEnded(String rule, long ifNone) {
    return plan.edition().ended().stream()
        .filter(it -> it.name().equals(rule))
        .mapToLong(EndedRule::reachMicros)
        .max()
        .orElse(ifNone);
  }

  /** Late checking opens old matches again, and their old gap cannot stand for a new doubt. */
  private static boolean isOfThePresent(Unchecked trigger, long covered) {
    return trigger.judgedThrough() > covered && trigger.judgedThrough() != Long.MAX_VALUE;
  }

  private long uncoveredFrom(InstalledRule rule, int partition, long covered, OpenSince openSince) {
    long reach = rule.rule().reachMicros() + progress.skewSince(0);
    return Math.max(covered - reach, openSince.get(rule.rule().name(), partition));
  }

  /** Flags what a partition had not yet judged when a rule ended, since checking trails the run. */
  public void addEnded(EndedRule rule, long from, int partition, boolean reachesBack) {
    if (from <= rule.endedAt() && roster.anyRanBetween(from, rule.endedAt())) {
      String reason =
          "the rule was changed, removed or switched off before these triggers were checked";
      gaps.state(
          Ids.of("ended", rule.serial(), reachesBack),
          List.of(rule.name()),
          from,
          rule.endedAt(),
          new Reason(Cause.RULE_CHANGED, reason),
          Gaps.Extent.ofPartition(partition),
          List.of());
    }
  }

  /** Flags triggers of a rule that has gone, which a checkpoint still had open. */
  public void addRemoved(String rule, long from, long to, int partition) {
    gaps.state(
        Ids.of("removed", rule, to / SECOND),
        List.of(rule),
        from,
        to,
        new Reason(Cause.RULE_CHANGED, Doubt.REMOVED.text),
        Gaps.Extent.ofPartition(partition),
        List.of());
  }

  /**
   * The gaps that are new or have grown.
   *
   * @param checkedThrough as readers have been told it
   */
  public List<Gap> take(Set<String> openLosses, long checkedThrough) {
    nodeGaps.stateDeclared(openLosses);
    unchecked.forEach(this::file);
    unchecked.clear();
    triggers.values().removeIf(subject -> !subject.state());
    List<Gap> taken = new ArrayList<>(joins);
    joins.clear();
    var changed = gaps.take();
    Map<String, Long> byRule = changed.isEmpty() ? Map.of() : earliestUnsettled(checkedThrough);
    long earliest =
        byRule.isEmpty() ? unsettledFrom(checkedThrough, 0) : Collections.min(byRule.values());
    changed.stream()
        .map(gap -> passed.cut(gap, earliest, byRule, openLosses))
        .filter(Objects::nonNull)
        .forEach(taken::add);
    passed.endTurn();
    return taken;
  }

  /** By rule, its earliest trigger whose violation may not have been settled by this time. */
  private Map<String, Long> earliestUnsettled(long time) {
    Map<String, Long> earliest = new HashMap<>();
    for (InstalledRule rule : plan.edition().rules()) {
      long reach = Math.max(rule.rule().reachMicros(), reachOfEnded(rule.rule().name(), 0));
      earliest.put(rule.rule().name(), unsettledFrom(time, reach));
    }
    return earliest;
  }

  private long unsettledFrom(long time, long reach) {
    return time - Math.min(time, reach) - 2 * progress.skewSince(0);
  }
}
