package io.causeline.engine.judge;

import io.causeline.engine.host.Moment;
import io.causeline.engine.host.Timing;
import io.causeline.engine.judge.budget.Effort;
import io.causeline.engine.judge.budget.TriggerBudget;
import io.causeline.engine.judge.partition.JudgedPartition;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.CrossingUse;
import io.causeline.engine.loss.Doubt;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.Persisted;
import io.causeline.engine.order.RecentWrites;
import io.causeline.engine.order.Recoveries;
import io.causeline.engine.order.Search;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.plan.Way;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.state.EndedHistories;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.Rows;
import io.causeline.engine.state.ShownSuspects;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Elements;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The key that a thread is judging: its events, its history, and what may be missing from it. */
final class Key {
  private static final long END_KEPT_MIN = 600_000_000;

  /** A trigger whose flow seems to be older than its rule is open for a day with no gap. */
  private static final long OLD_FLOW_TRUSTED = 86_400_000_000L;

  /** An event that comes this soon still decides a trigger whose window has no end left. */
  private static final long EVENT_AWAITED_AFTER_END = 2_000_000;

  /** Reading an event's values, and matching them. */
  private static final int WORK_PER_READING = 3;

  /** Decoding so many words of a collection is one more. */
  private static final int WORDS_PER_WORK = 16;

  final Row row = new Row();
  final TriggerBudget budget = new TriggerBudget();
  final Plan plan;
  final WitnessMisses misses;
  JudgedPartition scope;
  Coverage coverage;
  Moment moment;

  /** The addresses of the actors that this visit has begun to watch. */
  final LongArrayList watched = new LongArrayList();

  /** The cells of the triggers that this visit has left asleep in a mailbox. */
  final IntArrayList inMailbox = new IntArrayList(0);

  final RecordTypes types;

  private final GraphMaker graphs;
  private @Nullable Graph graph;

  /** Whether this visit goes on with the answers to an earlier one's questions. */
  boolean hasWaited;

  private long bytesAtBegin;

  /** The clock of the latest undecided record that the trigger at hand has met, or 0. */
  long undecidedSince;

  /** Whether any of its cells is undecided. */
  boolean hasUndecided;

  /**
   * By the id of a history's first slot. Each is good only where {@link Lifetime#seenIn} is this
   * visit.
   */
  private Lifetime[] lifetimes = new Lifetime[0];

  private boolean viewsDiffer;
  private long visit;
  private long work;

  /** By the check's index. */
  private final Int2ObjectArrayMap<BusyKeyIndex> busyIndexes = new Int2ObjectArrayMap<>();

  /** What the row shows of one history. */
  static final class Lifetime {
    long seenIn;

    /** How often it has been seen to start, and when it first did. */
    int starts;

    long startedAt;

    /** When it first ended, or {@code Long.MAX_VALUE}. */
    long endedAt;

    /** When it last started and last ended, or 0. */
    long lastStartedAt;

    long lastEndedAt;

    /** Whether its first start here may follow an end that has freed earlier events. */
    boolean followsEnd;

    /** Whether one of its starts or ends may prove to be none. */
    boolean isUndecided;

    boolean hasNews;
    long oldestTrigger;
  }

  Key(Plan plan, RecordTypes types, GraphMaker graphs, WitnessMisses misses) {
    this.misses = misses;
    this.plan = plan;
    this.types = types;
    this.graphs = graphs;

    coverage = new Coverage();
    scope = new JudgedPartition(0, coverage, new ShownSuspects());
    moment = new Moment(0, 0, 0, 0);
  }

  /** Call it once the row has been loaded. */
  @SuppressWarnings("ReferenceEquality") // It is only a shortcut.
  void begin(JudgedPartition in, Moment at, @Nullable Graph fetched) {
    // Storing a reference costs the collector's barrier, and a slice's keys all have the same.
    if (scope != in || moment != at || coverage != in.coverage) {
      scope = in;
      moment = at;
      coverage = in.coverage;
    }
    graph = fetched;
    hasWaited = fetched != null;
    bytesAtBegin = expectedBytes();
    if (fetched != null) {
      fetched.pairBudget = budget::spendOnPairs;
    }

    watched.clear();
    inMailbox.clear();
    if (!busyIndexes.isEmpty()) {
      busyIndexes.clear();
    }
    visit++;
    row.parse();
    viewsDiffer = coverage.viewsDiffer();
  }

  /** No path to or from a trigger leaves its node's group, so losses outside that do not count. */
  void lookFrom(Check check, int trigger) {
    if (viewsDiffer) {
      coverage = scope.coverage.seenFrom(node(trigger), check.rule.services());
      if (graph != null) {
        graph.lookFrom(coverage);
      }
    }
  }

