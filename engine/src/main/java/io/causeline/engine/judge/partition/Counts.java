package io.causeline.engine.judge.partition;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.report.Totals.Share;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one pass has counted. The totals are part of its state, so they go with it into a checkpoint
 * or a late pass. A new count waits under the time of the run at which it became true, which is the
 * same in a replay, until the partition is checked through that time.
 */
public final class Counts {
  /** What is counted for each clause, in the order of a {@link Share}'s numbers. */
  public enum Kind {
    TRIGGERS,
    HELD,
    VIOLATED,
    UNCHECKED,
    ASSUMED,
    SUSPECTED
  }

  private static final int KINDS = Kind.values().length;

  /** Until a rule has had so many triggers in a partition, readers may be following each one. */
  private static final int FEW_TRIGGERS = 100;

  /** By the end of a slice, and then by clause and {@link Kind}. */
  private final NavigableMap<Long, long[]> bySlice = new TreeMap<>();

  private final Map<String, Total> byRule = new HashMap<>();

  /** The counts of the two slices that were last added to, and their ends. */
  private long[] current = new long[0];

  private long[] previous = new long[0];
  private long currentEnd;
  private long previousEnd;

  /**
   * By check: itself, once its further triggers and held ones are no pressing news. Those are
   * gathered in {@link #routine}, and added to the totals only when these are read.
   */
  private @Nullable Check[] routineChecks = new Check[0];

  private long[] routine = new long[0];

  /** The rules that may have pressing news. */
  private final Set<String> pressing = new HashSet<>();

  private long since;
  private boolean lostMatches;

  private static final class Total {
    final long installedAt;
    final long[] byKind = new long[KINDS];

    /** Each clause's part of that, by its trigger's name. Some that have ended are left out. */
    final Map<String, long[]> byClause = new HashMap<>();

    boolean isPressing;

    Total(long installedAt) {
      this.installedAt = installedAt;
    }

    boolean hasFewTriggers() {
      return byKind[Kind.TRIGGERS.ordinal()] < FEW_TRIGGERS;
    }

    long[] of(String clause) {
      return byClause.computeIfAbsent(clause, unused -> new long[KINDS]);
    }

    void add(String clause, int kind, long amount) {
      byKind[kind] += amount;
      of(clause)[kind] += amount;
    }
  }

  /** For a pass that begins with no state: the ledger has the counts up to this time. */
  public void beginAfter(long time) {
    since = time;
  }

  public long begunAfter() {
    return since;
  }

  /** Says that the matches which were open at that time will not be made again by a replay. */
  public void loseEarlierMatches() {
    lostMatches = true;
  }

  public boolean hasLostEarlierMatches() {
    return lostMatches;
  }

  public void add(long time, Check check, Kind kind, long amount) {
    int at = check.index * KINDS + kind.ordinal();
    if (time > currentEnd || time <= currentEnd - Slices.MICROS || at >= current.length) {
      turnTo(Slices.lastMicro(Slices.of(time)), check);
    }
    current[at] += amount;
  }

  private void turnTo(long end, Check check) {
    if (end != currentEnd) {
      long[] known = end == previousEnd ? previous : bySlice.get(end);
      previous = current;
      previousEnd = currentEnd;
      current = known == null ? new long[0] : known;
      currentEnd = end;
    }
    if (check.index * KINDS >= current.length) {
      current = Arrays.copyOf(current, Math.max(routineChecks.length, check.index + 8) * KINDS);
      bySlice.put(end, current);
    }
  }

  /**
   * Moves a trigger from the unchecked to another verdict. It may have been flagged at a later time
   * than that was settled, so this goes with the latest counts.
   */
  public void decideUnchecked(long time, Check check, Kind verdict) {
    long latest = bySlice.isEmpty() ? time : Math.max(time, bySlice.lastKey());
    add(time > since ? latest : time, check, verdict, 1);
    add(latest, check, Kind.UNCHECKED, -1);
  }

  /** Counts a trigger that there is no room to keep. {@code use} is its word in its row. */
  public void addForgotten(long time, Check check, long use) {
    TriggerState state = TriggerState.of(use);
    if (state == TriggerState.NEW) {
      add(time, check, Kind.TRIGGERS, 1);
    }
    if (!state.hasVerdict()) {
      add(time, check, Kind.UNCHECKED, 1);
    }
  }

