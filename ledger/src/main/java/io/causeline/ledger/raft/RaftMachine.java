package io.causeline.ledger.raft;

import io.causeline.ledger.group.Position;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Shows the replica to Ratis as a state machine. The store is its own snapshot: taking one is a
 * sync, and installing one is a copy of the leader's files.
 */
public final class RaftMachine extends BaseStateMachine {
  private final Replica replica;
  private final Function<String, CompletableFuture<?>> copyFrom;
  private final BooleanSupplier keepsLog;
  private volatile @Nullable SnapshotInfo snapshot;
  private volatile LifeCycle.State state = LifeCycle.State.NEW;
  private volatile @Nullable Throwable failure;
  private volatile @Nullable LogEntryProto configuration;
  private volatile @Nullable TermIndex copiedFor;
  private volatile RaftServer.@Nullable Division division;
  private long markedIndex = -1;

  /** {@code copyFrom} brings the replica up to the store at an address. */
  RaftMachine(Replica replica, Function<String, CompletableFuture<?>> copyFrom) {
    this(replica, copyFrom, () -> false);
  }

  /** The same, but the log is not cut while {@code keepsLog} says so. */
  public RaftMachine(
      Replica replica, Function<String, CompletableFuture<?>> copyFrom, BooleanSupplier keepsLog) {
    this.keepsLog = keepsLog;
    this.replica = replica;
    this.copyFrom = copyFrom;
    resumeFromStore();
  }

  /** What has stopped this instance from writing to disk, if anything. */
  @Nullable Throwable failure() {
    return failure;
  }

  /** The leader's first entry, if a copy was made for want of it and Ratis has yet to take it. */
  @Nullable TermIndex copiedFor() {
    return copiedFor;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    division = server.getDivision(group);
    state = LifeCycle.State.RUNNING;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    apply(transaction.getLogEntry());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** Ratis also calls this for entries that are not applied yet, so the next call decides. */
  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(voters)
            .build();
    if (index == getLastAppliedTermIndex().getIndex() + 1) {
      configuration = entry;
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    LogEntryProto entry = configuration;
    apply(
        entry != null && entry.getIndex() == index && entry.getTerm() == term
            ? entry
            : LogEntryProto.newBuilder().setTerm(term).setIndex(index).build());
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    failure = cause;
  }

  @Override
  public long takeSnapshot() {
    if (keepsLog.getAsBoolean()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    TermIndex applied = getLastAppliedTermIndex();
    replica.sync();
    snapshot = new FileListSnapshotInfo(List.of(), applied.getTerm(), applied.getIndex());
    return applied.getIndex();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return snapshot;
  }

  @Override
  public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstInLog) {
    if (firstInLog.getIndex() <= replica.applied().index() + 1 && snapshot == null) {
      return CompletableFuture.completedFuture(null);
    }
    return copyFrom
        .apply(role.getFollowerInfo().getLeaderInfo().getId().getAddress())
        .thenApply(
            done -> {
              copiedFor = firstInLog;
              Position reached = replica.applied();
              return TermIndex.valueOf(reached.term(), reached.index());
            });
  }

  @Override
  public void pause() {
    copiedFor = null;
    state = LifeCycle.State.PAUSED;
  }

  @Override
  public void reinitialize() {
    resumeFromStore();
    state = LifeCycle.State.RUNNING;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return state;
  }

  private void resumeFromStore() {
    Position synced = replica.sync();
    if (synced.index() >= 0) {
      snapshot = new FileListSnapshotInfo(List.of(), synced.term(), synced.index());
      setLastAppliedTermIndex(TermIndex.valueOf(synced.term(), synced.index()));
    }
  }

  /** One sync serves all entries that wait, so a slow disk does not fall ever further behind. */
  private void markCommitted(LogEntryProto next) {
    RaftLog log = Objects.requireNonNull(division).getRaftLog();
    TermIndex last =
        Objects.requireNonNullElse(
            log.getTermIndex(log.getLastCommittedIndex()), TermIndex.valueOf(next));
    replica.mark(last);
    markedIndex = last.getIndex();
  }

  private void apply(LogEntryProto entry) {
    try {
      if (entry.getIndex() > markedIndex) {
        markCommitted(entry);
      }
      replica.apply(entry);
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
  }
}
