package io.causeline.wire.protocol;

import io.causeline.wire.Deploy;
import io.causeline.wire.Release;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes {@link AgentMessage}s: a big-endian length of four bytes, then a body of that length,
 * which is a type byte and the fields. A hello's fields begin with a magic number, the protocol's
 * version and the release.
 */
public final class AgentMessages {
  /**
   * Monitors take agents of this version only. Raise it also when a release corrects what agents
   * record: an older agent cannot declare what it does not know that it misses.
   */
  public static final int VERSION = 6;

  public static final int LENGTH_BYTES = 4;
  public static final int MAX_BODY_BYTES = 4 << 20;

  private static final int MAGIC = 0x43534c4e;
  private static final int HELLO = 1;
  private static final int WELCOME = 2;
  private static final int REFUSED = 3;
  private static final int PLAN = 4;
  private static final int BATCH = 5;
  private static final int ACK = 6;
  private static final int PING = 7;
  private static final int PONG = 8;
  private static final int GOODBYE = 9;
  private static final int RESEND = 10;
  private static final int SEEN = 12;
  private static final int MEMBERS = 13;
  private static final int FORKS = 14;

  /** A hello from an agent that this release cannot serve. */
  public static final class OtherVersion extends ProtocolException {
    private static final long serialVersionUID = 1;

    OtherVersion(String message) {
      super(message);
    }
  }

  private AgentMessages() {}

