package io.causeline.agent.trace.services;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.CallStamps;
import io.causeline.recorder.CallStamps.Stamped;
import io.causeline.recorder.Read;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One end of an HTTP or gRPC call. Each part that it sends is an exit, and each that it receives is
 * an entrance. A connection orders nothing, so what its threads deliver begins a new strand.
 *
 * <p>A call to a listed host carries a stamp in its headers each way, which links those two reads.
 */
public final class Call {
  /** What a call speaks. */
  public enum Protocol {
    HTTP("(http)", Transport.HTTP_REQUEST, Transport.HTTP_RESPONSE),
    GRPC("(grpc)", Transport.GRPC_REQUEST, Transport.GRPC_RESPONSE);

    private final String thread;
    private final Transport request;
    private final Transport response;

    Protocol(String thread, Transport request, Transport response) {
      this.thread = thread;
      this.request = request;
      this.response = response;
    }

    /** Starts on a strand with no past, whatever the thread was doing. */
    public Frame beginStrand() {
      return Frame.beginRoot(thread);
    }
  }

  public static final int OK = 200;
  private static final int REDIRECT = 300;
  private static final int TIMED_OUT = 408;
  private static final int SERVER_ERROR = 500;

  /** A clock that is this many microseconds behind is that of other monitors. */
  private static final long STEPPED_BACK = 1_000_000;

  private static final AtomicLong LATEST_CLOCK = new AtomicLong();

  private static CallStamps stamps = CallStamps.NONE;

  private final Protocol protocol;
  private final boolean ofClient;
  private final @Nullable String host;

  /** A time before the client's request left, or after the server's came. 0 if it is unknown. */
  private final long requestClock;

  /** That of the one call to which every part here surely belongs; 0 if there is no such call. */
  private volatile long callsClock;

  /** What causes every part of the response: the exit of the client's latest request. */
  private volatile @Nullable OwnCarrier request;

  /** The exit of the latest request's headers, until its response has come. */
  private volatile @Nullable OwnCarrier unanswered;

  /** The exit of a request that was then held back for its credentials. One answer serves both. */
  private volatile @Nullable OwnCarrier heldBack;

  /** The end of the latest callback. The library runs one call's callbacks one after another. */
  private volatile @Nullable Completion lastCallback;

  /** The id in the request's stamp, or 0 if it has none. */
  private volatile long stampedRequest;

  /** The other end's stamp, and once that has been read, a send that the read causes. */
  private volatile @Nullable Stamped heard;

  private volatile @Nullable Completion link;

  /** The server's, as this end of a linked call knows it. See {@link Addresses}. */
  private volatile long address;

  /** A call on the same connection, whose stamp and address show who is at the other end. */
  private volatile @Nullable Call beside;

  private @Nullable OwnCarrier lastExit;
  private long lastExitsTurn;
  private long turnOwingRead;

  /** Whether the caller runs the callbacks itself, while it waits. */
  private boolean blocking;

  /** Whether a server's call has ended early, as when its client cancels it. */
  private volatile boolean cancelled;

  private Call(
      Protocol protocol,
      boolean ofClient,
      @Nullable String host,
      long requestClock,
      boolean exact) {
    callsClock = exact ? requestClock : 0;
    this.protocol = protocol;
    this.ofClient = ofClient;
    this.host = host;
    this.requestClock = requestClock;
  }

  public static void stampWith(CallStamps own) {
    stamps = own;
  }

  /**
   * Records that the running code sends a request.
   *
   * @param port 0 unless the client is known to connect to that host itself
   */
  public static Call make(Protocol protocol, @Nullable String host, int port) {
    Call call = new Call(protocol, true, host, newClock(), true);
    call.address = addressOf(host, port);
    call.request = call.recordExit();
    call.unanswered = call.request;
    return call;
  }

  private static long addressOf(@Nullable String host, int port) {
    return host != null && isListed(host) ? Addresses.called(host, port) : 0;
  }

