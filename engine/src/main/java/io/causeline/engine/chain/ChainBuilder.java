package io.causeline.engine.chain;

import io.causeline.engine.order.Effects;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.NotYet;
import io.causeline.engine.order.ReadSource;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Remark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into a report's events and links. Records and events differ in two ways: an aside
 * is a record but no event, and a send that no rule names is an event but no record.
 */
public final class ChainBuilder {
  /** The most causes that are shown for one event. */
  public static final int EVENTS_MAX = 1_000;

  /** The agent means a millisecond, but goes by a clock that lags when its cores are busy. */
  private static final long SHARED_MICROS_MAX = 1_000_000;

  /** A record whose causes are to be added, and those whose waits led to it. */
  private record Cause(long record, Set<ShownWaits.Waiter> waiters) {}

  private record CausesOf(long event, long clock) {}

  private record Fetching(ChainBuilder chain, Queue<Cause> open) {}

  private static final int NEAREST_CAUSES = 6;
  private static final int CAUSES_TO_JOIN = 60;
  private static final String NOWHERE = "";

  final long clock;
  private final Graph graph;
  private final Flow flow;
  private final Descriptions described;
  private final Map<String, Placed> events = new HashMap<>();
  private final Set<Link> links = new LinkedHashSet<>();

  /** Those of the links that lead from a cause to its effect. */
  private final Set<Link> causeLinks = new LinkedHashSet<>();

  private final Map<String, Set<Remark>> remarks = new HashMap<>();

  /** Why the chain is incomplete at each event, or under {@link #NOWHERE} at none. */
  private final Map<String, Set<String>> cuts = new HashMap<>();

  /**
   * The records whose causes have been added. One that a wait led to is negated, as it has fewer.
   */
  private final LongOpenHashSet explained = new LongOpenHashSet();

  private final Set<String> withWaitsLeftOut = new HashSet<>();
  private final Map<String, List<String>> recipients = new HashMap<>();
  private final List<StreamRoots.Place> streams = new ArrayList<>();
  private boolean lacksEvents;
  private long latestRoot;
  private @Nullable Vertex recalled;

  /** {@code clock} is that of the event which the chain is for. */
  public ChainBuilder(Graph graph, long clock, Flow flow) {
    this.flow = flow;
    this.graph = graph;
    this.clock = clock;
    described = graph.keep(Descriptions.class, () -> new Descriptions(graph));
  }

  /**
   * Fetches an event's causes and its prompt receives, and returns a chain of those causes that is
   * only to be read. After each answer it goes on where it had to wait, and does not begin again.
   */
  public static ChainBuilder fetch(Graph graph, long event, long clock, Supplier<Flow> flow) {
    Fetching fetching =
        graph.keep(
            new CausesOf(event, clock),
            () -> new Fetching(new ChainBuilder(graph, clock, flow.get()), causesFrom(event)));
    Runnable causes = () -> fetching.chain.addAll(event, fetching.open, EVENTS_MAX);
    Runnable receives =
        () ->
            Optional.ofNullable(graph.findForChain(event, clock))
                .ifPresent(it -> Effects.promptReceives(graph, it));
    NotYet.afterAll(List.of(causes, receives), Runnable::run);
    return fetching.chain;
  }

  private @Nullable Vertex find(long record) {
    Vertex found = graph.findForChain(record, clock);
    return found == null && recalled != null && recalled.id == record ? recalled : found;
  }

  /** Gives what is known of an event, in case its slice is gone. */
  public void recall(Vertex event) {
    recalled = event;
  }

  /** An empty chain for the same event. */
  ChainBuilder another() {
    return new ChainBuilder(graph, clock, flow);
  }

  public boolean isComplete() {
    return cuts.isEmpty();
  }

  /** Whether an event that was asked for is lost, or no longer kept. */
  public boolean lacksEvents() {
    return lacksEvents;
  }

  /**
   * The clock of the latest root among the causes that were added, or 0. One that waited is a root
   * too. Where the causes were cut short, a root may lie just before the cut. It throws while it
   * waits for what lies behind a stream.
   */
  public long latestRoot() {
    return streams.isEmpty()
        ? latestRoot
        : new StreamRoots(graph, clock, flow).latestBehind(streams, latestRoot);
  }

