package io.causeline.recorder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.LossCause;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Damaged input is either read or refused by name. Any other exception fails these tests. */
class DecoderFuzzTest {
  private static final int CASES = Integer.getInteger("fuzz.cases", 100_000);
  private static final CapturePlan PLAN =
      RecorderTest.plan(
          1,
          List.of(new CapturePlan.Kind("Gate", CapturePlan.By.NAME, "D-*")),
          new Capture(EventKind.SEND, "Gate", "Order", List.of("id", "name", "price", "absent")));
  private static final List<AgentMessage> MESSAGES =
      List.of(
          new AgentMessage.Hello("dock-1", 1, 2, 3, 4, 5, 0, 0, 0),
          new AgentMessage.Welcome(1, 2, 3, 4, 5, List.of("a:1", "b:2")),
          new AgentMessage.Refused(AgentMessage.Reason.REJECTED, "no"),
          new AgentMessage.Plan(PLAN.encode(), true, 5),
          new AgentMessage.Batch(new byte[] {1, 2, 3}),
          new AgentMessage.Members(List.of("a:1")),
          new AgentMessage.Ack(1),
          new AgentMessage.Resend(1),
          new AgentMessage.Ping(1),
          new AgentMessage.Pong(1, 2, 3),
          new AgentMessage.Goodbye(1, true, 2));

  private record Order(long id, String name, double price) {}

  private final Random random = new Random(1);

  private interface Decoder {
    void decode(byte[] bytes) throws IOException;
  }

  @Test
  void messagesSurviveARoundTrip() throws IOException {
    for (AgentMessage message : MESSAGES) {
      assertThat(readMessage(AgentMessages.encode(message)))
          .usingRecursiveComparison()
          .isEqualTo(message);
    }
  }

  @Test
  void anotherVersionOrAHugeFrameIsRefusedByName() {
    byte[] hello = AgentMessages.encode(MESSAGES.get(0));
    hello[10] = 9;
    assertThatExceptionOfType(ProtocolException.class)
        .isThrownBy(() -> readMessage(hello))
        .withMessageContaining("protocol 9");
    assertThatExceptionOfType(ProtocolException.class)
        .isThrownBy(() -> readMessage(new byte[] {'G', 'E', 'T', ' '}))
        .withMessageContaining("outside the limits");
  }

  @Test
  void damagedFrames() throws IOException {
    fuzz(MESSAGES.stream().map(AgentMessages::encode).toList(), DecoderFuzzTest::readMessage);
  }

  @Test
  void damagedPlans() throws IOException {
    fuzz(List.of(PLAN.encode()), CapturePlan::decode);
  }

  @Test
  void damagedBatches() throws IOException {
    List<byte[]> batches = new ArrayList<>();
    MemoryNode node = new MemoryNode(2, PLAN, 64, () -> 1_000_000, batches::add);
    Context context = new Context();
    ActorState dock = new ActorState(null, "D-1", null, () -> "");
    for (int step = 0; step < 8; step++) {
      node.recorder().step(context, dock, "tick", Stamp.record(1 + step % 2, 0), Stamp.tick(9, 1));
      node.recorder().send(context, new Order(Long.MIN_VALUE >> step, "crate", step / 4.0));
    }
    node.recorder().loss(LossCause.Kind.HOOK_FAILED, "a reason");
    node.recorder().peerGone(4);
    node.flush();
    fuzz(batches, DecoderFuzzTest::readBatch);
  }

  private void fuzz(List<byte[]> seeds, Decoder decoder) throws IOException {
    int refused = 0;
    for (int round = 0; round < CASES; round++) {
      try {
        decoder.decode(damage(seeds.get(round % seeds.size())));
      } catch (WireException | ProtocolException | EOFException expected) {
        refused++;
      }
    }
    assertThat(refused).isStrictlyBetween(CASES / 10, CASES);
  }

  private byte[] damage(byte[] seed) {
    int length = random.nextInt(8) == 0 ? 1 + random.nextInt(seed.length + 8) : seed.length;
    byte[] bytes = Arrays.copyOf(seed, length);
    for (int hits = 1 + random.nextInt(3); hits > 0; hits--) {
      int at = random.nextInt(length);
      if (random.nextInt(4) == 0) {
        // A run of continuation bits makes a huge number.
        Arrays.fill(bytes, at, Math.min(length, at + 1 + random.nextInt(10)), (byte) 0xFF);
      } else {
        bytes[at] = (byte) random.nextInt(random.nextBoolean() ? 16 : 256);
      }
    }
    return bytes;
  }

  private static AgentMessage readMessage(byte[] bytes) throws IOException {
    return AgentMessages.read(new DataInputStream(new ByteArrayInputStream(bytes)));
  }

  private static void readBatch(byte[] batch) {
    new Transcript().add(batch);
  }
}
