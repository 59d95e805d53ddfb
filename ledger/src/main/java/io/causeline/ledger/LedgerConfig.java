package io.causeline.ledger;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;

/**
 * How to run one monitor's ledger.
 *
 * @param dir for this ledger alone
 * @param self the ledger listens on the port of its {@code ledgerAddress}
 * @param founders the first five vote. A new cluster is formed only when those are up, none has any
 *     data and one {@linkplain Ledger#allowFounding may found it}; later they are just the first
 *     places to ask for the cluster. A monitor that is added later is not among them.
 * @param credentials a monitor's credentials folder; needed off loopback
 * @param clock microseconds of cluster time; the leader's stamps each entry
 * @param listeningSince the cluster time since which some monitor has always taken agents, or
 *     {@code Long.MAX_VALUE} if none does; the leader's goes in each entry
 * @param bind the host to listen on, if not that of its own address
 */
public record LedgerConfig(
    Path dir,
    Member self,
    List<Member> founders,
    @Nullable Path credentials,
    LongSupplier clock,
    LongSupplier listeningSince,
    @Nullable String bind) {

  /** Listens on the host of its own address. */
  public LedgerConfig(
      Path dir,
      Member self,
      List<Member> founders,
      @Nullable Path credentials,
      LongSupplier clock) {
    this(dir, self, founders, credentials, clock, () -> 0, null);
  }

  public InetSocketAddress listenAddress() {
    InetSocketAddress own = NetUtils.createSocketAddr(self.ledgerAddress());
    return bind == null ? own : new InetSocketAddress(bind, own.getPort());
  }
}
