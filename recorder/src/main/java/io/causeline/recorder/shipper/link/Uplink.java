package io.causeline.recorder.shipper.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.causeline.recorder.base.Log;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.spool.Batches;
import io.causeline.wire.Deploy;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import io.causeline.wire.protocol.AgentMessage;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Gets one node's spool to the monitors: connects, resumes, sends what is asked for, and moves on
 * from a monitor that is dead, paused or not getting batches stored. It never blocks.
 */
public final class Uplink {
  private static final long SILENCE_MAX = MILLISECONDS.toNanos(1200);
  private static final long UNACKED_MAX = MILLISECONDS.toNanos(1500);
  private static final long READ_EVERY = MILLISECONDS.toNanos(50);
  private static final long ROUND_PAUSE = MILLISECONDS.toNanos(100);
  private static final int SLOWDOWN_MAX = 5;

  /** The node that is being sent. */
  public interface Source {
    Identity identity();

    /** For how long its events may have gone unrecorded, if it has yet to be welcomed. */
    long unheardMicros();

    /** The latest that it has recorded under; 0 if there is none. */
    int planVersion();

    /** When that version was applied; 0 if it is not known. */
    default long planAppliedAt() {
      return 0;
    }

    /** That of the node that the monitors last disowned; 0 if there is none. */
    long earlierToken();

    /** As {@link AgentMessage.Hello} has it. */
    default String origin() {
      return "";
    }

    default Deploy deploy() {
      return Deploy.UNKNOWN;
    }

    default boolean bringsRemains() {
      return false;
    }

    void welcomed(AgentMessage.Welcome welcome);

    void planned(AgentMessage.Plan plan);

    /** The addresses that the monitors have now. */
    default void membersAre(List<String> members) {}

    default void forksAre(byte[] sends) {}

    /** Null until the node has been welcomed. */
    @Nullable MeasuredClock clock();

    /** The monitors do not know the node, or no longer. */
    void disowned();

    /** Null until the spool has the node's last batch. */
    AgentMessage.@Nullable Goodbye goodbye();
  }

  /** The failure of a monitor that is slow, starting or out of touch, and may serve in a moment. */
  private static final class NotNow extends IOException {
    private static final long serialVersionUID = 1;

    NotNow(String reason) {
      super(reason);
    }
  }

  /** What the catalog must hear of. Any thread may add to it. */
  public final List<byte[]> sightings = Collections.synchronizedList(new ArrayList<>());

  private final Source source;
  private final Batches spool;
  private final Dialer dialer;
  private final MonitorList monitors;
  private final Pings pings;
  private final FirstMonitorRetry firstMonitorRetry = new FirstMonitorRetry();
  private final SideCall otherCall = new SideCall(SILENCE_MAX);
  private final RenewalCall renewalCall;

  private @Nullable MonitorCall call;
  private boolean readable;
  private boolean welcomed;
  private boolean saidGoodbye;
  private boolean finished;

  /** Whether a goodbye may have been stored. A monitor then no longer knows the node. */
  private boolean mayHaveEnded;

  private long cursor;
  private int sightingsSent;
  private long acked = -1;

  /** Another monitor may need batches that are already acknowledged, and acknowledge them anew. */
  private long ackedHere;

  private int failuresInARow;
  private int lastingFailuresInARow;
  private boolean warned;
  private long retryAt = System.nanoTime();
  private long progressAt;
  private long readAt = retryAt;
  private boolean callsOthers;
  private long otherCallAt = retryAt;

  public Uplink(Source source, Batches spool, Dialer dialer, List<String> configured) {
    this(source, spool, dialer, new MonitorList(configured, source.identity().token()));
  }

  private Uplink(Source source, Batches spool, Dialer dialer, MonitorList monitors) {
    this.source = source;
    this.spool = spool;
    this.dialer = dialer;
    this.monitors = monitors;
    pings = new Pings(spool);
    renewalCall = new RenewalCall(dialer, SILENCE_MAX);
  }

