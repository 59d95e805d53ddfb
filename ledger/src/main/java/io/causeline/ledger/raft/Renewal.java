package io.causeline.ledger.raft;

import io.causeline.ledger.Format;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.security.MonitorTrust;
import io.causeline.ledger.security.RenewedCredentials;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the ledger's connections anew when this monitor has a new certificate. The old ones would
 * all be refused together once their authority is taken out, and Ratis keeps a refused connection.
 */
public final class Renewal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Renewal.class);

  private final RenewedCredentials credentials;
  private final String ownAddress;
  private final PeerCalls trial;
  private X509Certificate inUse;

  public Renewal(RenewedCredentials credentials, String ownAddress) {
    this.credentials = credentials;
    this.ownAddress = ownAddress;
    trial = new PeerCalls(MonitorTrust.mutualTls(credentials), Format.CURRENT);
    inUse = credentials.certificate();
  }

  /** Call it often. It may block for as long as a call takes. */
  public void follow(PeerCalls peers, @Nullable RaftInstance instance) {
    X509Certificate present = credentials.certificate();
    if (present.equals(inUse) || !works()) {
      return;
    }
    LOG.info("this monitor has a new certificate, so its ledger connects again");
    inUse = present;
    trial.hangUp();
    peers.hangUp();
    if (instance != null) {
      instance.voters().forEach(instance::reconnect);
    }
  }

  /** Connections that work are not given up for a bad certificate, or one whose key is to come. */
  private boolean works() {
    return trial
        .call(ownAddress, Call.STANDING, PeerCalls.NOTHING)
        .handle((reply, failure) -> failure == null)
        .join();
  }

  @Override
  public void close() {
    trial.close();
  }
}