  int node(int cell) {
    return Stamp.node(row.id(cell));
  }

  void noteHeld(Check check, int use) {
    int cell = row.cellOf(use);
    scope.output.held.note(check, node(cell), row.clock(cell));
  }

  Graph graph() {
    if (graph == null) {
      graph = graphs.make(coverage, moment);
      graph.pairBudget = budget::spendOnPairs;
    }
    return graph;
  }

  /** Records that were not found may lie in a slice that is given up, and a gap must say so. */
  Doubt explain(Doubt doubt) {
    boolean lacksRecords = doubt == Doubt.ORDER || doubt == Doubt.EVIDENCE;
    return lacksRecords && graph != null && graph.metGivenUpSlice ? Doubt.GIVEN_UP : doubt;
  }

  /** To a search, an answer that was given up looks like a loss. This tells the two apart. */
  @Nullable Doubt lossOrDelay(@Nullable Doubt doubt) {
    return doubt == Doubt.LOSS
            && graph != null
            && graph.lacksAnswers()
            && !coverage.mayLackWrite(row.clock(row.cellAt(0)) - Timing.PROMISE, moment.frontier())
        ? Doubt.SLOW
        : doubt;
  }

  /** Counts work, as {@link Effort} does. */
  void spend(long amount) {
    work += amount;
  }

  /** It only grows during a visit. */
  long work() {
    return work + (graph == null ? 0 : graph.work());
  }

  /** What this visit has added to {@link #expectedBytes}. */
  long addedBytes() {
    return expectedBytes() - bytesAtBegin;
  }

  /** As {@link Graph#expectedBytes}. */
  long expectedBytes() {
    return graph == null ? 0 : graph.expectedBytes();
  }

  /** How often it has waited for answers in this visit. */
  int rounds() {
    return graph == null ? 0 : graph.rounds();
  }

  /** How many questions the key waits for. */
  int questions() {
    return graph == null ? 0 : graph.open().size();
  }

  /** Whether the slices alone show that a record, and all before it on its node, are earlier. */
  boolean allUpToAreBefore(long record, long clock) {
    return graphs.directory().latestUpTo(record) < clock;
  }

  Slot slot(int use) {
    return plan.slot(row.slot(use));
  }

  boolean isPersists(int cell) {
    return type(cell).event() == EventKind.PERSIST;
  }

  RecordType type(int cell) {
    return types.get(Cell.type(row.words[cell]));
  }

  @Nullable Object[] values(int cell) {
    spend(WORK_PER_READING);
    budget.spend(WORK_PER_READING + Cell.valueWords(row.words[cell]) / WORDS_PER_WORK);
    return row.values(cell, type(cell));
  }

  /** A cell as the first event of a search, which needs nothing that led to it. */
  Vertex vertex(int cell) {
    return new Vertex(
        row.id(cell), row.clock(cell), type(cell), row.is(cell, Cell.ON_STRAND), row.actor(cell));
  }

  /** A trigger as a chain shows it when its slice is gone. Nothing is known of what led to it. */
  Vertex recalled(int use) {
    int cell = row.cellOf(use);
    Vertex trigger = vertex(cell);
    trigger.step = Use.step(row.use(use));
    // A cell has only some of a collection's elements.
    ByteWriter plain = new ByteWriter();
    Arrays.stream(values(cell)).forEach(it -> Values.write(plain, Elements.unreadableIfAny(it)));
    trigger.setValues(plain.toArray());
    return trigger;
  }

  RecentWrites recentWrites() {
    return graphs.directory().writes;
  }

  /** As {@link Graph#fallSince}. */
  long fallSince(long clock) {
    return graph != null ? graph.fallSince(clock) : coverage.fallSince(coverage.clocks, clock);
  }

  /** How long before a time a query or a recovery may have read a named {@code persists}. */
  long readEarlyBy(Check check, long clock) {
    return check.namesPersists ? coverage.readEarlyBy(clock) : 0;
  }

  /** The lowest clock, but for its error, of anything that can follow an event. */
  long futureBegins(Check check, int cell) {
    long clock = row.clock(cell);
    if (!(check.namesPersists || check.historyBeginsWithPersists) || !isPersists(cell)) {
      return clock;
    }
    // Until its time is up, a window can only be flagged.
    boolean waits = check.hasTime && !check.hasSteps && clock <= moment.frontier();
    long judgedAt = Math.max(moment.frontier(), waits ? clock + check.clause.withinMicros() : 0);
    long longest = coverage.writtenEarlierBy(row.id(cell), clock, judgedAt);
    return clock - coverage.readEarlyBy(clock, longest);
  }