  /** Where causes have left streams. {@link #latestRoot} then no longer looks behind those. */
  List<StreamRoots.Place> takeStreams() {
    List<StreamRoots.Place> taken = List.copyOf(streams);
    streams.clear();
    return taken;
  }

  public boolean isFull() {
    return events.size() >= EVENTS_MAX;
  }

  /** Marks the chain as incomplete unless the condition holds. {@link Cuts} has the reasons. */
  public void require(boolean present, String reason) {
    require(present, null, reason);
  }

  void require(boolean present, @Nullable Event at, String reason) {
    if (!present) {
      cuts.computeIfAbsent(at == null ? NOWHERE : at.id(), none -> new LinkedHashSet<>())
          .add(reason);
    }
  }

  /** Has each event at which the chain is incomplete say why. The anchor says the rest. */
  public void explainCuts(String anchor) {
    cuts.forEach(
        (id, reasons) -> {
          // An event that is missing has left its effect without a cause.
          boolean isSaid = id.equals(NOWHERE) && cuts.size() > 1;
          reasons.stream()
              .filter(reason -> !(isSaid && reason.equals(Cuts.EVENT)))
              .forEach(it -> remark(id.equals(NOWHERE) ? anchor : id, Remark.Kind.CUT, it));
        });
  }

  void remark(String id, Remark.Kind kind, String text) {
    remarks.computeIfAbsent(id, none -> new LinkedHashSet<>()).add(new Remark(kind, text));
  }

  public List<Event> events() {
    Map<String, Set<String>> to = new HashMap<>();
    for (Link link : links) {
      Placed receive = link.kind() == Link.Kind.MESSAGE ? events.get(link.to()) : null;
      if (receive != null) {
        to.computeIfAbsent(link.from(), none -> new LinkedHashSet<>()).add(receive.event().who());
      }
    }
    recipients.forEach(
        (send, all) -> to.computeIfAbsent(send, none -> new LinkedHashSet<>()).addAll(all));
    return inOrder().stream()
        .map(Placed::event)
        .map(event -> withWaitsLeftOut.contains(event.id()) ? event.withoutSomeWaits() : event)
        .map(
            event ->
                remarks.containsKey(event.id())
                    ? event.withRemarks(List.copyOf(remarks.get(event.id())))
                    : event)
        .map(
            event ->
                to.containsKey(event.id()) ? event.sentTo(List.copyOf(to.get(event.id()))) : event)
        .toList();
  }

  List<Placed> inOrder() {
    return events.values().stream().sorted(Placed.BY_TIME).toList();
  }

  public List<Link> links() {
    return List.copyOf(links);
  }

  Collection<Placed> inAnyOrder() {
    return events.values();
  }

  boolean leavesWaitsOut() {
    return !withWaitsLeftOut.isEmpty();
  }

  Set<Link> causeLinks() {
    return causeLinks;
  }

  /** Whether links lead from one record's event to another's. */
  public boolean leads(long from, long to) {
    return Forks.leadingTo(idOf(to, 0), links).contains(idOf(from, 0));
  }

  boolean holds(String id) {
    return events.containsKey(id);
  }

  Placed placed(String id) {
    return Objects.requireNonNull(events.get(id));
  }

  /** Puts a marked event in the place of the plain one. */
  void replace(Event marked) {
    events.computeIfPresent(
        marked.id(), (id, old) -> new Placed(marked, old.record(), old.index()));
  }

  /** Adds a record's own event. Returns null if the record is gone. */
  public @Nullable Event event(long record) {
    Vertex found = find(record);
    require(found != null, Cuts.EVENT);
    lacksEvents |= found == null;
    return found == null ? null : place(found, 0, found);
  }

  /**
   * Names those who received a send at once. Their receives do not become events of the chain, but
   * a dead letter does.
   */
  public void addRecipients(long record) {
    Vertex send = find(record);
    Event shown = send == null ? null : event(record);
    if (send == null || shown == null) {
      return;
    }
    List<Vertex> receives = Effects.promptReceives(graph, send);
    recipients.put(
        shown.id(), receives.stream().map(it -> described.of(it, 0, it).event().who()).toList());
    receives.stream()
        .filter(receive -> receive.kind() == RecordKind.DEAD_LETTER)
        .limit(1)
        .forEach(letter -> link(shown, event(letter.id), Link.Kind.MESSAGE));
  }

