package io.causeline.monitor.net;

import io.causeline.monitor.intake.AgentLink;
import io.causeline.monitor.intake.Intake;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import io.causeline.wire.protocol.Credentials.Access;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.ProtocolException;

/** Joins one agent's socket to the intake. It is used only on the exchange thread. */
public final class AgentConnection implements AgentLink, FrameListener {
  private final Sockets sockets;
  private final Intake intake;
  private final Channel channel;
  private boolean ended;

  private AgentConnection(Sockets sockets, Intake intake, Channel channel) {
    this.sockets = sockets;
    this.intake = intake;
    this.channel = channel;
    channel.config().setWriteBufferHighWaterMark(AgentMessages.MAX_BODY_BYTES);
  }

  /** Opens the port for agents. */
  public static void listen(Sockets sockets, String host, int port, Intake intake)
      throws IOException {
    sockets.listen(
        host,
        port,
        Access.AGENT,
        AgentMessages.MAX_BODY_BYTES,
        channel -> new AgentConnection(sockets, intake, channel));
  }

  @Override
  public void send(AgentMessage... messages) {
    if (ended || !channel.isActive()) {
      return;
    }
    // An agent that does not read is dropped, so that what waits for it stays small.
    if (channel.isWritable() || messages[0] instanceof AgentMessage.Refused) {
      ByteBuf bytes = channel.alloc().directBuffer();
      for (AgentMessage message : messages) {
        bytes.writeBytes(AgentMessages.encode(message));
      }
      sockets.write(channel, bytes);

    } else {
      sockets.fail(channel, new IOException("the agent does not read"));
      ended = true;
    }
  }

  @Override
  public void setPaused(boolean paused) {
    channel.config().setAutoRead(!paused);
  }

  @Override
  public void close() {
    if (!ended) {
      sockets.closeAfterWrites(channel);
      ended = true;
    }
  }

  @Override
  public boolean takeAtOnce(int type, byte[] body) {
    if (ended) {
      return true;
    }
    try {
      intake.received(this, AgentMessages.decode(type, body));
    } catch (AgentMessages.OtherVersion e) {
      intake.rejectUnderGap(this, String.valueOf(e.getMessage()));
    } catch (ProtocolException e) {
      intake.reject(this, String.valueOf(e.getMessage()));
    }
    return true;
  }

  @Override
  public void closed() {
    ended = true;
    intake.closed(this);
  }

  @Override
  public String toString() {
    return String.valueOf(channel.remoteAddress());
  }
}
