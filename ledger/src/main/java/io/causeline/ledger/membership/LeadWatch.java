package io.causeline.ledger.membership;

import io.causeline.ledger.group.Voter;
import io.causeline.ledger.raft.Callers;
import io.causeline.ledger.raft.RaftInstance;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up the lead when this monitor holds the cluster up. The cause may be a disk that hangs, so
 * it has a thread of its own, which must never touch the disk or wait for an answer.
 */
public final class LeadWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LeadWatch.class);

  private final Supplier<@Nullable RaftInstance> instance;
  private final Callers callers;

  LeadWatch(Supplier<@Nullable RaftInstance> instance, Callers callers) {
    this.instance = instance;
    this.callers = callers;
  }

  /** Call it at every calm tick. */
  public void check() {
    RaftInstance current = instance.get();
    if (current == null || !current.entered()) {
      callers.onFollowing();
      return;
    }
    try {
      current.resignIfStalled();
      if (current.leading()) {
        handOnIfUnreachable(current);
      } else {
        callers.onFollowing();
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("the instance is ending, and its lead with it", e);
    }
  }

  /** If this monitor leads, and another voter could, that one takes over. */
  public void resign() {
    RaftInstance current = instance.get();
    try {
      if (current != null) {
        current.resign();
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("the lead could not be handed on", e);
    }
  }

  private void handOnIfUnreachable(RaftInstance leader) throws IOException {
    Voter successor = callers.successorOf(leader).orElse(null);
    if (successor != null) {
      leader.handLeadTo(successor.id());
      // The log may be on the disk that hangs, so it comes second.
      LOG.warn("some monitors cannot call this one, so it hands the lead to {}", successor.name());
    }
  }
}