  /**
   * Adds the causes of an event that only explains, as far as where they join the chain, or else a
   * few. The chain owes none of them.
   */
  void addNearestCauses(long record) {
    String id = idOf(record, 0);
    ChainBuilder causes = another();
    causes.addCauses(record, CAUSES_TO_JOIN);
    if (causes.events.keySet().stream().noneMatch(it -> holds(it) && !it.equals(id))) {
      causes = another();
      causes.addCauses(record, NEAREST_CAUSES);
    }
    List<Link> fresh =
        causes.links.stream().filter(it -> it.to().equals(id) || !holds(it.to())).toList();
    Set<String> ids = Forks.leadingTo(id, fresh);
    List<Placed> added = ids.stream().filter(causes::holds).map(causes::placed).toList();
    if (added.stream().noneMatch(it -> it.record().type.isUndecided())) {
      added.forEach(it -> events.putIfAbsent(it.id(), it));
      fresh.stream().filter(it -> ids.contains(it.to())).forEach(links::add);
    }
  }

  /** Adds an event's causes, nearest first. */
  public void addCauses(long record) {
    addCauses(record, EVENTS_MAX);
  }

  /** The same, until the chain has grown by so many events. */
  public void addCauses(long record, int most) {
    addAll(record, causesFrom(record), events.size() + most);
  }

  private static Queue<Cause> causesFrom(long record) {
    return new ArrayDeque<>(List.of(new Cause(record, Set.of())));
  }

  /** A cause that must wait stays first in the queue, and adding it again does no harm. */
  private void addAll(long first, Queue<Cause> queue, int limit) {
    for (; !queue.isEmpty(); queue.remove()) {
      Cause next = queue.element();
      long code = next.waiters.isEmpty() ? next.record : -next.record;
      Vertex at = find(next.record);
      if (at == null) {
        lackBefore(clock, null, next.record);
        continue;
      } else if (explained.contains(code)) {
        continue;
      } else if (events.size() >= limit) {
        Placed last = events.get(idOf(at.id, 0));
        cutBefore(at.clock, last == null ? null : last.event(), Cuts.LIMIT);
      } else {
        addDirectCauses(at, at.id == first, next, queue);
      }
      explained.add(code);
    }
  }

  private void addDirectCauses(Vertex at, boolean isFirst, Cause next, Queue<Cause> queue) {
    noteIfRoot(at);
    Event effect = event(at.id);
    if (CrossingRecord.isUnstampedRead(at)) {
      addWrite(at, effect, queue, next.waiters);
    }
    require(!CrossingRecord.isUntracedRead(at.type), effect, Cuts.POLLED);
    // A strand's earlier waits were chosen together with this one.
    if (at.kind() == RecordKind.JOIN && (!at.onStrand || isFirst)) {
      addHead(at, at.previous, effect, queue, next.waiters);
    }
    if (!at.receivesMessage()) {
      addHead(at, at.cause, effect, queue, next.waiters);
    } else if (find(at.cause) == null) {
      lackBefore(at.clock, effect, at.cause);
    } else if (at.causeIndex == 0) {
      linkCause(event(at.cause), effect, Link.Kind.MESSAGE);
      queue.add(new Cause(at.cause, next.waiters));
    } else {
      Event send = plainSend(at);
      linkCause(send, effect, Link.Kind.MESSAGE);
      noteIfSharedRoot(at);
      addHead(at, at.cause, send, queue, next.waiters);
    }
  }

  /** A read that no write is known for is a root. */
  private void addWrite(
      Vertex read, @Nullable Event effect, Queue<Cause> queue, Set<ShownWaits.Waiter> waiters) {
    long write = ReadSource.of(graph, read);
    if (write == Stamp.NONE) {
      latestRoot = Math.max(latestRoot, read.clock);
    } else if (find(write) == null) {
      cutBefore(read.clock, effect, Cuts.WRITE);
    } else {
      linkCause(event(write), effect, Link.Kind.MESSAGE);
      queue.add(new Cause(write, waiters));
    }
  }

  private void noteIfRoot(Vertex cause) {
    if (cause.kind() == RecordKind.ROOT) {
      latestRoot = Math.max(latestRoot, cause.clock);
    }
  }

