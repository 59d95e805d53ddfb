package io.causeline.monitor.checkpoint;

import io.causeline.engine.host.Checkpoint;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Timing;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.placement.Assignment;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes this monitor's checkpoints, copies those that it is a backup of, and restores partitions.
 * It has a thread of its own, so that a slow disk stalls no checking. That thread calls {@link
 * #tick}, and any thread may call the rest.
 */
public final class Keeper {
  private static final long TICK_MICROS = 500_000;
  private static final long RESTORING_TICK_MICROS = 50_000;

  /** How long a new owner waits for the last checkpoint of the old one. */
  private static final long HANDOVER_MICROS = Timing.RETRY * 3 / 2;

  /** One that is still a worker has not failed, and is worth more patience. */
  private static final long WORKERS_HANDOVER_MICROS = Timing.AGENT_RESENDS;

  /** How long it waits for its view of the ledger to reach the end of a chain. */
  private static final long VIEW_AWAITED_MICROS = Timing.AGENT_RESENDS;

  /** An owner writes checkpoints more often than this, even with no node running. */
  public static final long RECENT_MICROS = 90_000_000;

  /** To replay so much more takes less time than to wait for a source that does not answer. */
  private static final long OLDER_CHAIN_MICROS_MAX = 2 * Timing.PROMISE;

  private static final int COPIED_BYTES_PER_MICRO = 8;
  private static final long COPIES_WAIT_MICROS_MAX = 3 * Timing.PROMISE;

  private static final int MESSAGES_WAITING_MAX = 1_000;

  private final Surroundings around;
  private final ChainFiles files;
  private final Supplier<Assignment> assignment;
  private final Runnable wake;
  private final HeapPool.Share refused;
  private final HeapPool.Share pulled;
  private final Absentees absentees;
  private final Queue<Consumer<Chains>> tasks = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Pull> pulls = new TreeMap<>();
  private final Map<Integer, Restore> restores = new TreeMap<>();
  private final Map<Integer, Handed> handed = new HashMap<>();

  /** By partition, the chain that the engine's next changes continue; 0 if it is broken. */
  private final long[] ownChains = new long[Keys.PARTITIONS];

  /** Chains that a peer has failed to send intact, and until when they are passed over. */
  private final Map<Source, Long> failed = new HashMap<>();

  /** Peers that are heard but send no parts, as when their disks hang, and until when. */
  private final Map<String, Long> mute = new HashMap<>();

  private volatile @Nullable Chains loaded;

  /** When checking was last not late, and when the next new copy may be begun. */
  private long currentAt;

  private long nextCopyAt;
  private int firstBackedUp;

  /** It was asked for on the monotonic clock, and begun at an {@link Absentees#time}. */
  private record Restore(CompletableFuture<List<Pages>> result, long askedAt, long begunAt) {}

  /** A restored chain that is on the heap until the engine has adopted it. */
  private record Handed(long bytes, long at) {}

  private record Source(String peer, ChainTip tip) {}

  /** {@code wake} has the next tick come soon. */
  public Keeper(
      Surroundings around,
      ChainFiles files,
      Supplier<Assignment> assignment,
      Runnable wake,
      Function<HeapPool.Use, HeapPool.Share> queues) {
    this.around = around;
    this.files = files;
    this.assignment = assignment;
    this.wake = wake;
    refused = queues.apply(HeapPool.Use.CHECKPOINTS_REFUSED);
    pulled = queues.apply(HeapPool.Use.CHECKPOINTS_TO_RESTORE);
    currentAt = around.monotonic().getAsLong();
    nextCopyAt = currentAt;
    absentees = new Absentees(currentAt);
  }

  /** Whether it has read its disk, so that {@link #tips} tells all. */
  public boolean isLoaded() {
    return loaded != null;
  }

  public List<ChainTip> tips() {
    Chains chains = loaded;
    return chains == null ? ChainTip.NONE_OF_ANY : chains.tips();
  }

  public boolean diskFails() {
    Chains chains = loaded;
    return chains != null && chains.fails();
  }

  /** Gives false if the checkpoint was not kept, and then only a whole one can follow it. */
  public CompletableFuture<Boolean> save(Checkpoint checkpoint) {
    var saved = new CompletableFuture<Boolean>();
    post(chains -> saved.complete(write(chains, checkpoint)));
    return saved;
  }

  /** Gives the latest usable chain that a live monitor has, or none. It may be cancelled. */
  public CompletableFuture<List<Pages>> restore(int partition) {
    var result = new CompletableFuture<List<Pages>>();
    long askedAt = around.monotonic().getAsLong();
    post(chains -> restores.put(partition, new Restore(result, askedAt, absentees.time())));
    return result;
  }

  /** The restored chain has left the heap, so that there is room for the next. */
  public void adopted(int partition) {
    tasks.add(chains -> handed.remove(partition));
  }

  public void partWanted(String peer, byte[] request) {
    if (tasks.size() < MESSAGES_WAITING_MAX
        && (Pull.isUrgent(request) || !around.links().isBackedUp(peer))) {
      post(chains -> around.links().send(peer, Topic.CHAIN_PART, Pull.answer(request, chains)));
    }
  }

  public void partReceived(byte[] answer) {
    ByteReader in = new ByteReader(answer);
    int partition = Pull.readPartition(in);
    post(
        chains -> {
          Pull pull = pulls.get(partition);
          if (pull != null && !pull.isComplete()) {
            pull.received(in);
          }
        });
  }

  /** Takes one turn, and returns the microseconds until the next is due. */
  public long tick() {
    long lineage = around.peers().lineage();
    View view = around.ledger().view();
    if (lineage == 0) {
      return RESTORING_TICK_MICROS;
    }
    Chains chains = loaded;
    if (chains == null) {
      chains = new Chains(files, around, lineage, refused);
      loaded = chains;
    }
    absentees.passTime(around.isCurrent(view), around.monotonic().getAsLong());
    for (Consumer<Chains> task = tasks.poll(); task != null; task = tasks.poll()) {
      task.accept(chains);
    }
    long now = around.monotonic().getAsLong();
    failed.values().removeIf(until -> now > until);
    mute.values().removeIf(until -> now > until);
    restores.values().removeIf(restore -> restore.result.isDone());
    // An engine that has failed meanwhile never says that it has adopted one.
    handed.values().removeIf(chain -> now - chain.at > Timing.PROMISE);
    List<Peers.Peer> live = around.peers().live();
    chains.freeHeap(live);
    absentees.follow(live, around.peers().members().size());
    for (var restore : restores.entrySet()) {
      restore(chains, restore.getKey(), restore.getValue(), live, view);
    }
    currentAt = Surroundings.isLate(view) ? currentAt : now;
    // There may be no room for all pulls at once, so none must always come last.
    firstBackedUp = (firstBackedUp + 1) % Keys.PARTITIONS;
    for (int rank = 0; rank < Keys.PARTITIONS; rank++) {
      int partition = (firstBackedUp + rank) % Keys.PARTITIONS;
      if (!restores.containsKey(partition)) {
        backUp(chains, partition, live, now);
      }
    }
    pulled.hold(pullBytes() + handedBytes());
    return restores.isEmpty() && pulls.isEmpty() ? TICK_MICROS : RESTORING_TICK_MICROS;
  }

  private void post(Consumer<Chains> task) {
    tasks.add(task);
    wake.run();
  }

  private boolean write(Chains chains, Checkpoint checkpoint) {
    int partition = checkpoint.partition();
    ChainTip before = checkpoint.whole() ? ChainTip.NONE : chains.tip(partition);
    // The name's hash tells apart the chains that two monitors begin at the same moment.
    long fresh = around.clock().now() << 10 | (around.peers().self().hashCode() & 1023);
    long id = checkpoint.whole() ? fresh : ownChains[partition];
    Pages bytes = ChainedCheckpoint.encode(chains.cluster(), id, before.length(), checkpoint);
    var tip = new ChainTip(id, before.length() + bytes.length(), checkpoint.nextSlice());
    boolean written =
        (checkpoint.whole() || (id != 0 && id == before.id()))
            && chains.write(partition, tip, bytes);
    if (!written && checkpoint.whole()) {
      chains.keepOnHeap(partition, tip, bytes);
    }
    ownChains[partition] = written ? id : 0;
    return written;
  }

  private void backUp(Chains chains, int partition, List<Peers.Peer> live, long now) {
    Assignment assigned = assignment.get();
    boolean keeps = assigned.keepers(partition).contains(around.peers().self());
    if (assigned.owns(partition) || !keeps) {
      pulls.remove(partition);
      ChainTip own = chains.tip(partition);
      if (!keeps && !assigned.owns(partition) && own.exists() && isSpare(partition, own, live)) {
        chains.delete(partition);
      }
      return;
    }
    boolean fresh = !chains.tip(partition).exists() && !pulls.containsKey(partition);
    Pull pull = pull(chains, partition, live, restores.isEmpty() && (!fresh || mayCopy(now)));
    if (fresh && pull != null) {
      nextCopyAt = Math.max(nextCopyAt, now - Timing.RETRY) + pull.length / COPIED_BYTES_PER_MICRO;
    }
    if (pull != null && pull.isComplete()) {
      pulls.remove(partition);
      if (intactLinks(chains, pull) != null && pull.target.isLaterThan(chains.tip(partition))) {
        chains.write(partition, pull.target, pull.bytes);
      }
    }
  }

  /** New copies are wanted just after a failure, when checking needs the network most. */
  private boolean mayCopy(long now) {
    return now >= nextCopyAt && (now == currentAt || now - currentAt > COPIES_WAIT_MICROS_MAX);
  }

  private static boolean isSpare(int partition, ChainTip own, List<Peers.Peer> live) {
    return live.stream().filter(peer -> peer.chain(partition).isLaterThan(own)).count()
        >= MonitorState.COPIES;
  }

  private void restore(
      Chains chains, int partition, Restore restore, List<Peers.Peer> live, View view) {
    long waited = around.monotonic().getAsLong() - restore.askedAt;
    // A last checkpoint follows its findings, which a monitor that is not able cannot store.
    boolean handingOver =
        live.stream()
            .anyMatch(
                peer ->
                    peer.standing().judging().mayHold(partition)
                        && peer.standing().able()
                        && waited
                            < (view.workers().contains(peer.name())
                                ? WORKERS_HANDOVER_MICROS
                                : HANDOVER_MICROS));
    if (!around.isLatest(view) || handingOver) {
      return;
    }
    Pull pull = pull(chains, partition, live, true);
    boolean hasLatest = latest(chains, partition, live) == null;
    if (pull == null ? !hasLatest : !pull.isComplete()) {
      return;
    }
    long checkedThrough = view.checkedThrough().get(partition);
    ChainTip tip = pull == null ? chains.tip(partition) : pull.target;
    boolean recent = checkedThrough - Slices.firstMicro(tip.nextSlice()) < RECENT_MICROS;
    boolean awaitsBetter = !view.roster().isEmpty() && absentees.areAwaited(restore.begunAt);
    if (!recent && (awaitsBetter || !around.isCurrent(view))) {
      return;
    }
    if (!hasRoom(handedBytes(), tip.length())) {
      return;
    }
    List<ChainedCheckpoint> links = gather(chains, partition, pull);
    // A chain that stays ahead of the ledger vouches for findings that a recovery has lost.
    if (links == null
        || (absentees.time() - restore.begunAt < VIEW_AWAITED_MICROS
            && links.stream().anyMatch(link -> link.checkedThrough() > checkedThrough))) {
      return;
    }
    pulls.remove(partition);
    handed.put(partition, new Handed(tip.length(), around.monotonic().getAsLong()));
    restore.result.complete(
        links.stream()
            .takeWhile(link -> link.checkedThrough() <= checkedThrough)
            .map(ChainedCheckpoint::content)
            .toList());
  }

  /** Null if a part turns out to be damaged, so that another copy must be found. */
  private @Nullable List<ChainedCheckpoint> gather(
      Chains chains, int partition, @Nullable Pull pull) {
    List<ChainedCheckpoint> links = new ArrayList<>();
    ChainTip wanted = pull == null ? chains.tip(partition) : pull.before;
    if (wanted.exists()) {
      links.addAll(chains.links(partition));
    }
    List<ChainedCheckpoint> pulled = pull == null ? List.of() : intactLinks(chains, pull);
    if (pulled == null || (wanted.exists() && !wanted.equals(chains.tip(partition)))) {
      pulls.remove(partition);
      return null;
    }
    links.addAll(pulled);
    return links;
  }

  /** Starts or advances the pull of a later chain than this monitor's. Null if there is none. */
  private @Nullable Pull pull(
      Chains chains, int partition, List<Peers.Peer> live, boolean mayStart) {
    dropIfMute(chains, partition, live);
    Pull pull = pulls.get(partition);
    Source source = pull == null && mayStart ? latest(chains, partition, live) : null;
    if (source != null && hasRoom(pullBytes(), source.tip.length())) {
      pull = new Pull(partition, source.peer, chains.tip(partition), source.tip);
      pulls.put(partition, pull);
    }
    if (pull != null) {
      pull.urgent = restores.containsKey(partition);
    }
    if (pull != null && !pull.isComplete() && !pull.advance(around)) {
      pulls.remove(partition);
      return null;
    }
    return pull;
  }

  /** Gives up a pull that gets no answer, if there is another way. */
  private void dropIfMute(Chains chains, int partition, List<Peers.Peer> live) {
    Pull pull = pulls.get(partition);
    Peers.Peer peer = pull == null ? null : around.peers().live(pull.source);
    if (pull != null && peer != null && pull.unanswered() >= (peer.standing().able() ? 2 : 1)) {
      mute.put(pull.source, around.monotonic().getAsLong() + Timing.NODE_SILENT);
      Source next = latest(chains, partition, live);
      if (pull.urgent && (next == null || !next.peer.equals(pull.source))) {
        pulls.remove(partition);
      }
    }
  }

  /** One chain may always be on its way, however large, or its partition would never be judged. */
  private boolean hasRoom(long onTheirWay, long more) {
    long room = pulled.roomWith(pullBytes() + handedBytes());
    return onTheirWay == 0 || (onTheirWay < room && pulled.reserve(more));
  }

  private long handedBytes() {
    return handed.values().stream().mapToLong(Handed::bytes).sum();
  }

  private long pullBytes() {
    return pulls.values().stream().mapToLong(pull -> pull.length).sum();
  }

  /** Null if this monitor's own chain will do. A takeover does not wait for a peer that is mute. */
  private @Nullable Source latest(Chains chains, int partition, List<Peers.Peer> live) {
    Source best = latestAmong(chains, partition, live);
    if (best == null || !restores.containsKey(partition) || !mute.containsKey(best.peer)) {
      return best;
    }
    List<Peers.Peer> others = live.stream().filter(it -> !mute.containsKey(it.name())).toList();
    Source other = latestAmong(chains, partition, others);
    ChainTip tip = other == null ? chains.tip(partition) : other.tip;
    long olderBy = (best.tip.nextSlice() - tip.nextSlice()) * Slices.MICROS;
    return tip.exists() && olderBy <= OLDER_CHAIN_MICROS_MAX ? other : best;
  }

  private @Nullable Source latestAmong(Chains chains, int partition, List<Peers.Peer> live) {
    ChainTip own = chains.tip(partition);
    Source best = null;
    for (Peers.Peer peer : live) {
      var source = new Source(peer.name(), peer.chain(partition));
      boolean extendsOwn = source.tip.id() != own.id() || source.tip.length() > own.length();
      if (source.tip.isLaterThan(best == null ? own : best.tip)
          && extendsOwn
          && !failed.containsKey(source)) {
        best = source;
      }
    }
    return best;
  }

  private @Nullable List<ChainedCheckpoint> intactLinks(Chains chains, Pull pull) {
    List<ChainedCheckpoint> links =
        ChainedCheckpoint.decode(chains.cluster(), pull.before, pull.bytes);
    if (!links.isEmpty() && links.get(links.size() - 1).tip().equals(pull.target)) {
      return links;
    }
    long until = around.monotonic().getAsLong() + RECENT_MICROS;
    failed.put(new Source(pull.source, pull.target), until);
    around
        .counters()
        .warn(
            Counters.Count.DISK_ERRORS,
            pull.source + " has a damaged checkpoint of partition " + pull.partition);
    return null;
  }
}