  /** Only a call to such a host needs its port. */
  public static boolean isListed(@Nullable String host) {
    return stamps.goTo(host);
  }

  /** Notes where a request goes that was made before its address was known. */
  public void direct(@Nullable String toHost, int port) {
    address = addressOf(toHost, port);
    if (address != 0 && request != null) {
      // Its exit lacks the address. The thread that lets it leave is not among its causes.
      Frame frame = protocol.beginStrand();
      try {
        joinCauses(frame, null);
        // No byte has left by the first exit, so it ends as a redirected one does.
        recordAnswer(unanswered, REDIRECT);
        request = writeIn(frame);
        unanswered = request;
      } finally {
        Frame.leave(frame);
      }
    }
  }

  /** Notes the server's end of a linked call's connection, before its first read. */
  public void takeAt(long ownAddress) {
    address = ownAddress;
  }

  /** Records a redirected or repeated request. */
  public void makeAgain(@Nullable String toHost, int port) {
    address = addressOf(toHost, port);
    unanswered = recordExitAgain();
    stampedRequest = 0;
    heard = null;
    link = null;
  }

  /**
   * Records that the running code lets a request leave which was held back. Returns its new header,
   * or null if the old one stands.
   */
  public @Nullable String release() {
    Frame frame = Frames.current().top();
    if (!frame.hasPast() || isAtLastExit(frame)) {
      return null;
    } else if (heldBack == null) {
      heldBack = unanswered;
    }
    OwnCarrier exit = Objects.requireNonNull(recordExitAgain());
    unanswered = exit;
    return isStamped() ? stampAnew(exit, false) : null;
  }

  /**
   * Records that a library has taken an attempt's failure itself, and sends the request again.
   * Returns its new header, or null if it has none.
   *
   * @param whole whether its body is fixed
   */
  public @Nullable String retry(boolean whole) {
    boolean stamped = isStamped();
    Frame frame = beginRead();
    try {
      followLastCallback(frame);
      OwnCarrier exit = writeIn(frame);
      request = exit;
      // Attempts may overlap, so an answer does not say which of them a server has taken.
      unanswered = null;
      heldBack = null;
      return stamped ? stampAnew(exit, whole) : null;
    } finally {
      Frame.leave(frame);
    }
  }

  private String stampAnew(OwnCarrier exit, boolean whole) {
    String header = headerOf(exit, whole, 0);
    stampedRequest = exit.record;
    // The old header would hide what came after it, and one that is not valid counts as none.
    return Objects.requireNonNullElse(header, "");
  }

  /**
   * An exit after both the running code and the call so far. A library may send a request again on
   * any thread. Null if nothing comes before it.
   */
  private @Nullable OwnCarrier recordExitAgain() {
    Frame sender = Frames.current().top();
    OwnCarrier sent = sender.hasPast() ? new OwnCarrier() : null;
    if (sent != null) {
      sender.sendBuiltIn(BuiltIn.REQUEST, sent);
    }
    Frame frame = protocol.beginStrand();
    try {
      if (sent != null) {
        Waits.receive(frame, BuiltIn.REQUEST, sent.record, sent.tick, protocol.thread, true);
      }
      joinCauses(frame, link);
      followLastCallback(frame);
      request = frame.hasPast() ? writeIn(frame) : null;
      return request;
    } finally {
      Frame.leave(frame);
    }
  }

  /**
   * The header for the latest request, or null if it gets none.
   *
   * @param whole whether its body is fixed
   */
  public @Nullable String stampRequest(@Nullable String toHost, boolean whole) {
    if (!stamps.goTo(toHost)) {
      return null;
    }
    OwnCarrier known = unanswered;
    // A caller with no past has had no exit, but its response needs a stamp too.
    OwnCarrier exit = known == null ? recordExitIn(Frames.current().top()) : known;
    unanswered = exit;
    String header = headerOf(exit, whole, 0);
    stampedRequest = header == null ? 0 : exit.record;
    return header;
  }