  /** A link that takes this one's place, at the same monitor, with other batches. */
  public Uplink sending(Batches others) {
    return new Uplink(source, others, dialer, monitors);
  }

  /** For a node of which the user has been told already that it reaches no monitor. */
  public void skipWarning() {
    warned = true;
  }

  /** The last batch that three monitors hold; -1 if none. */
  public long acked() {
    return acked;
  }

  /** Whether every monitor has been tried since one last worked. */
  public boolean allFailed() {
    return failuresInARow >= monitors.size();
  }

  /** Whether every monitor is down or rejects this node, so that a short wait will not help. */
  public boolean noneWillServe() {
    return allFailed() && lastingFailuresInARow >= monitors.size();
  }

  /** Whether a monitor has taken the goodbye. */
  public boolean finished() {
    return finished;
  }

  public boolean isConnected() {
    return welcomed;
  }

  /** Ignores the socket until the next {@link #work}. */
  public void mute() {
    firstMonitorRetry.cancel();
    renewalCall.cancel();
    otherCall.cancel();
    if (call != null) {
      call.mute();
    }
  }

  public void socketReady() {
    readable = true;
  }

  /** Does what can be done now. Reading comes first, so a pause of this JVM is not a timeout. */
  public void work(long now) {
    try {
      if (call == null && !finished && now - retryAt >= 0) {
        call = new MonitorCall(dialer, this, monitors.current(), now);
      }
      if (call != null) {
        converse(call, now);
        checkHealth(call, now);
        considerHome(now);
        considerRenewal(now);
      }
      callOthers(now);
    } catch (IOException | IllegalArgumentException | WireException e) {
      AgentMessage.Goodbye goodbye = source.goodbye();
      if (saidGoodbye && goodbye != null && e instanceof EOFException) {
        // A monitor that dies hangs up too. Only a clean exit is also told by the last batch.
        finished = goodbye.clean();
        disconnect();
        dialer.selector().wakeup();
      } else {
        failOver(now, e);
      }
    }
  }

  private void converse(MonitorCall with, long now) throws IOException {
    FrameSocket connection = with.connection(this::hello);
    if (connection == null) {
      return;
    }
    if (readable || now - readAt >= 0) {
      readable = false;
      readAt = now + READ_EVERY;
      for (AgentMessage message : connection.receive()) {
        handle(with, message, now);
      }
    }
    transmit(connection, now);
    // An acknowledgement can wait for the next batch. Each waking takes a core for a while.
    connection.wakeOn(
        !welcomed || pings.isWaiting() || ackedHere < 0 || source.goodbye() != null, true);
  }

  private AgentMessage.Hello hello() {
    Identity identity = source.identity();
    MeasuredClock clock = source.clock();
    long time = clock == null || clock.samples() == 0 ? 0 : clock.now();
    long micros = identity.node() == 0 ? source.unheardMicros() : time;
    return identity.hello(
        spool.oldest(),
        micros,
        source.planVersion(),
        source.earlierToken(),
        source.origin(),
        source.planAppliedAt(),
        source.bringsRemains() && !mayHaveEnded,
        source.deploy());
  }

  private void handle(MonitorCall from, AgentMessage message, long now) throws IOException {
    from.heardAt = now;
    MeasuredClock clock = source.clock();
    if (message instanceof AgentMessage.Refused refused) {
      refused(refused);
    } else if (message instanceof AgentMessage.Welcome welcome && !welcomed) {
      welcome(welcome, now);
    } else if (!welcomed || clock == null) {
      throw new ProtocolException("it did not begin with a welcome");
    } else if (message instanceof AgentMessage.Ack ack) {
      acknowledge(Math.min(ack.batch(), spool.next() - 1), now);
    } else if (message instanceof AgentMessage.Pong pong) {
      pings.answered(pong, clock, now);
    } else if (message instanceof AgentMessage.Plan plan) {
      source.planned(plan);
    } else if (message instanceof AgentMessage.Members members) {
      firstMonitorRetry.cancel();
      learn(members.monitors(), source.identity().node());
    } else if (message instanceof AgentMessage.Forks forks) {
      source.forksAre(forks.sends());
    } else if (message instanceof AgentMessage.Resend resend) {
      cursor = Math.min(cursor, resend.fromBatch());
    }
  }