  /**
   * A thread's built-in sends share a record for a moment, so such a root is later than it shows.
   */
  private void noteIfSharedRoot(Vertex receive) {
    Vertex shared = find(receive.cause);
    if (shared != null
        && shared.type.role.nature() == Role.Nature.THREAD
        && shared.kind() != RecordKind.STRAND
        && (shared.kind() == RecordKind.ROOT || receive.kind() == RecordKind.STRAND)) {
      latestRoot = Math.max(latestRoot, Math.min(receive.clock, shared.clock + SHARED_MICROS_MAX));
    }
  }

  private void cutBefore(long time, @Nullable Event effect, String reason) {
    require(false, effect, reason);
    latestRoot = Math.max(latestRoot, time);
  }

  private void lackBefore(long time, @Nullable Event effect, long cause) {
    lacksEvents = true;
    cutBefore(time, effect, Cuts.lostOn(graph.nameOfNode(Stamp.node(cause))));
  }

  /** Links an event to the receive that began its step or strand, if it has one. */
  private void addHead(
      Vertex from,
      long within,
      @Nullable Event effect,
      Queue<Cause> queue,
      Set<ShownWaits.Waiter> waiters) {
    Vertex last = from;
    long record = within;
    while (record != Stamp.NONE) {
      Vertex at = find(record);
      if (at == null ? !Stamp.isRecord(record) : at.hidesCausesFrom(last)) {
        // An unknown past is never a root.
        String stage = last.type.shape == null ? null : last.type.shape.unfollowedStage();
        require(false, effect, at == null ? Cuts.UNKNOWN_PAST : Cuts.inStream(stage));
        if (at != null) {
          long latest = from.kind() == RecordKind.SEND ? from.id : within;
          streams.add(
              new StreamRoots.Place(
                  latest, from.clock, within == from.previous && CrossingRecord.isRead(from.type)));
        }
        return;
      } else if (at == null) {
        lackBefore(last.clock, effect, record);
        return;
      } else if (at.kind() == RecordKind.JOIN && at.onStrand) {
        addWaits(at, last.kind() == RecordKind.ROOT, effect, queue, waiters);
        return;
      }
      noteIfRoot(at);
      last = at;
      if (at.type.causesWhatFollows() && isEvent(at)) {
        linkCause(event(record), effect, Link.Kind.SAME_ACTOR);
        queue.add(new Cause(record, waiters));
        return;
      }
      record = at.kind() == RecordKind.WAIT ? at.previous : at.cause;
    }
  }

  /**
   * The wait before a request is that of the thread's previous work. So a thread's latest wait gets
   * no place for being the latest where one of its own waits has led here.
   */
  private void addWaits(
      Vertex latest,
      boolean ofThread,
      @Nullable Event effect,
      Queue<Cause> queue,
      Set<ShownWaits.Waiter> waiters) {
    Set<ShownWaits.Waiter> withThis = new HashSet<>(waiters);
    ShownWaits waits = new ShownWaits(graph, clock, flow);
    waits.choose(latest, ofThread, withThis.add(ShownWaits.Waiter.of(latest)));
    // A root may lie just before a wait that is left out.
    latestRoot = Math.max(latestRoot, Math.max(waits.latestRoot, waits.leftOutAt));
    if (waits.leftOutAt != 0 && effect != null) {
      withWaitsLeftOut.add(effect.id());
    }
    Event earliest = addInTurn(waits.kept, effect, queue, withThis);
    earliest = addInTurn(waits.inputs, earliest, queue, waiters);
    if (waits.lacksOlder) {
      require(false, earliest, Cuts.OLD_WAITS);
    } else {
      addHead(latest, waits.before, earliest, queue, waiters);
    }
  }

  /** Links each wait to the one before it in the list, and returns the last. */
  private @Nullable Event addInTurn(
      List<Vertex> waits,
      @Nullable Event effect,
      Queue<Cause> queue,
      Set<ShownWaits.Waiter> waiters) {
    Event later = effect;
    for (Vertex wait : waits) {
      Event shown = event(wait.id);
      linkCause(shown, later, Link.Kind.SAME_ACTOR);
      queue.add(new Cause(wait.id, waiters));
      later = shown;
    }
    return later;
  }

  /** As {@link #addPath}, where each record causes the next. */
  public void addCausalPath(LongArrayList path) {
    ChainBuilder alone = another();
    alone.addPath(path);
    causeLinks.addAll(alone.links);
    addPath(path);
  }