  /**
   * Why a slot's {@code persists}, though it has yet to be judged, may precede an event; or null.
   */
  @Nullable Doubt unconfirmed(Check check, Slot slot, long from, int cell) {
    if (!(check.namesPersists || check.historyBeginsWithPersists)) {
      return null;
    }
    CrossingUse use = coverage.crossings();
    long to = row.clock(cell) + skewSince(row.clock(cell));
    if (!slot.namesPersists()) {
      return null;
    }
    Doubt recovered =
        use.hasOpenWrites() ? Recoveries.recoveredBefore(graph(), row.id(cell), from, to) : null;
    boolean queried = use.wasRead(Channels.JOURNAL, from, to);
    if (recovered != null || !(queried || use.mayHaveRecovered(from))) {
      return recovered;
    } else if (hasPersistsPastFrontier(check, slot, to)) {
      return Doubt.UNDECIDED;
    }
    return queried && use.mayHaveExit(Channels.JOURNAL, from, to, moment.frontier())
        ? Persisted.unconfirmedBefore(graph(), row.id(cell), from, to)
        : null;
  }

  /** A write that is confirmed within its own slice is never listed as open. */
  private boolean hasPersistsPastFrontier(Check check, Slot slot, long readBy) {
    for (int use = 0; use < row.useCount; use++) {
      int cell = row.cellOf(use);
      if (row.slot(use) == slot.id
          && row.clock(cell) > moment.frontier()
          && isPersists(cell)
          && futureBegins(check, cell) <= readBy) {
        return true;
      }
    }
    return false;
  }

  long skewSince(long clock) {
    return graph != null ? graph.skewSince(clock) : coverage.clocks.skewSince(clock);
  }

  /** Whether the use is of this slot, and its event old enough to be judged. */
  boolean isOf(int use, Slot slot) {
    return row.slot(use) == slot.id && row.clock(row.cellOf(use)) <= moment.frontier();
  }

  /** Why a cell may prove to be no event of its slot, or null if it has no outcome to wait for. */
  @Nullable Doubt undecided(int cell, Slot slot) {
    return row.is(cell, Cell.UNDECIDED) && isUndecided(type(cell), slot)
        ? meetUndecided(row.id(cell), row.clock(cell))
        : null;
  }

  @Nullable Doubt undecided(Vertex record, Slot slot) {
    return isUndecided(record.type, slot) ? meetUndecided(record.id, record.clock) : null;
  }

  private static boolean isUndecided(RecordType type, Slot slot) {
    return type.isTentative() || (type.role.provisional() && slot.namesKind());
  }

  Doubt meetUndecided(long record, long clock) {
    undecidedSince = Math.max(undecidedSince, clock);
    return coverage.fates().doubtOf(record);
  }

  Lifetime lifetime(Slot historyFrom) {
    if (historyFrom.id >= lifetimes.length) {
      int known = lifetimes.length;
      lifetimes = Arrays.copyOf(lifetimes, historyFrom.id + 1);
      for (int at = known; at < lifetimes.length; at++) {
        lifetimes[at] = new Lifetime();
      }
    }
    Lifetime lifetime = lifetimes[historyFrom.id];
    if (lifetime.seenIn != visit) {
      lifetime.seenIn = visit;
      lifetime.starts = 0;
      lifetime.startedAt = Long.MAX_VALUE;
      lifetime.endedAt = Long.MAX_VALUE;
      lifetime.lastStartedAt = 0;
      lifetime.lastEndedAt = 0;
      lifetime.followsEnd = false;
      lifetime.isUndecided = false;
      lifetime.hasNews = false;
      lifetime.oldestTrigger = Rows.NEVER;
    }
    return lifetime;
  }

  /** It stands for this key's history among those that have ended, on every monitor. */
  long historyCode(Slot historyFrom) {
    return EndedHistories.code(row.key, historyFrom.code);
  }

  /** How long the end of a history is remembered: the longest window of its rules, if longer. */
  long endKeptFor(Slot historyFrom) {
    long longest = END_KEPT_MIN;
    for (Check check : plan.checks()) {
      if (check.hasTime && check.historyFrom == historyFrom) {
        longest = Math.max(longest, check.clause.withinMicros());
      }
    }
    return longest;
  }

