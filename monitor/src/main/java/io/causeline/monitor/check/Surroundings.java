package io.causeline.monitor.check;

import io.causeline.ledger.Ledger;
import io.causeline.monitor.log.BatchLog;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.PeerLinks;
import io.causeline.monitor.peer.Peers;
import java.util.function.LongSupplier;

/**
 * What the two halves of a monitor share: the one that moves batches and the one that checks them.
 * All their I/O and time come through here, so a simulation can run them unchanged.
 *
 * @param monotonic microseconds from any origin
 */
public record Surroundings(
    LongSupplier monotonic,
    ClusterClock clock,
    Ledger ledger,
    Outages outages,
    Rulebook rulebook,
    BatchLog log,
    Peers peers,
    PeerLinks links,
    Counters counters) {}