  private void learn(List<String> members, int node) {
    monitors.learn(members, node);
    source.membersAre(members);
  }

  private void refused(AgentMessage.Refused refused) throws IOException {
    // A monitor that takes a goodbye hangs up with no answer.
    boolean hadEndedBefore = saidGoodbye && source.bringsRemains();
    if (refused.reason() == AgentMessage.Reason.UNKNOWN_NODE && mayHaveEnded && !hadEndedBefore) {
      finished = true;
    } else if (refused.reason() == AgentMessage.Reason.UNKNOWN_NODE) {
      acked = -1;
      pings.reset();
      source.disowned();
    }
    if (refused.reason() == AgentMessage.Reason.REJECTED) {
      throw new ProtocolException(refused.detail());
    }
    throw new NotNow(refused.detail());
  }

  private void welcome(AgentMessage.Welcome welcome, long now) throws IOException {
    Identity own = source.identity();
    boolean same = welcome.cluster() == own.cluster() && welcome.node() == own.node();
    if (welcome.node() < 1 || (own.node() != 0 && !same)) {
      throw new ProtocolException("it took this node for another");
    }
    source.welcomed(welcome);
    learn(welcome.monitors(), welcome.node());
    welcomed = true;
    cursor = Math.min(welcome.nextBatch(), spool.next());
    ackedHere = -1;
    sightingsSent = 0;
    progressAt = now;
    pings.connected(now);
  }

  private void acknowledge(long batch, long now) {
    if (batch > ackedHere) {
      ackedHere = batch;
      progressAt = now;
    }
    if (batch > acked) {
      acked = batch;
      failuresInARow = 0;
      if (warned) {
        warned = false;
        Log.warn("reached monitor " + monitors.current());
      }
    }
  }

  private void transmit(FrameSocket to, long now) throws IOException {
    MeasuredClock clock = source.clock();
    if (!to.flush() || !welcomed || clock == null || saidGoodbye) {
      return;
    }
    AgentMessage.Ping ping = pings.due(clock, now);
    if (ping != null) {
      to.send(ping);
    }
    cursor = Math.max(cursor, spool.oldest());
    // A few at a time, so that a long resend does not keep the sender from the rings.
    for (int left = 16; to.flush() && hasBacklog() && left > 0; ) {
      for (int together = 0;
          together < Slices.IN_A_LONG_ROUND && hasBacklog();
          together++, left--) {
        to.send(new AgentMessage.Batch(spool.get(cursor++)));
      }
    }
    for (int left = 256; to.flush() && sightingsSent < sightings.size() && left > 0; left--) {
      to.send(new AgentMessage.Seen(sightings.get(sightingsSent++)));
    }
    AgentMessage.Goodbye goodbye = source.goodbye();
    if (goodbye != null
        && cursor == spool.next()
        && sightingsSent == sightings.size()
        && (acked >= goodbye.lastBatch() || isEmpty())) {
      to.send(goodbye);
      to.flush();
      saidGoodbye = true;
      mayHaveEnded = true;
    }
  }

  private boolean isEmpty() {
    return spool.oldest() == spool.next();
  }

  /** Whether there are batches to send as soon as the socket takes them. */
  public boolean hasBacklog() {
    return welcomed && cursor < pings.confirmed();
  }