  /** When to give up on a trigger that waits for its history's end, if none is left. */
  long givesUpAt(Check check, long clock) {
    Slot from = historyThatCloses(check);
    if (from == null) {
      return Rows.NEVER;
    }
    Lifetime history = lifetime(from);
    boolean hasEnded =
        (history.lastEndedAt > history.lastStartedAt && history.lastEndedAt < clock)
            || (history.starts == 0 && scope.ended.hasHad(historyCode(from)));
    return hasEnded ? clock + EVENT_AWAITED_AFTER_END : Rows.NEVER;
  }

  /**
   * When to put such a trigger under a gap, if its history has no known start and so may be past an
   * end that is forgotten, or that came before the rule. It stays open, since its flow may only be
   * older than the rule, and no violation is settled until an end is seen.
   */
  long doubtsEndAt(Check check, long clock) {
    Slot from = historyThatCloses(check);
    if (from == null || lifetime(from).starts > 0) {
      return Rows.NEVER;
    }
    boolean cameLater = coverage.wasBlind(check, 0);
    long keptFor = endKeptFor(from);
    if (scope.ended.hasForgotten()
        && !(cameLater && clock < check.installed.installedAt() + keptFor)) {
      return clock + keptFor;
    }
    return cameLater ? clock + Math.max(keptFor, OLD_FLOW_TRUSTED) : Rows.NEVER;
  }

  private static @Nullable Slot historyThatCloses(Check check) {
    return check.closesWithHistory && check.historyUntil != null ? check.historyFrom : null;
  }

  /** The end of history that closes the window of a trigger at this time. */
  int closingCell(Check check, long from) {
    int first = Row.NO_CELL;
    Slot until = check.historyUntil;
    if (until != null
        && check.closesWithHistory
        && check.historyFrom != null
        && lifetime(check.historyFrom).endedAt != Long.MAX_VALUE) {
      for (int use = 0; use < row.useCount; use++) {
        int cell = row.cellOf(use);
        if (isOf(use, until)
            && row.clock(cell) >= from
            && (first == Row.NO_CELL || row.clock(cell) < row.clock(first))) {
          first = cell;
        }
      }
    }
    return first;
  }

  /** For {@link MissingRecords} alone. It is one reason of several, so ask {@link Absence}. */
  @Nullable Doubt unseen(Check check, int trigger, Slot slot, long from, long to) {
    Doubt doubt =
        coverage.unseen(check, node(trigger), slot, from, to, () -> keyValues(check, trigger));
    return doubt == null && coverage.mayLackOldRow(row.key, from, to) ? Doubt.FORGOTTEN : doubt;
  }

  private @Nullable List<@Nullable Object> keyValues(Check check, int trigger) {
    List<@Nullable Object[]> own = bindOwn(check, trigger);
    return own.isEmpty() ? null : check.trigger.key.stream().map(at -> own.get(0)[at]).toList();
  }

  /** The values with which an event alone may be a check's trigger under this key. */
  List<@Nullable Object[]> bindOwn(Check check, int cell) {
    List<@Nullable Object[]> own = new ArrayList<>(1);
    forEachOwn(check, cell, (way, bindings) -> own.add(bindings));
    return own;
  }

  /** The trial with its values read, for a clause that could be judged without them. */
  Trial withValues(Trial trial) {
    List<@Nullable Object[]> own =
        trial.bindings == Trial.NO_VALUES ? bindOwn(trial.check, trial.cell) : List.of();
    return own.isEmpty() ? trial : trial.with(row, own.get(0));
  }

  /** Gives each of an event's {@link #bindOwn own values}, with the way that has them. */
  void forEachOwn(Check check, int cell, BiConsumer<Way, @Nullable Object[]> action) {
    for (Way way : ways(cell, check.trigger)) {
      Route route = way.route();
      @Nullable Object[] bindings = Route.unbound(route.slot.variables);
      if (way.bind(bindings) != Answer.NO
          && route.hasKey(bindings)
          && (!check.hasSeveralWays || route.keyHash(bindings) == row.key)) {
        action.accept(way, bindings);
      }
    }
  }

  List<Way> ways(int cell, Slot slot) {
    return charged(plan.ways(type(cell), () -> values(cell), slot));
  }

  private List<Way> charged(List<Way> ways) {
    for (int at = 0; at < ways.size(); at++) {
      charge(ways.get(at));
    }
    return ways;
  }

  /** Counts one try of a way. */
  void charge(Way way) {
    Route route = way.route();
    if (route.readsElements()) {
      spend(route.work);
      budget.spendOnElements(route.work);
    } else {
      budget.spend(route.work);
    }
  }