  /** Adds the counts up to a time to the totals. Returns whether there were any. */
  public boolean settle(long through, Plan plan) {
    boolean any = false;
    while (!bySlice.isEmpty() && bySlice.firstKey() <= through) {
      var slice = bySlice.pollFirstEntry();
      if (slice.getKey() > since) {
        settle(slice.getValue(), plan.checksEver());
      }
      currentEnd = 0;
      previousEnd = 0;
      any = true;
    }
    return any;
  }

  private void settle(long[] counts, List<Check> checks) {
    if (routineChecks.length < checks.size()) {
      routineChecks = Arrays.copyOf(routineChecks, checks.size());
      routine = Arrays.copyOf(routine, 2 * checks.size());
    }
    for (int index = 0; index < Math.min(checks.size(), counts.length / KINDS); index++) {
      int at = index * KINDS;
      long unusual = counts[at + 2] | counts[at + 3] | counts[at + 4] | counts[at + 5];
      if (unusual == 0 && routineChecks[index] == checks.get(index)) {
        routine[2 * index] += counts[at];
        routine[2 * index + 1] += counts[at + 1];
      } else if ((unusual | counts[at] | counts[at + 1]) != 0) {
        addRoutine(index);
        Check check = checks.get(index);
        Total total = total(check.rule.name(), check.countedSince);
        total.isPressing |= unusual != 0 || total.hasFewTriggers();
        if (total.isPressing) {
          pressing.add(check.rule.name());
        }
        for (int kind = 0; kind < KINDS; kind++) {
          total.add(check.trigger.name, kind, counts[at + kind]);
        }
        routineChecks[index] = total.hasFewTriggers() ? null : check;
      }
    }
  }

  private void addRoutine(int index) {
    Check check = routineChecks[index];
    if (check != null && (routine[2 * index] | routine[2 * index + 1]) != 0) {
      Total total = total(check.rule.name(), check.countedSince);
      total.add(check.trigger.name, Kind.TRIGGERS.ordinal(), routine[2 * index]);
      total.add(check.trigger.name, Kind.HELD.ordinal(), routine[2 * index + 1]);
      routine[2 * index] = 0;
      routine[2 * index + 1] = 0;
    }
  }

  /** The totals, with all that has been settled. */
  private Map<String, Total> totals() {
    for (int index = 0; index < routineChecks.length; index++) {
      addRoutine(index);
    }
    return byRule;
  }

  /** A clause's last verdicts go nowhere if its rule's counts have begun anew. */
  private Total total(String rule, long installedAt) {
    Total known = byRule.get(rule);
    if (known != null && known.installedAt == installedAt) {
      return known;
    }
    Total fresh = new Total(installedAt);
    if (known == null || known.installedAt < installedAt) {
      byRule.put(rule, fresh);
    }
    return fresh;
  }

  /** A late pass has not judged the clauses that have ended, so the first one's counts stand. */
  public void takeEndedClausesFrom(Counts first, Plan plan) {
    totals();
    Arrays.fill(routineChecks, null);
    first
        .totals()
        .forEach(
            (rule, theirs) ->
                theirs.byClause.forEach(
                    (clause, counts) -> {
                      if (hasEnded(clause, plan)) {
                        Total own = total(rule, theirs.installedAt);
                        for (int kind = 0; kind < KINDS; kind++) {
                          own.add(clause, kind, counts[kind] - own.of(clause)[kind]);
                        }
                      }
                    }));
    forUnsettledOfEnded(plan, (end, check, kind, amount) -> add(end, check, kind, -amount));
    first.forUnsettledOfEnded(plan, this::add);
  }

  private interface Unsettled {
    void accept(long end, Check check, Kind kind, long amount);
  }

  private void forUnsettledOfEnded(Plan plan, Unsettled each) {
    bySlice.forEach(
        (end, counts) -> {
          for (int at = 0; at < counts.length; at++) {
            Check check = counts[at] == 0 ? null : plan.checksEver().get(at / KINDS);
            if (check != null && check.trigger.retired) {
              each.accept(end, check, Kind.values()[at % KINDS], counts[at]);
            }
          }
        });
  }

  /** For a pass whose place no late pass will take. The rules' totals stay as they are. */
  public void forgetEndedClauses(Plan plan) {
    totals().values().forEach(total -> total.byClause.keySet().removeIf(it -> hasEnded(it, plan)));
  }

  private static boolean hasEnded(String clause, Plan plan) {
    Slot trigger = plan.named(clause);
    return trigger == null || trigger.retired;
  }

