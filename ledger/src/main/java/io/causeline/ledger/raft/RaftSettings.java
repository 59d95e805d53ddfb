package io.causeline.ledger.raft;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where the ledger departs from Ratis's defaults. */
final class RaftSettings {
  static final SizeInBytes ENTRY_MAX = SizeInBytes.valueOf("6MB");
  static final long ELECTION_MILLIS_MIN = 1_000;

  private RaftSettings() {}

  static RaftProperties of(InetSocketAddress address, Path logDir, int entriesKept) {
    RaftProperties p = new RaftProperties();
    RaftConfigKeys.Rpc.setType(p, new GuardedGrpc());
    GrpcConfigKeys.Server.setHost(p, address.getHostString());
    GrpcConfigKeys.Server.setPort(p, address.getPort());
    GrpcConfigKeys.Server.setHeartbeatChannel(p, false);
    // Ratis would sleep for a millisecond between two messages to a follower.
    Log.Appender.setWaitTimeMin(p, TimeDuration.ZERO);
    GrpcConfigKeys.setMessageSizeMax(p, SizeInBytes.valueOf("8MB"));
    RaftServerConfigKeys.setStorageDir(p, List.of(logDir.toFile()));

    // The leader sends a heartbeat after half of the least timeout.
    Rpc.setTimeoutMin(p, millis(ELECTION_MILLIS_MIN));
    Rpc.setTimeoutMax(p, millis(1400));
    Rpc.setFirstElectionTimeoutMin(p, millis(300));
    Rpc.setFirstElectionTimeoutMax(p, millis(900));
    Rpc.setSlownessTimeout(p, millis(2000));
    // Each try of a dead follower makes a new channel, just when the others have no time to spare.
    Log.Appender.setRetryPolicy(p, "20ms,10, 200ms,10, 700ms," + Integer.MAX_VALUE);
    // By default a leader that lost its majority sits out the next 10 s of elections, a pause of
    // a minute closes the server, and no change may add as many voters as it keeps.
    // The first is also the pause of its JVM after which a leader resigns. By then the others have
    // begun an election.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(p, millis(1500));
    RaftServerConfigKeys.setCloseThreshold(p, TimeDuration.valueOf(365, TimeUnit.DAYS));
    RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(p, true);
    RaftServerConfigKeys.setStagingCatchupGap(p, 20);
    RaftServerConfigKeys.setStagingTimeout(p, millis(4000));
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, millis(1000));

    // Commit markers double the syncs, and serve only a server that restarts under its old id.
    Log.setLogMetadataEnabled(p, false);
    // Otherwise each append goes through the common pool, which on two cores starts a thread for
    // it.
    Log.setAppendEntriesComposeEnabled(p, false);
    Log.Appender.setBufferByteLimit(p, ENTRY_MAX);
    Log.Appender.setInstallSnapshotEnabled(p, false);
    Log.setSegmentSizeMax(p, SizeInBytes.valueOf(entriesKept * 2048L));
    Log.setPreallocatedSize(p, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(p, 2);
    Log.setSegmentCacheSizeMax(p, SizeInBytes.valueOf("24MB"));
    Log.setPurgeUptoSnapshotIndex(p, true);
    Log.setPurgePreservationLogNum(p, entriesKept);
    Log.setPurgeGap(p, entriesKept / 16);
    Snapshot.setAutoTriggerEnabled(p, true);
    Snapshot.setAutoTriggerThreshold(p, entriesKept / 16);
    return p;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
