package io.causeline.agent.hooks;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Quiet;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.remoting.FrameBuffer;
import io.causeline.agent.trace.remoting.Links;
import io.causeline.agent.trace.remoting.Peer;
import io.causeline.agent.trace.remoting.StampEntry;
import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.This;
import io.causeline.agent.weave.Hook;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Remoting. Envelopes are pooled, so each hook overwrites the stamp whether it has one or not. */
public final class ArteryHooks {
  private static final String ASSOCIATION = "remote.artery.Association";
  private static final String OUTBOUND = "remote.artery.ReusableOutboundEnvelope";
  private static final String INBOUND = "remote.artery.ReusableInboundEnvelope";

  private ArteryHooks() {}

  private static Object systemOf(Object association) {
    return Reflect.call(association, "transport", "system");
  }

  /** The send happens here, even if the peer is quarantined and no envelope is ever made. */
  @Hook(in = ASSOCIATION, method = "send")
  public static final class RemoteSend extends LeavesTransport {
    @OnMethodEnter
    public static Object enter(@Argument(0) Object message) {
      return Lane.sendAway(message);
    }
  }

  @Hook(in = OUTBOUND, method = "init")
  public static final class Outbound {
    @OnMethodExit
    public static void exit(@This Parcel envelope) {
      Lane.stampOutbound(envelope);
    }
  }

  /** System messages are copied, to be sent again until they are acknowledged. */
  @Hook(in = OUTBOUND, method = "copy")
  public static final class OutboundCopy extends Leaves {
    @OnMethodEnter
    public static Frame enter(@This Carrier original) {
      return Frame.relay(original);
    }
  }

  @Hook(in = "remote.MessageSerializer$", method = "serializeForArtery")
  public static final class Encode {
    @OnMethodExit
    @DontInline
    public static void exit(@Argument(1) Object envelope, @Argument(3) FrameBuffer buffer) {
      Recorder recorder = Node.recorder();
      if (recorder.nodeId() != StampEntry.NO_NODE && envelope instanceof Carrier stamp) {
        StampEntry.write(
            buffer.byteBuffer(),
            recorder.clusterTag(),
            recorder.nodeId(),
            recorder.forPeer(stamp.causelineRecord()),
            stamp.causelineTick());
      }
    }
  }

  @Hook(in = INBOUND, method = "init")
  public static final class Decode {
    @OnMethodExit
    @DontInline
    public static void exit(
        @This Carrier envelope,
        @Argument(2) long peerUid,
        @Argument(6) @Nullable FrameBuffer buffer,
        @Argument(7) @Nullable Object association) {
      envelope.causelineCarry(Stamp.NONE, 0, null);
      if (buffer != null) {
        Peer.heard(association, peerUid, buffer.byteBuffer(), envelope);
      }
    }
  }

  @Hook(in = "remote.artery.MessageDispatcher", method = "dispatch")
  public static final class Dispatch {
    @OnMethodEnter
    @DontInline
    public static Object enter(@Argument(0) Parcel envelope) {
      if (MessageClasses.isCarrier(envelope.causelineMessage())) {
        Carrier signal = (Carrier) envelope.causelineMessage();
        signal.causelineCarry(
            envelope.causelineRecord(),
            envelope.causelineTick(),
            signal.causelinePayload() == BuiltIn.DEATH_NOTICE ? BuiltIn.DEATH_NOTICE : null);
      }
      return Lane.arrive(envelope);
    }

    @OnMethodExit(onThrow = true)
    public static void exit(@Enter @Nullable Object entered) {
      Lane.leaveArrival(entered);
    }
  }

  /** What a connection tells one of Artery's stages is only bytes. */
  @Hook(in = "stream.impl.io.TcpConnectionStage$TcpStreamLogic", method = "preStart")
  public static final class OpenSocket {
    @OnMethodExit
    public static void exit(@This Object stage) {
      if (Lane.isInQuietActor()) {
        ((Quiet) Reflect.call(stage, "stageActor", "ref")).causelineQuiet(true);
      }
    }
  }

  @Hook(in = ASSOCIATION, method = "completeHandshake")
  public static final class Handshake {
    @OnMethodEnter
    public static void enter(@This Holder association, @Argument(0) Object peer) {
      long uid = (Long) Reflect.call(peer, "uid");
      Peer.associated(
          systemOf(association), association, uid, Reflect.call(peer, "address").toString());
    }
  }

  @Hook(in = ASSOCIATION, method = "quarantine", arity = 3)
  public static final class Quarantine {
    @OnMethodExit
    public static void exit(@This Object association, @Argument(1) Object uid) {
      // Artery ignores a request that comes before the handshake is complete.
      if (Reflect.orNull(uid) instanceof Long known
          && (Boolean) Reflect.call(association, "associationState", "isQuarantined")) {
        Peer.quarantined(systemOf(association), known);
      }
    }
  }

  /** It comes after the system's guardians have stopped, and so after its remoting has. */
  @Hook(in = "actor.ActorSystemImpl", method = "stopScheduler")
  public static final class SystemEnded {
    @OnMethodEnter
    public static void enter(@This Object system) {
      Links.ended(system);
    }
  }

  @Hook(in = "cluster.ClusterRemoteWatcher", method = "memberRemoved")
  public static final class MemberRemoved {
    @OnMethodEnter
    public static void enter(
        @This Object watcher, @Argument(0) Object member, @Argument(1) Object status) {
      Object system = Reflect.call(watcher, "cluster", "system");
      long uid = (Long) Reflect.call(member, "uniqueAddress", "longUid");
      // A node that shuts down announces the removal of every member, from its own view only.
      if ((Boolean) Reflect.call(watcher, "cluster", "isTerminated")) {
        Peer.left(system, uid);
      } else {
        Peer.removed(system, uid, List.of("Down", "Exiting").contains(status.toString()));
      }
    }
  }
}