  /** Has totals, if only of 0, for the plan's rules, and drops those that nobody knows any more. */
  public void follow(Plan plan, Set<String> inLedger) {
    Set<String> known = new HashSet<>(inLedger);
    plan.checksEver().forEach(check -> known.add(check.rule.name()));
    totals().keySet().retainAll(known);
    plan.checks().forEach(check -> total(check.rule.name(), check.countedSince));
  }

  /** Whether it has counted a trigger that is later than the totals. */
  public boolean hasLaterTrigger() {
    for (long[] counts : bySlice.values()) {
      for (int at = Kind.TRIGGERS.ordinal(); at < counts.length; at += KINDS) {
        if (counts[at] != 0) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * The totals of all rules, or of those with pressing news since the last call: anything but
   * further triggers, and held ones, of a rule that has had many.
   */
  public List<Share> takeShares(boolean onlyPressing) {
    List<Share> shares = new ArrayList<>();
    if (onlyPressing && pressing.isEmpty()) {
      return shares;
    }
    for (int index = 0; index < routineChecks.length; index++) {
      Check check = routineChecks[index];
      if (check != null && (!onlyPressing || pressing.contains(check.rule.name()))) {
        addRoutine(index);
      }
    }
    pressing.clear();
    byRule.forEach(
        (rule, total) -> {
          if (total.isPressing || !onlyPressing) {
            total.isPressing = false;
            long[] n = total.byKind;
            shares.add(
                new Share(rule, total.installedAt, since, n[0], n[1], n[2], n[3], n[4], n[5]));
          }
        });
    return shares;
  }

  public long of(String rule, Kind kind) {
    Total total = totals().get(rule);
    return total == null ? 0 : total.byKind[kind.ordinal()];
  }

  /** One kind of the totals, over all rules. */
  public long sum(Kind kind) {
    return totals().values().stream().mapToLong(total -> total.byKind[kind.ordinal()]).sum();
  }

  /** The indexes of the checks that have counts which are not in the totals yet. */
  public BitSet unsettledChecks() {
    BitSet counted = new BitSet();
    for (long[] counts : bySlice.values()) {
      IntStream.range(0, counts.length)
          .filter(at -> counts[at] != 0)
          .forEach(at -> counted.set(at / KINDS));
    }
    return counted;
  }

  public void write(ByteWriter out, Plan plan) {
    out.varint(since).int8(lostMatches ? 1 : 0).varint(totals().size());
    byRule.forEach(
        (rule, total) -> {
          out.text(rule).varint(total.installedAt);
          Arrays.stream(total.byKind).forEach(out::signed);
          out.varint(total.byClause.size());
          total.byClause.forEach(
              (clause, counts) -> Arrays.stream(counts).forEach(out.text(clause)::signed));
        });
    for (Check check : unsettledChecks().stream().mapToObj(plan.checksEver()::get).toList()) {
      out.text(check.trigger.name);
      bySlice.forEach(
          (end, counts) -> {
            for (int kind = 0; kind < KINDS; kind++) {
              int at = check.index * KINDS + kind;
              if (at < counts.length && counts[at] != 0) {
                out.signed(counts[at]).int8(kind).varint(end);
              }
            }
          });
      out.signed(0);
    }
    out.text("");
  }

  /** What is read takes the place of all that was here. */
  public void read(ByteReader in, Plan plan, boolean hasClauses) {
    bySlice.clear();
    totals().clear();
    Arrays.fill(routineChecks, null);
    currentEnd = 0;
    previousEnd = 0;
    since = in.varint();
    lostMatches = in.int8() != 0;
    for (int left = in.count(); left > 0; left--) {
      Total total = total(in.text(), in.varint());
      Arrays.setAll(total.byKind, kind -> in.signed());
      for (int clauses = hasClauses ? in.count() : 0; clauses > 0; clauses--) {
        Arrays.setAll(total.of(in.text()), kind -> in.signed());
      }
    }
    for (String name = in.text(); !name.isEmpty(); name = in.text()) {
      Slot trigger = plan.named(name);
      for (long amount = in.signed(); amount != 0; amount = in.signed()) {
        Kind kind = in.oneOf(Kind.values());
        long end = in.varint();
        if (trigger != null && trigger.check != null) {
          add(end, trigger.check, kind, amount);
        }
      }
    }
  }
}