  /** Whether the request has a stamp. */
  public boolean isStamped() {
    return stampedRequest != 0;
  }

  /** As {@link #write}, for a response's headers. Returns its stamp if the request had one. */
  public @Nullable String respond(boolean whole) {
    if (!isStamped()) {
      write();
      return null;
    }
    return headerOf(recordExitIn(Frames.current().top()), whole, stampedRequest);
  }

  private static @Nullable String headerOf(OwnCarrier exit, boolean whole, long request) {
    int cluster = Node.recorder().clusterTag();
    return Stamp.isRecord(exit.record)
        ? stamps.write(new Stamped(exit.record, exit.tick, whole), cluster, request)
        : null;
  }

  /** Notes the other end's header, for the next read. One that is not valid counts as none. */
  public void hear(@Nullable String header) {
    if (header != null && ofClient == isStamped()) {
      Stamped valid = stamps.read(header, Node.recorder().clusterTag(), stampedRequest);
      heard = valid;
      if (valid != null && !ofClient) {
        stampedRequest = valid.id();
      }
    }
  }

  /** The same for a response's last part. Its header counts only if nothing was sent after it. */
  public void hearWhole(@Nullable String header) {
    Stamped valid =
        header == null ? null : stamps.read(header, Node.recorder().clusterTag(), stampedRequest);
    if (valid != null && valid.whole() && heard == null) {
      heard = valid;
    }
  }

  /**
   * Notes a response's status. The server has then taken the request, so no later entrance can be
   * that request. But a proxy that gives up waiting may have passed it on.
   */
  public void noteStatus(int status) {
    OwnCarrier exit = unanswered;
    if (exit != null && status >= OK && status < SERVER_ERROR && status != TIMED_OUT) {
      unanswered = null;
      recordAnswer(exit, status);
      recordAnswer(heldBack, status);
      heldBack = null;
    }
  }

  private static void recordAnswer(@Nullable OwnCarrier exit, int status) {
    if (exit != null) {
      Node.recorder()
          .crossings()
          .answered(Frames.current().context, exit.record, exit.tick, status < REDIRECT);
    }
  }

  /** The client's end of a call of which only a time before its request is known, or not even 0. */
  public static Call madeSince(Protocol protocol, @Nullable String host, long clock) {
    return new Call(protocol, true, host, clock, false);
  }

  /** The server's end of a call whose request has come. */
  public static Call serve(Protocol protocol, @Nullable String header) {
    Call call = new Call(protocol, false, null, newClock(), true);
    call.hear(header);
    return call;
  }

  /** The same for only some parts of a call, or where a connection may mix up its calls. */
  public static Call servedByNow(Protocol protocol) {
    return new Call(protocol, false, null, newClock(), false);
  }

  /** The time, moved on by a microsecond where another call has it already; 0 if it is unknown. */
  private static long newClock() {
    long now = Node.recorder().now();
    return now == 0
        ? 0
        : LATEST_CLOCK.accumulateAndGet(
            now, (last, next) -> next > last || next < last - STEPPED_BACK ? next : last + 1);
  }

  /** Says that the parts which pass here are the later ones of another. */
  public void becomePartOf(Call whole) {
    callsClock = whole.callsClock;
    shareConnection(whole);
  }

  /** Says that the parts which pass here come from the same peer as another call's. */
  public void shareConnection(@Nullable Call other) {
    beside = other;
  }

  public void markBlocking() {
    blocking = true;
  }

  /** Records that the running code sends a part of the call. Call it before any byte can leave. */
  public void write() {
    var unused = recordExit();
  }

  /** Null if nothing comes before it. The last exit serves again if it says as much. */
  private @Nullable OwnCarrier recordExit() {
    Frame frame = Frames.current().top();
    if (!frame.hasPast()) {
      return null;
    }
    return isAtLastExit(frame) ? lastExit : recordExitIn(frame);
  }

