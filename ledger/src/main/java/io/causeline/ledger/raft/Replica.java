package io.causeline.ledger.raft;

import io.causeline.ledger.Format;
import io.causeline.ledger.Member;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.UnavailableException;
import io.causeline.ledger.View;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.group.Membership;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.group.Proposal;
import io.causeline.ledger.group.Voter;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.store.Store;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This monitor's copy of the ledger, across its instances. The store is only ever exchanged for one
 * that reaches further, and only once that one is safely on disk.
 */
public final class Replica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** How far the store and the best of the old logs reach, and who votes there. */
  public record Reach(Position position, List<Voter> voters, @Nullable Path log) {}

  /** The entries that follow the store's last. */
  public interface Tail {
    void feed(Consumer<LogEntryProto> consumer) throws IOException;
  }

  private final DataFolder folder;
  private final Consumer<Store.Summary> onChange;

  /** Held for writing while the native store is closed or exchanged. */
  private final ReadWriteLock exchange = new ReentrantReadWriteLock();

  private final Object applying = new Object();
  private @Nullable Store store;
  private volatile Store.@Nullable Summary summary;

  private volatile @Nullable String damage;
  private final AtomicBoolean checking = new AtomicBoolean();

  /** The store that was offered fails its checks. */
  static final class DamagedCopy extends IOException {
    private static final long serialVersionUID = 1;

    DamagedCopy(Exception cause) {
      super("the copied ledger cannot be opened: " + cause.getMessage(), cause);
    }
  }

  public Replica(DataFolder folder, Consumer<Store.Summary> onChange) {
    this.folder = folder;
    this.onChange = onChange;
  }

  /** Null with no data. */
  public Store.@Nullable Summary summary() {
    return summary;
  }

  public Position applied() {
    Store.Summary current = summary;
    return current == null ? Position.NONE : current.applied();
  }

  public long clusterId() {
    Store.Summary current = summary;
    return current == null ? 0 : current.view().clusterId();
  }

  public Membership membership() {
    Store.Summary current = summary;
    return current == null ? Membership.NONE : current.membership();
  }

  public boolean isOfCurrentFormat() {
    return use(Store::isOfCurrentFormat);
  }

  public UUID group() {
    return new UUID(clusterId(), applied().generation());
  }

  /** Reads the store afresh from disk, and sets it aside if it is damaged. */
  public void reopen() throws IOException {
    exchange(null);
    Path dir = folder.store();
    if (!Files.exists(dir)) {
      return;
    }
    try {
      exchange(Store.verified(dir));
    } catch (Format.TooNew e) {
      throw new IOException(dir + ": " + e.getMessage(), e);
    } catch (RocksDBException e) {
      // A full or busy disk says nothing against the data.
      Status.Code code = e.getStatus() == null ? Status.Code.IOError : e.getStatus().getCode();
      if (code == Status.Code.IOError && !String.valueOf(e.getMessage()).contains("No such file")) {
        throw new IOException("cannot open " + dir + ": " + e.getMessage(), e);
      }
      LOG.warn("{} is damaged and is set aside: {}", dir, e.getMessage());
      folder.setStoreAside();
    }
  }

  /** What a read has found to be damaged in the open store, if anything. */
  public @Nullable String damage() {
    return damage;
  }

  /** Reads every block while the store goes on serving, unless that is under way. */
  void lookForDamage() {
    if (checking.compareAndSet(false, true)) {
      RaftInstance.BLOCKING_CALLS.execute(
          () -> {
            try {
              checkACopy();
            } catch (IOException | RuntimeException e) {
              LOG.warn("the ledger's database could not be checked: {}", e.getMessage());
            } finally {
              checking.set(false);
            }
          });
    }
  }

  private void checkACopy() throws IOException {
    Path copy = copy();
    try {
      Store.verified(copy, Database.Use.READ).close();
    } catch (RocksDBException e) {
      if (Database.isDamage(e)) {
        damage = e.getMessage();
      }
    } finally {
      FileUtils.deleteFully(copy);
    }
  }

  /** Only while no instance is writing a log. */
  public Reach reach() throws IOException {
    Reach best = new Reach(applied(), membership().voters(), null);
    for (Path log : folder.logsOf(group())) {
      List<Voter> voters = new ArrayList<>(membership().voters());
      Position end =
          LogTail.read(
              log,
              applied(),
              entry -> {
                if (entry.hasConfigurationEntry()) {
                  voters.clear();
                  voters.addAll(Voter.allOf(entry.getConfigurationEntry()));
                }
              });
      if (end.compareTo(best.position()) > 0) {
        best = new Reach(end, voters, log);
      }
    }
    return best;
  }

  /** Feeds the entries beyond the store, committed or not, up to the end of the reach. */
  public void readBeyond(Reach reach, Consumer<LogEntryProto> consumer) throws IOException {
    if (reach.log() != null
        && !LogTail.read(reach.log(), applied(), consumer).equals(reach.position())) {
      throw new IOException("the log in " + reach.log() + " changed while it was being read");
    }
  }

  /** Turns the store, and the entries that follow it, into a new generation's starting state. */
  public void found(Proposal proposal, Tail tail, List<Member> founders, long now)
      throws IOException {
    Path copy = summary == null ? folder.scratch() : copy();
    try {
      try (Store next = summary == null ? new Store(copy, true) : Store.ofCopy(copy)) {
        tail.feed(next::apply);
        next.beginGeneration(proposal, founders, now);
        next.sync();
      }
      DataFolder.syncAll(copy);
      promote(copy);
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      FileUtils.deleteFully(copy);
    }
  }

  /**
   * Takes a store from the scratch folder in place of the present one, if it reaches further and
   * the check, made at the last moment, does not throw.
   */
  public void adopt(Path copy, Runnable check) throws IOException {
    try {
      Position offeredAt;
      try (Store checked = Store.verified(copy, Database.Use.PREPARE)) {
        Store.Summary offered = checked.summary();
        if (clusterId() != 0 && clusterId() != offered.view().clusterId()) {
          throw new IOException("the copied ledger is another cluster's");
        }
        offeredAt = offered.applied();
        keepIfGivenUp(offered);
      }
      DataFolder.syncAll(copy);
      // A leader's entries may take the store past the copy at any moment.
      Lock lock = exchange.writeLock();
      lock.lock();
      try {
        check.run();
        if (offeredAt.compareTo(applied()) > 0) {
          promote(copy);
        }
      } finally {
        lock.unlock();
      }
    } catch (RocksDBException | Format.TooNew e) {
      throw new DamagedCopy(e);
    }
  }

  /**
   * If a recovery of this cluster went without some of what the store and the logs hold, keeps them
   * as {@link Unmerged}. It must succeed before the store may go. Only while no instance is writing
   * a log.
   */
  public void keepIfGivenUp(Store.Summary cluster) throws IOException {
    Store.Summary own = summary;
    long fork = cluster.forks().latest();
    if (own == null
        || own.view().clusterId() != cluster.view().clusterId()
        || own.applied().generation() >= cluster.applied().generation()
        || folder.isComparedWith(fork)) {
      return;
    }
    Reach reach = reach();
    OptionalLong shared = cluster.forks().partingFrom(own.forks(), reach.position());
    if (shared.isPresent()) {
      keepAside();
      Path copy = copy();
      try {
        Unmerged.keep(
            copy, entries -> readBeyond(reach, entries), shared.getAsLong(), fork, folder);
      } catch (RocksDBException e) {
        throw new IOException("cannot keep what a recovery gave up: " + e.getMessage(), e);
      } finally {
        FileUtils.deleteFully(copy);
      }
    }
    folder.noteComparedWith(fork);
  }

  /** A copy of the store in the scratch folder. */
  Path copy() throws IOException {
    Path copy = folder.scratch();
    return use(
        current -> {
          current.copyTo(copy);
          return copy;
        });
  }

  /** Notes that the log is committed and synced up to this entry. Call it before applying that. */
  void mark(TermIndex committed) {
    folder.mark(new Position(applied().generation(), committed.getTerm(), committed.getIndex()));
  }

  void apply(LogEntryProto entry) {
    onChange.accept(
        use(
            current -> {
              if (entry.getIndex() > applied().index() + 1) {
                throw new IllegalStateException(
                    "entry " + entry.getIndex() + " does not follow " + applied());
              }
              current.apply(entry);
              Store.Summary after = current.summary();
              summary = after;
              return after;
            }));
    synchronized (applying) {
      applying.notifyAll();
    }
  }

  /** Waits for the store to reach a position, and gives it then; null if it does not in time. */
  public Store.@Nullable Summary await(Predicate<Position> reached, long millis)
      throws InterruptedIOException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    synchronized (applying) {
      for (Store.Summary now = summary; ; now = summary) {
        if (now != null && reached.test(now.applied())) {
          return now;
        }
        if (deadline - System.nanoTime() <= 0) {
          return null;
        }
        try {
          TimeUnit.NANOSECONDS.timedWait(applying, deadline - System.nanoTime());
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException();
        }
      }
    }
  }

  public Command.@Nullable Expire expired(View view) {
    return use(current -> Optional.ofNullable(current.expired(view))).orElse(null);
  }

  /** Syncs the store, and gives a position that it has on disk. */
  public Position sync() {
    return use(
        current -> {
          Position before = applied();
          current.sync();
          return before;
        });
  }

  public void reclaim() {
    use(
        current -> {
          current.reclaim();
          return current;
        });
  }

  public <T> T query(Function<StoredFindings, T> query) {
    return use(current -> current.query(query));
  }

  @Override
  public void close() {
    exchange(null);
  }

  private void keepAside() throws IOException {
    Path kept = folder.keepAside(copy(), group());
    if (kept == null) {
      LOG.warn(
          "a recovery gave up entries that this disk held; there is no room for a lasting copy");
    } else {
      LOG.warn("a recovery gave up entries that this disk held; they are kept in {}", kept);
    }
  }

  private void promote(Path copy) throws IOException, RocksDBException {
    exchange(new Store(folder.promote(copy), false));
    folder.mark(applied());
    folder.deleteOlderStores();
  }

  private <T, E extends Exception> T use(CheckedFunction<Store, T, E> action) throws E {
    Lock lock = exchange.readLock();
    lock.lock();
    try {
      if (store == null) {
        throw new UnavailableException("this monitor has no copy of the ledger open");
      }
      return action.apply(store);
    } catch (Database.Failure e) {
      if (e.isDamage()) {
        damage = e.getMessage();
      }
      throw e;
    } finally {
      lock.unlock();
    }
  }

  private void exchange(@Nullable Store next) {
    Store.Summary after = next == null ? null : next.summary();
    Lock lock = exchange.writeLock();
    lock.lock();
    try {
      if (store != null) {
        store.close();
      }
      store = next;
      damage = null;
      summary = after;
    } finally {
      lock.unlock();
    }
    if (after != null) {
      onChange.accept(after);
    }
  }
}