  /** Adds a path that a search found. Of a stretch along one actor only the ends are shown. */
  public void addPath(LongArrayList path) {
    Event last = path.isEmpty() ? null : event(path.getLong(0));
    Link.Kind onward = Link.Kind.SAME_ACTOR;
    for (int at = 1; at < path.size(); at++) {
      Vertex to = find(path.getLong(at));
      long before = path.getLong(at - 1);
      if (to != null && to.type.followsEnd() && to.cause == before) {
        // A relay that ends with its children has nothing to show but their ends.
        Vertex end = find(before);
        if (end == null || !end.type.followsEnd()) {
          link(last, event(before), onward);
          last = event(before);
        }
        onward = Link.Kind.FOUND_GONE;
      } else if (to != null
          && ((to.receivesMessage() && to.cause == before) || crosses(before, to))) {
        Event send =
            to.cause != before
                ? event(shownFor(before, to))
                : to.causeIndex == 0 ? event(before) : plainSend(to);
        link(last, send, onward);
        onward = Link.Kind.SAME_ACTOR;
        last = event(to.id);
        link(send, last, Link.Kind.MESSAGE);
      }
      if (at == path.size() - 1) {
        link(last, event(path.getLong(at)), onward);
      }
    }
  }

  /** A write to a journal is shown as its {@code persists}, if it has one. */
  private long shownFor(long write, Vertex read) {
    boolean toJournal = Objects.requireNonNull(find(write)).type.mark().hasJournalState();
    long source = toJournal ? ReadSource.of(graph, read) : write;
    return Stamp.isRecord(source) ? source : write;
  }

  private boolean crosses(long earlier, Vertex later) {
    Vertex write = CrossingRecord.isAnyRead(later.type) ? find(earlier) : null;
    return write != null && CrossingRecord.crosses(write, later);
  }

  /** Adds steps of one actor, linked where they are in order. Across nodes that must be sure. */
  public void addSteps(List<Vertex> steps, boolean orderIsSure) {
    Vertex last = null;
    for (Vertex next : steps) {
      Event shown = event(next.id);
      // Two actors may have had the same name.
      if (last != null
          && last.namesakes() == next.namesakes()
          && (last.sharesHomeWith(next)
              ? last.id < next.id
              : orderIsSure && last.clock < next.clock)) {
        link(event(last.id), shown, Link.Kind.SAME_ACTOR);
      }
      last = next;
    }
  }

  private void linkCause(@Nullable Event from, @Nullable Event to, Link.Kind kind) {
    link(from, to, kind);
    if (from != null && to != null && !from.id().equals(to.id())) {
      causeLinks.add(new Link(from.id(), to.id(), kind));
    }
  }

  void link(@Nullable Event from, @Nullable Event to, Link.Kind kind) {
    if (from != null && to != null && !from.id().equals(to.id())) {
      links.add(new Link(from.id(), to.id(), kind));
    }
  }

  /** The sender's record says who and when. Only the receive says what. */
  private @Nullable Event plainSend(Vertex receive) {
    Vertex sender = find(receive.cause);
    Vertex message = find(receive.id);
    require(sender != null && message != null, Cuts.EVENT);
    lacksEvents |= sender == null || message == null;
    return sender == null || message == null ? null : place(sender, receive.causeIndex, message);
  }

  private Event place(Vertex record, int index, Vertex message) {
    if (record.type.role.provisional()) {
      graph.noteUndecidedInChain(record.clock);
    }
    Placed placed = described.of(record, index, message);
    Placed known = events.putIfAbsent(placed.id(), placed);
    return (known != null ? known : placed).event();
  }

  /** The id of a record's own event, or from index 1 of a later send that has no record. */
  public static String idOf(long record, int index) {
    return Stamp.node(record) + "-" + Stamp.seq(record) + (index == 0 ? "" : "." + index);
  }

  /** The record of the event with this id, or {@link Stamp#NONE} if it has none. */
  public static long recordOf(String id) {
    int dash = id.indexOf('-');
    return id.contains(".")
        ? Stamp.NONE
        : Stamp.record(
            Integer.parseInt(id.substring(0, dash)), Long.parseLong(id.substring(dash + 1)));
  }

  private static boolean isEvent(Vertex record) {
    return record.kind() != RecordKind.ASIDE || record.receivesMessage();
  }
}