  private boolean isAtLastExit(Frame frame) {
    OwnCarrier last = lastExit;
    return last != null && lastExitsTurn == frame.turn() && frame.context.isAt(last.record);
  }

  private OwnCarrier recordExitIn(Frame frame) {
    OwnCarrier exit = writeIn(frame);
    lastExit = exit;
    lastExitsTurn = frame.turn();
    return exit;
  }

  private OwnCarrier writeIn(Frame frame) {
    OwnCarrier exit = new OwnCarrier();
    Transport transport = ofClient ? protocol.request : protocol.response;
    Crossings.write(frame, transport, host, ofClient ? callsClock : requestClock, address, exit);
    return exit;
  }

  /** Records that the running code has been handed a part of the call. */
  public void read() {
    readIn(Frames.current().top());
  }

  /** The same for one byte. One entrance stands for all that are read until that code acts. */
  public void readByte() {
    Frame frame = Frames.current().top();
    if (frame.isRecorded() && turnOwingRead != frame.turn()) {
      frame.beforeNextRecord(
          () -> {
            turnOwingRead = 0;
            readIn(frame);
          });
      turnOwingRead = frame.turn();
    }
  }

  private void readIn(Frame frame) {
    if (!frame.isRecorded()) {
      return;
    }
    Transport transport = ofClient ? protocol.response : protocol.request;
    Read read = Read.ofCall(transport, host, ofClient ? requestClock : 0).within(callsClock);
    Call known = Objects.requireNonNullElse(beside, this);
    Stamped ofPeer = known.heard;
    if (ofPeer != null && known.address != 0) {
      read = read.linked(known.address, ofPeer.id());
    }
    boolean isCause = frame.traced == null || frame.traced.role != TracedActor.Role.OPAQUE;
    Stamped stamp = heard;
    boolean links = link == null;
    if (stamp != null && links) {
      frame.open();
      Node.recorder().crossings().read(frame.context, read, isCause, stamp.id(), stamp.bits());
      link = frame.pastSoFar();
    }
    // A streamed body may arrive along with its headers. Only gRPC always tells of it by itself.
    if (stamp == null || !(stamp.whole() || (links && protocol == Protocol.GRPC))) {
      Crossings.read(frame, read, isCause);
    }
  }

  /** Starts on a new strand, which has been handed a part of the call. */
  public Frame beginRead() {
    Frame frame = protocol.beginStrand();
    Completion headers = link;
    read();
    joinCauses(frame, headers);
    return frame;
  }

  /** The same for the news that a server's call is cancelled. */
  public Frame beginCancellation() {
    markCancelled();
    return beginRead();
  }

  public void markCancelled() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** A server may answer from a step that the request has not caused, so both count. */
  private void joinCauses(Frame frame, @Nullable Completion headers) {
    if (headers != null) {
      Waits.receive(frame, BuiltIn.COMPLETION, headers.record, headers.tick, "", true);
    }
    OwnCarrier asked = request;
    if (asked != null) {
      Waits.receive(frame, BuiltIn.COMPLETION, asked.record, asked.tick, "", true);
    }
  }

  private void followLastCallback(Frame frame) {
    Completion last = lastCallback;
    if (last != null) {
      Waits.receive(frame, BuiltIn.COMPLETION, last.record, last.tick, "", false);
    }
  }

  /**
   * Starts on one of the call's callbacks, which lasts until {@link #endCallback}.
   *
   * @param reads whether it tells of something that the other end has sent
   */
  public @Nullable Frame beginCallback(boolean reads) {
    if (blocking) {
      if (reads) {
        read();
      }
      return null;
    }
    Frame frame = reads ? beginRead() : protocol.beginStrand();
    followLastCallback(frame);
    return frame;
  }

  public void endCallback(@Nullable Frame frame) {
    try {
      if (frame != null) {
        lastCallback = frame.pastSoFar();
      }
    } finally {
      Frame.leave(frame);
    }
  }
}
