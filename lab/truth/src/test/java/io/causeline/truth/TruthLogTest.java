package io.causeline.truth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TruthLogTest {
  private static final Schema SCHEMA = new Schema();
  private static final MessageType LOAD =
      SCHEMA.message(
          "freight.Truck$Load",
          Field.number("weight"),
          Field.prefixed("truck", "T-"),
          Field.oneOf("service", "SLOW", "FAST"),
          Field.flag("paid"));
  private static final ActorKind TRUCK = SCHEMA.entity("Truck", Field.prefixed("id", "T-"));

  @TempDir Path folder;

  @Test
  void yieldsASendBeforeItsReceiveEvenWhenClocksDisagree() throws IOException {
    try (TruthLog ahead = TruthLog.create(folder, 5, "ahead", SCHEMA, () -> 2_000);
        TruthLog behind = TruthLog.create(folder, 0, "behind", SCHEMA, () -> 1_000)) {
      int truck = behind.start(TRUCK, 9);
      behind.receive(truck, ahead.rootSend(LOAD, Long.MIN_VALUE, 9, 1, 1));
      int timer = behind.continuation(truck, behind.send(truck, Schema.TIMER));
      behind.receive(truck, behind.send(timer, LOAD, 7, 9, 0, 0));
      behind.receive(truck, EventIds.of(77, 1));
    }
    List<String> seen = new ArrayList<>();
    Truth.open(folder)
        .forEachInCausalOrder(
            event ->
                seen.add(
                    event.kind()
                        + (event.continuation() ? "~" : " ")
                        + event.step()
                        + event.values()));
    assertThat(seen)
        .containsExactly(
            "START 0[]",
            "ROOT 0[-9223372036854775808, T-9, FAST, true]",
            "RECEIVE 1[-9223372036854775808, T-9, FAST, true]",
            "SEND 1[]",
            "STRAND~1[]",
            "SEND~1[7, T-9, SLOW, false]",
            "RECEIVE 2[7, T-9, SLOW, false]",
            "RECEIVE 3[]");
  }

  @Test
  void holdsEveryRecordOfManyThreadsWithoutBeingClosed() throws IOException {
    int messagesPerThread = 300_000;
    try (TruthLog log = TruthLog.create(folder, 0, "busy", SCHEMA, TruthClock.local(folder))) {
      IntStream.range(0, 4)
          .parallel()
          .forEach(
              thread -> {
                int truck = log.start(TRUCK, thread);
                for (int i = 0; i < messagesPerThread; i++) {
                  log.receive(truck, log.send(truck, LOAD, i, thread, 0, 0));
                }
              });
      long[] sent = new long[4];
      long[] lastSend = new long[4];
      Cursor cursor = Truth.open(folder).nodes().get(0).cursor();
      while (cursor.next()) {
        if (cursor.kind() == EventKind.SEND) {
          sent[cursor.lane()] += cursor.value(0) == sent[cursor.lane()] ? 1 : 0;
          lastSend[cursor.lane()] = cursor.id();
        } else if (cursor.kind() == EventKind.RECEIVE) {
          assertThat(cursor.cause()).isEqualTo(lastSend[cursor.lane()]);
        }
      }
      assertThat(sent).containsOnly(messagesPerThread);
    }
  }

  @Test
  void refusesAFileThatIsNoLog() throws IOException {
    Files.writeString(folder.resolve("node-1.truth"), "this is something else");
    assertThatThrownBy(() -> Truth.open(folder)).hasMessageContaining("is not a ground-truth log");
  }

  @Test
  void followsATimeServerWithinTheErrorThatItStates() throws IOException {
    TruthClock remote = () -> System.nanoTime() / 1_000 + 123_000_000_000L;
    var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var server = new TimeServer(loopback, remote)) {
      TruthClock clock = MeasuredClock.following("127.0.0.1:" + server.port());
      long before = remote.micros();
      long reading = clock.micros();
      long error = clock.errorMicros() + 2;
      assertThat(reading).isBetween(before - error, remote.micros() + error);
    }
  }
}
