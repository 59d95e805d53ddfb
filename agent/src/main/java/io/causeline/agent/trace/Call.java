package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Read;
import io.causeline.wire.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One end of an HTTP or gRPC call. Each part that it sends is an exit, and each that it receives is
 * an entrance. A connection orders nothing, so what its threads deliver begins a new strand.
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
  private static final int TIMED_OUT = 408;
  private static final int SERVER_ERROR = 500;

  private final Protocol protocol;
  private final boolean ofClient;
  private final @Nullable String host;

  /** A time before the client's request left, or after the server's came. 0 if it is unknown. */
  private final long requestClock;

  /** The client's first exit, which causes every part of the response. */
  private @Nullable Slot request;

  /** The exit of the latest request's headers, until its response has come. */
  private volatile @Nullable Slot unanswered;

  /** The end of the latest callback. The library runs one call's callbacks one after another. */
  private volatile @Nullable Completion lastCallback;

  private long lastExit;
  private long lastExitsTurn;

  /** Whether the caller runs the callbacks itself, while it waits. */
  private boolean blocking;

  private Call(Protocol protocol, boolean ofClient, @Nullable String host, long requestClock) {
    this.protocol = protocol;
    this.ofClient = ofClient;
    this.host = host;
    this.requestClock = requestClock;
  }

  /** Records that the running code sends a request. */
  public static Call make(Protocol protocol, @Nullable String host) {
    Call call = madeSince(protocol, host, Node.recorder().now());
    call.request = call.recordExit();
    call.unanswered = call.request;
    return call;
  }

  /** Records a redirected or repeated request. */
  public void makeAgain() {
    unanswered = recordExit();
  }

  /**
   * Notes a response's status. The server has then taken the request, so no later entrance can be
   * that request. But a proxy that gives up waiting may have passed it on.
   */
  public void noteStatus(int status) {
    Slot exit = unanswered;
    if (exit != null && status >= OK && status < SERVER_ERROR && status != TIMED_OUT) {
      unanswered = null;
      Node.recorder().crossings().answered(Frames.current().context, exit.record, exit.tick);
    }
  }

  /** The client's end of a call of which only a time before its request is known, or not even 0. */
  public static Call madeSince(Protocol protocol, @Nullable String host, long clock) {
    return new Call(protocol, true, host, clock);
  }

  /** The server's end of a call whose request has come. */
  public static Call serve(Protocol protocol) {
    return new Call(protocol, false, null, Node.recorder().now());
  }

  public void markBlocking() {
    blocking = true;
  }

  /** Records that the running code sends a part of the call. Call it before any byte can leave. */
  public void write() {
    var unused = recordExit();
  }

  /** Null if nothing comes before it, or if the last exit says as much. */
  private @Nullable Slot recordExit() {
    Frame frame = Frames.current().top();
    if (!frame.hasPast()
        || (lastExitsTurn == frame.turn() && Node.recorder().isFresh(frame.context, lastExit))) {
      return null;
    }
    Slot exit = new Slot();
    Transport transport = ofClient ? protocol.request : protocol.response;
    Crossings.write(frame, transport, host, ofClient ? 0 : requestClock, exit);
    lastExit = exit.record;
    lastExitsTurn = frame.turn();
    return exit;
  }

  /** Records that the running code has been handed a part of the call. */
  public void read() {
    Frame frame = Frames.current().top();
    if (frame.isRecorded()) {
      Transport transport = ofClient ? protocol.response : protocol.request;
      boolean traced = frame.cell == null || frame.cell.role != Cell.Role.OPAQUE;
      Crossings.read(frame, Read.ofCall(transport, host, ofClient ? requestClock : 0), traced);
    }
  }

  /** Starts on a new strand, which has been handed a part of the call. */
  public Frame beginRead() {
    Frame frame = protocol.beginStrand();
    read();
    if (request != null) {
      Waits.receive(frame, BuiltIn.COMPLETION, request.record, request.tick, "", true);
    }
    return frame;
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
    Completion last = lastCallback;
    if (last != null) {
      Waits.receive(frame, BuiltIn.COMPLETION, last.record, last.tick, "", false);
    }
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