  /** Returns the whole frame, length included. */
  public static byte[] encode(AgentMessage message) {
    if (message instanceof AgentMessage.Batch batch) {
      int length = 1 + batch.bytes().length;
      ByteBuffer whole = ByteBuffer.allocate(LENGTH_BYTES + length);
      return whole.putInt(length).put((byte) BATCH).put(batch.bytes()).array();
    }
    var bytes = new ByteArrayOutputStream(64);
    try (var out = new DataOutputStream(bytes)) {
      out.writeInt(0);
      writeBody(message, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(bytes.toByteArray()).putInt(0, bytes.size() - LENGTH_BYTES).array();
  }

  /** Reads one frame, blocking until it is complete. */
  public static AgentMessage read(DataInputStream in) throws IOException {
    int length = checkLength(in.readInt());
    byte[] body = in.readNBytes(length);
    if (body.length < length) {
      throw new EOFException("the stream ended inside a frame");
    }
    return decode(body);
  }

  /** Returns a body's length, if it is within the limits. */
  public static int checkLength(int length) throws ProtocolException {
    if (length < 1 || length > MAX_BODY_BYTES) {
      throw new ProtocolException(
          "a frame of " + length + " bytes is outside the limits of 1 to " + MAX_BODY_BYTES);
    }
    return length;
  }

  /** Decodes a body whose type was read apart. A batch keeps the array, and is not copied. */
  public static AgentMessage decode(int type, byte[] fields) throws ProtocolException {
    return type == BATCH
        ? new AgentMessage.Batch(fields)
        : decode(ByteBuffer.allocate(1 + fields.length).put((byte) type).put(fields).array());
  }

  /** Decodes a frame's body: what follows its length. */
  public static AgentMessage decode(byte[] body) throws ProtocolException {
    var in = new DataInputStream(new ByteArrayInputStream(body));
    try {
      AgentMessage message = readBody(in);
      if (in.available() > 0) {
        throw new ProtocolException("a frame has bytes after its last field");
      }
      return message;
    } catch (ProtocolException e) {
      throw e;
    } catch (IOException e) {
      throw new ProtocolException("a frame is cut short or malformed: " + e);
    }
  }

  private static void writeBody(AgentMessage message, DataOutputStream out) throws IOException {
    if (message instanceof AgentMessage.Seen seen) {
      out.writeByte(SEEN);
      out.write(seen.sighting());
    } else if (message instanceof AgentMessage.Ack ack) {
      out.writeByte(ACK);
      out.writeLong(ack.batch());
    } else if (message instanceof AgentMessage.Resend resend) {
      out.writeByte(RESEND);
      out.writeLong(resend.fromBatch());
    } else if (message instanceof AgentMessage.Ping ping) {
      out.writeByte(PING);
      out.writeLong(ping.nonce());
    } else if (message instanceof AgentMessage.Pong pong) {
      out.writeByte(PONG);
      out.writeLong(pong.nonce());
      out.writeLong(pong.time());
      out.writeLong(pong.error());
      out.writeLong(pong.heldMicros());
      out.writeByte(pong.busyness().ordinal());
    } else if (message instanceof AgentMessage.Hello hello) {
      out.writeByte(HELLO);
      out.writeInt(MAGIC);
      out.writeShort(VERSION);
      out.writeUTF(Release.NAME);
      out.writeUTF(hello.name());
      out.writeLong(hello.token());
      out.writeLong(hello.cluster());
      out.writeInt(hello.node());
      out.writeLong(hello.oldestBatch());
      out.writeLong(hello.keyPrint());
      out.writeLong(hello.micros());
      out.writeInt(hello.planVersion());
      out.writeLong(hello.earlierToken());
      out.writeUTF(hello.origin());
      out.writeLong(hello.planAppliedAt());
      out.writeBoolean(hello.bringsRemains());
      hello.deploy().write(out);
    } else if (message instanceof AgentMessage.Welcome welcome) {
      out.writeByte(WELCOME);
      out.writeLong(welcome.cluster());
      out.writeInt(welcome.node());
      out.writeLong(welcome.joinedAt());
      out.writeLong(welcome.lostThrough());
      out.writeLong(welcome.nextBatch());
      writeTexts(welcome.monitors(), out);
    } else if (message instanceof AgentMessage.Members members) {
      out.writeByte(MEMBERS);
      writeTexts(members.monitors(), out);
    } else if (message instanceof AgentMessage.Forks forks) {
      out.writeByte(FORKS);
      out.write(forks.sends());
    } else if (message instanceof AgentMessage.Refused refused) {
      out.writeByte(REFUSED);
      out.writeByte(refused.reason().ordinal());
      out.writeUTF(refused.detail());
    } else if (message instanceof AgentMessage.Plan plan) {
      out.writeByte(PLAN);
      out.writeBoolean(plan.off());
      out.writeLong(plan.keyPrint());
      out.write(plan.plan());
    } else if (message instanceof AgentMessage.Goodbye goodbye) {
      out.writeByte(GOODBYE);
      out.writeLong(goodbye.lastBatch());
      out.writeBoolean(goodbye.clean());
      out.writeLong(goodbye.time());
    }
  }

  private static void writeTexts(List<String> texts, DataOutputStream out) throws IOException {
    out.writeShort(texts.size());
    for (String text : texts) {
      out.writeUTF(text);
    }
  }

  private static AgentMessage readBody(DataInputStream in) throws IOException {
    int type = in.readUnsignedByte();
    return switch (type) {
      case BATCH -> new AgentMessage.Batch(rest(in));
      case SEEN -> new AgentMessage.Seen(rest(in));
      case ACK -> new AgentMessage.Ack(in.readLong());
      case RESEND -> new AgentMessage.Resend(in.readLong());
      case PING -> new AgentMessage.Ping(in.readLong());
      case PONG ->
          new AgentMessage.Pong(
              in.readLong(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              readOneOf(AgentMessage.Busyness.values(), "busyness", in));
      case HELLO -> readHello(in);
      case WELCOME ->
          new AgentMessage.Welcome(
              in.readLong(),
              in.readInt(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              readTexts(in));
      case MEMBERS -> new AgentMessage.Members(readTexts(in));
      case FORKS -> new AgentMessage.Forks(rest(in));
      case REFUSED ->
          new AgentMessage.Refused(
              readOneOf(AgentMessage.Reason.values(), "reason", in), in.readUTF());
      case PLAN -> {
        boolean off = in.readBoolean();
        long keyPrint = in.readLong();
        yield new AgentMessage.Plan(rest(in), off, keyPrint);
      }
      case GOODBYE -> new AgentMessage.Goodbye(in.readLong(), in.readBoolean(), in.readLong());
      default -> throw new ProtocolException("unknown frame type " + type);
    };
  }

  /** Unlike {@code readAllBytes}, this takes no 8 KiB buffer for each of thousands of frames. */
  private static byte[] rest(DataInputStream in) throws IOException {
    byte[] bytes = new byte[in.available()];
    in.readFully(bytes);
    return bytes;
  }

  private static AgentMessage.Hello readHello(DataInputStream in) throws IOException {
    if (in.readInt() != MAGIC) {
      throw new ProtocolException("the peer is not a Causeline agent");
    }
    int version = in.readUnsignedShort();
    // Only the first release's hello did not name it.
    String release = version == 1 ? "0.1.0" : in.readUTF();
    if (version != VERSION) {
      throw new OtherVersion(
          "the agent is of release %.40s and speaks protocol %d, and this monitor is of release %s and speaks protocol %d"
              .formatted(release, version, Release.NAME, VERSION));
    }
    return new AgentMessage.Hello(
        in.readUTF(),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        in.readLong(),
        in.readUTF(),
        in.readLong(),
        in.readBoolean(),
        Deploy.read(in));
  }

  private static <T> T readOneOf(T[] all, String what, DataInputStream in) throws IOException {
    int code = in.readUnsignedByte();
    if (code >= all.length) {
      throw new ProtocolException("unknown " + what + " " + code);
    }
    return all[code];
  }

  private static List<String> readTexts(DataInputStream in) throws IOException {
    List<String> texts = new ArrayList<>();
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      texts.add(in.readUTF());
    }
    return List.copyOf(texts);
  }
}