  /** Gives each way in which an event may match a slot, as bindings that extend the given ones. */
  void forEachMatch(
      int cell,
      Slot slot,
      @Nullable Object[] bindings,
      BiConsumer<Answer, @Nullable Object[]> action) {
    budget.requireTime();
    for (Way way : ways(cell, slot)) {
      @Nullable Object[] extended = bindings.clone();
      Answer answer = way.bind(extended);
      if (answer != Answer.NO) {
        // An undecided trigger is judged as if it were one.
        boolean stands = slot.part == Slot.Part.TRIGGER || undecided(cell, slot) == null;
        action.accept(stands ? answer : Answer.UNKNOWN, extended);
      }
    }
  }

  /** Whether the event of a use matches its slot, for a trigger's values. */
  Answer matches(Check check, int use, @Nullable Object[] bindings) {
    if (!check.needsValues && !row.useIs(use, Use.UNSURE)) {
      return undecided(row.cellOf(use), slot(use)) == null ? Answer.YES : Answer.UNKNOWN;
    }
    Answer[] any = {Answer.NO};
    @Nullable Object[] known =
        bindings == Trial.NO_VALUES ? Route.unbound(slot(use).variables) : bindings;
    forEachMatch(row.cellOf(use), slot(use), known, (answer, unused) -> any[0] = any[0].or(answer));
    return any[0];
  }

  /** The same for a record that need not be in the row. The bindings must be the trigger's own. */
  Answer matches(Check check, Vertex record, @Nullable Object[] bindings) {
    spend(1);
    budget.requireTime();
    Answer any = Answer.NO;
    for (Way way : charged(plan.ways(record.type, record::values, check.target))) {
      any =
          any.or(
              way.bind(
                  bindings == Trial.NO_VALUES
                      ? Route.unbound(check.target.variables)
                      : bindings.clone()));
    }
    return any;
  }

  /** Finds the clauses that have too many events here for each to be tried, and thins those out. */
  void indexIfBusy(int busyKeyEvents) {

    int[] counts = new int[plan.checksEver().size()];
    for (int use = 0; use < row.useCount; use++) {
      Slot slot = row.slot(use) == 0 ? null : slot(use);
      if (slot != null
          && slot.part == Slot.Part.TARGET
          && slot.check != null
          && slot.check.mayWalk) {
        counts[slot.check.index] += row.useIs(use, Use.THINNED) ? busyKeyEvents : 1;
      }
    }
    for (Check check : plan.checksEver()) {
      if (counts[check.index] >= busyKeyEvents) {
        busyIndexes
            .computeIfAbsent(check.index, unused -> new BusyKeyIndex(this, check))
            .thin(busyKeyEvents);
      }
    }
  }

  boolean isBusy() {
    return !busyIndexes.isEmpty();
  }

  /** Null if the clause has few events here. */
  @Nullable BusyKeyIndex busyIndex(Check check) {
    return busyIndexes.isEmpty() ? null : busyIndexes.get(check.index);
  }

  /** Whether history leaves it in doubt that a trigger can see all of its key's earlier events. */
  @Nullable Doubt pastInDoubt(Check check, int trigger) {
    long clock = row.clock(trigger);
    Lifetime history = check.historyFrom == null ? null : lifetime(check.historyFrom);
    if (history == null) {
      return null;
    }
    boolean hasBegun = history.startedAt <= clock || followsEarlyRead(check, trigger);
    boolean within = hasBegun && (history.starts > 1 || history.endedAt >= clock);
    boolean reachesFreedEvents =
        history.followsEnd
            && (!check.hasTime
                || !check.earlier.isEmpty()
                || clock - check.clause.withinMicros() - 2 * skewSince(0) <= history.startedAt);
    return within && !reachesFreedEvents ? null : Doubt.HISTORY;
  }

  /**
   * Whether a trigger follows the {@code persists} that begins its history, though that was
   * confirmed later. It throws while it waits.
   */
  private boolean followsEarlyRead(Check check, int trigger) {
    Slot from = check.historyFrom;
    for (int use = 0;
        from != null && check.historyBeginsWithPersists && use < row.useCount;
        use++) {
      int start = row.cellOf(use);
      if (isOf(use, from)
          && isPersists(start)
          && Search.before(graph(), vertex(start), row.id(trigger), null).answer() == Answer.YES) {
        return true;
      }
    }
    return false;
  }

  /** No event of the key in this slot is earlier than this, by the author's word. */
  long earliest(Check check, Slot slot, long skew) {
    Lifetime history = check.historyFrom == null ? null : lifetime(check.historyFrom);
    if (history == null || history.starts != 1 || history.followsEnd || slot.mayPrecedeHistory) {
      return 0;
    }
    long early = check.historyBeginsWithPersists ? coverage.readEarlyBy(history.startedAt) : 0;
    return history.startedAt - early - skew;
  }
}
