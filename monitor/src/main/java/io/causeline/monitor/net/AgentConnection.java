package io.causeline.monitor.net;

import io.causeline.monitor.intake.AgentLink;
import io.causeline.monitor.intake.Intake;
import io.causeline.wire.protocol.Credentials.Access;
import io.causeline.wire.protocol.Frame;
import io.causeline.wire.protocol.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.ProtocolException;

/** Joins one agent's socket to the intake. It is used only on the exchange thread. */
public final class AgentConnection implements AgentLink, FrameListener {
  private final Transport transport;
  private final Intake intake;
  private final Channel channel;
  private boolean ended;

  private AgentConnection(Transport transport, Intake intake, Channel channel) {
    this.transport = transport;
    this.intake = intake;
    this.channel = channel;
    channel.config().setWriteBufferHighWaterMark(Frames.MAX_BODY_BYTES);
  }

  /** Opens the port for agents. */
  public static void listen(Transport transport, String host, int port, Intake intake)
      throws IOException {
    transport.listen(
        host,
        port,
        Access.AGENT,
        Frames.MAX_BODY_BYTES,
        channel -> new AgentConnection(transport, intake, channel));
  }

  @Override
  public void send(Frame... frames) {
    if (ended || !channel.isActive()) {
      return;
    }
    // An agent that does not read is dropped, so that what waits for it stays small.
    if (channel.isWritable() || frames[0] instanceof Frame.Refused) {
      ByteBuf bytes = channel.alloc().directBuffer();
      for (Frame frame : frames) {
        bytes.writeBytes(Frames.encode(frame));
      }
      transport.write(channel, bytes);

    } else {
      transport.fail(channel, new IOException("the agent does not read"));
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
      transport.closeAfterWrites(channel);
      ended = true;
    }
  }

  @Override
  public boolean takeAtOnce(int type, byte[] body) {
    if (ended) {
      return true;
    }
    try {
      intake.received(this, Frames.decode(type, body));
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
