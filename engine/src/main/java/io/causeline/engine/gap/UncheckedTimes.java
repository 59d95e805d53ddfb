package io.causeline.engine.gap;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Outline;
import io.causeline.report.JudgedRule;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Counts the triggers that one pass has left unchecked, by rule and second, so that each gap can
 * say how many it has. It goes wherever the pass's rows go: into checkpoints and late passes.
 */
public final class UncheckedTimes {
  private static final long SECOND = 1_000_000;
  private static final int SECONDS_MAX = 256;

  /** Of all rules together, which bounds the size of a partition's coverage. */
  private static final int SECONDS_STATED_MAX = 4_096;

  private static final class OfRule {
    final NavigableMap<Long, Long> bySecond = new TreeMap<>();

    /** Those that are no longer told apart, and the last second that they may lie in. */
    long earlier;

    long earlierThrough;

    /** Up to this time, some were counted in each second and partition that they may lie in. */
    long roughThrough;
  }

  private final Map<String, OfRule> byRule = new HashMap<>();
  private long uncountedThrough;

  /** Whether it has fewer than it last gave. No new gap tells of that. */
  private boolean hasShrunk;

  public boolean hasShrunk() {
    return hasShrunk;
  }

  /** Each of these triggers may lie anywhere between the two times, or be another partition's. */
  public void addRoughly(String rule, long from, long to, long triggers) {
    for (long second = from / SECOND; second <= to / SECOND; second++) {
      add(rule, second * SECOND, triggers);
    }
    OfRule own = byRule.computeIfAbsent(rule, unused -> new OfRule());
    own.roughThrough = Math.max(own.roughThrough, to);
  }

  public void add(String rule, long time, long triggers) {
    OfRule own = byRule.computeIfAbsent(rule, unused -> new OfRule());
    own.bySecond.merge(time / SECOND, triggers, Long::sum);
    if (own.bySecond.size() > SECONDS_MAX) {
      Map.Entry<Long, Long> first = own.bySecond.pollFirstEntry();
      own.earlier += first.getValue();
      own.earlierThrough = Math.max(own.earlierThrough, first.getKey());
    }
  }

  /** Takes back a trigger that was added, and has since got its verdict. */
  public void remove(String rule, long time) {
    hasShrunk = true;
    OfRule own = byRule.get(rule);
    long second = time / SECOND;
    if (own != null && own.bySecond.containsKey(second)) {
      own.bySecond.computeIfPresent(second, (unused, left) -> left > 1 ? left - 1 : null);
    } else if (own != null && second <= own.earlierThrough && own.earlier > 0) {
      own.earlier--;
    }
  }

  /** Adds a slice's triggers whose keys are unreadable. They could belong to any partition. */
  public void addKeyless(Outline outline, Plan plan) {
    for (Announcement word : outline.announcements()) {
      Slot slot =
          word.kind() == Announcement.Kind.UNREADABLE_KEY ? plan.named(word.subject()) : null;
      if (slot != null && slot.part == Slot.Part.TRIGGER && slot.check != null) {
        addRoughly(slot.check.rule.name(), word.from(), word.to(), word.number());
      }
    }
  }

  /** Says that nobody counted the triggers up to this time. */
  public void beginAfter(long time) {
    uncountedThrough = Math.max(uncountedThrough, time);
  }

  private boolean hasCountedSince(long time) {
    return time > uncountedThrough;
  }

  /**
   * Its counts for some rules, given the time after which each was judged in its present form.
   *
   * @param unreadThrough up to this time, the pass has left triggers that it never saw
   */
  public Map<String, JudgedRule> of(Map<String, Long> judgedAfter, long unreadThrough) {
    hasShrunk = false;
    int secondsMax = Math.max(1, SECONDS_STATED_MAX / Math.max(1, byRule.size()));
    Map<String, JudgedRule> rules = new HashMap<>();
    judgedAfter.forEach(
        (rule, time) -> {
          OfRule own = byRule.getOrDefault(rule, new OfRule());
          long after = Math.max(time, uncountedThrough);
          rules.put(
              rule,
              JudgedRule.of(
                  after,
                  Math.max(own.roughThrough, unreadThrough),
                  own.earlier,
                  own.earlierThrough,
                  own.bySecond,
                  secondsMax));
        });
    return rules;
  }

  /** Whether it is sure that no trigger of a rule at this time was left. */
  public boolean hasNone(String rule, long time) {
    return hasCountedSince(time) && inSeconds(rule, time / SECOND, time / SECOND) == 0;
  }

  private long inSeconds(String rule, long from, long to) {
    OfRule own = byRule.get(rule);
    if (own == null) {
      return 0;
    }
    return own.bySecond.subMap(from, true, to, true).values().stream()
        .reduce(from <= own.earlierThrough ? own.earlier : 0, Long::sum);
  }

  /** Forgets the rules that have ended, whose gaps are never called checked. */
  public void forgetEndedRules(Plan plan) {
    if (!byRule.isEmpty()) {
      byRule
          .keySet()
          .retainAll(
              plan.edition().rules().stream()
                  .map(it -> it.rule().name())
                  .collect(Collectors.toSet()));
    }
  }

  public void write(ByteWriter out) {
    out.varint(uncountedThrough).varint(byRule.size());
    byRule.forEach(
        (rule, own) -> {
          out.text(rule).varint(own.earlier).varint(own.earlierThrough).varint(own.bySecond.size());
          own.bySecond.forEach((second, triggers) -> out.varint(second).varint(triggers));
          out.varint(own.roughThrough);
        });
  }

  /** Replaces all that it holds. Release 0.7.0 did not say which counts are rough. */
  public void read(ByteReader in, boolean tellsRough) {
    byRule.clear();
    uncountedThrough = in.varint();
    for (int rules = in.count(); rules > 0; rules--) {
      var own = new OfRule();
      byRule.put(in.text(), own);
      own.earlier = in.varint();
      own.earlierThrough = in.varint();
      for (int seconds = in.count(); seconds > 0; seconds--) {
        own.bySecond.put(in.varint(), in.varint());
      }
      own.roughThrough =
          tellsRough ? in.varint() : (own.bySecond.isEmpty() ? 0 : own.bySecond.lastKey() * SECOND);
    }
  }
}