  private void checkHealth(MonitorCall with, long now) throws IOException {
    // On a machine so loaded that every monitor seems dead, patience has to grow.
    int slowdown = Math.min(SLOWDOWN_MAX, 1 + failuresInARow / monitors.size());
    if (now - with.heardAt > SILENCE_MAX * slowdown) {
      throw new NotNow("it does not answer");
    }
    if (!welcomed) {
      return;
    }
    if (acked == (pings.holdsBack() ? pings.confirmed() : spool.next()) - 1) {
      progressAt = now;
    } else if (now - progressAt > UNACKED_MAX * slowdown) {
      throw new IOException("it acknowledges nothing");
    }
  }

  /** Moves to the node's own monitor, but only once that one has said welcome. */
  private void considerHome(long now) throws IOException {
    if (!welcomed || ackedHere < 0 || failuresInARow > 0 || source.goodbye() != null) {
      firstMonitorRetry.cancel();
      return;
    }
    if (monitors.isHome()) {
      firstMonitorRetry.atHome();
      return;
    }
    moveTo(
        firstMonitorRetry.work(
            now, () -> new MonitorCall(dialer, this, monitors.home(), now), this::hello),
        now);
  }

  private void considerRenewal(long now) throws IOException {
    MonitorCall open = call;
    if (open == null || !welcomed || source.goodbye() != null) {
      renewalCall.cancel();
      return;
    }
    moveTo(
        renewalCall.work(
            now, open, () -> new MonitorCall(dialer, this, open.monitor, now), this::hello),
        now);
  }

  /**
   * An outage's gap ends 3 s after it. So a JVM that has not joined goes on calling the other
   * monitors, however long it waits for one. See journal/decisions/outage-gaps.md.
   */
  private void callOthers(long now) throws IOException {
    callsOthers |= call != null && now - call.heardAt > SILENCE_MAX;
    callsOthers &= source.identity().node() == 0 && monitors.size() > 1;
    if (!callsOthers) {
      otherCall.cancel();
      return;
    }
    if (!otherCall.isOpen() && now - otherCallAt >= 0) {
      otherCallAt = now + ROUND_PAUSE;
      otherCall.begin(new MonitorCall(dialer, this, monitors.another(), now));
    }
    moveTo(otherCall.work(now, this::hello), now);
  }

  private void moveTo(SideCall.@Nullable Arrival arrival, long now) throws IOException {
    if (arrival != null) {
      disconnect();
      monitors.goTo(arrival.call().monitor);
      call = arrival.call();
      for (AgentMessage message : arrival.messages()) {
        handle(call, message, now);
      }
      converse(call, now);
    }
  }

  private void failOver(long now, Exception cause) {
    hangUp();
    if (finished) {
      return;
    }
    failuresInARow++;
    lastingFailuresInARow = cause instanceof NotNow ? 0 : lastingFailuresInARow + 1;
    boolean misconfigured = cause instanceof ProtocolException || cause instanceof SSLException;
    if (!warned && (misconfigured || allFailed())) {
      warned = true;
      boolean mayLackTls = cause instanceof EOFException && dialer.credentials() == null;
      String who = source.identity().name();
      Log.warn(
          who
              + " cannot use monitor "
              + monitors.current()
              + ": "
              + cause.getMessage()
              + (mayLackTls ? " (if it uses TLS, give the agent credentials=FOLDER)" : "")
              + ". The application runs on, and the agent keeps trying");
    }
    if (monitors.isHome()) {
      firstMonitorRetry.leftHome(now);
    }
    monitors.advance();
    int rounds = failuresInARow / monitors.size();
    boolean roundEnded = failuresInARow % monitors.size() == 0;
    retryAt = now + (roundEnded ? ROUND_PAUSE * Math.min(rounds, SLOWDOWN_MAX) : 0);
    dialer.selector().wakeup();
  }

  public void disconnect() {
    otherCall.cancel();
    hangUp();
  }

  private void hangUp() {
    firstMonitorRetry.cancel();
    renewalCall.cancel();
    if (call != null) {
      call.hangUp();
      call = null;
    }
    welcomed = false;
    saidGoodbye = false;
  }
}
